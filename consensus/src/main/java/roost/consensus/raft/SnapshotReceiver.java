package roost.consensus.raft;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import roost.consensus.UnknownFormatException;
import roost.consensus.View;
import roost.consensus.admission.History;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;
import roost.folders.Syncs;
import roost.folders.Trees;
import roost.wire.RoostException;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberRoute;
import roost.wire.proto.SnapshotChunk;
import roost.wire.rpc.Exchange;

/**
 * Takes a leader's checkpoint into the scratch space, checks it, and installs it. A failed write or
 * an unknown format stops the member. A broken link or a damaged snapshot ends only the call.
 */
final class SnapshotReceiver {
  private record Staged(MemberFolder.ReplicaFolder folder, TermIndex position) {}

  private final Peers peers;
  private final Gate gate;
  private final Replica replica;
  private final Path scratch;
  private final Consumer<Throwable> onFailure;
  private final ReentrantLock receiving = new ReentrantLock();
  private final AtomicReference<@Nullable Exchange> latest = new AtomicReference<>();
  private long tries;

  SnapshotReceiver(
      Peers peers, Gate gate, Replica replica, Path scratch, Consumer<Throwable> onFailure) {
    this.peers = peers;
    this.gate = gate;
    this.replica = replica;
    this.scratch = scratch;
    this.onFailure = onFailure;
  }

  /** One at a time, so that what a cut link left can't take the room that the next try needs. */
  void receive(MemberRoute route, Exchange exchange) throws IOException {
    peers.check(route);
    Exchange earlier = latest.getAndSet(exchange);
    if (earlier != null) {
      earlier.close();
    }
    receiving.lock();
    try {
      stageAndInstall(route, exchange);
    } finally {
      latest.compareAndSet(exchange, null);
      receiving.unlock();
    }
    exchange.send(Empty.getDefaultInstance());
  }

  private void stageAndInstall(MemberRoute route, Exchange exchange) throws IOException {
    Path incoming = scratch.resolve("incoming" + ++tries);
    try {
      Staged staged = stage(route, exchange, incoming);
      gate.install(route.getLeader(), staged.folder(), staged.position());
    } finally {
      Trees.delete(incoming);
    }
  }

  /** Whatever the link or the leader is to blame for is a RoostException. */
  private Staged stage(MemberRoute route, Exchange exchange, Path incoming) throws IOException {
    try {
      MemberFolder.ReplicaFolder folder =
          new MemberFolder.ReplicaFolder(Files.createDirectory(incoming));
      receiveFiles(exchange, Files.createDirectory(folder.state()));
      HistoryFile.write(folder, History.of(route.getLeader().getLineage()));
      return new Staged(folder, verify(folder.state()));
    } catch (RoostException | ClosedByInterruptException e) {
      throw e;
    } catch (UnknownFormatException e) {
      onFailure.accept(e);
      throw e;
    } catch (IOException e) {
      IOException failure =
          new IOException(
              "Cannot store the leader's snapshot in %s: %s. Free space there or mend the disk"
                  .formatted(scratch, e.getMessage()),
              e);
      onFailure.accept(failure);
      throw failure;
    }
  }

  private static void receiveFiles(Exchange exchange, Path directory) throws IOException {
    SnapshotChunk chunk = exchange.receive(SnapshotChunk.parser());
    while (!chunk.getFile().isEmpty()) {
      String name = chunk.getFile();
      if (!name.matches("\\w[\\w.-]*")) {
        throw new RoostException(ErrorCode.INVALID, "A snapshot has a file named '" + name + "'");
      }
      try (OutputStream out = Files.newOutputStream(directory.resolve(name))) {
        for (; chunk.getFile().equals(name); chunk = exchange.receive(SnapshotChunk.parser())) {
          chunk.getData().writeTo(out);
        }
      }
      // File by file, so that the last sync, which holds up the member, is short.
      Syncs.sync(directory.resolve(name));
    }
  }

  private TermIndex verify(Path directory) throws IOException {
    try (RocksStore store = new RocksStore(directory);
        View.Snapshot state = store.snapshot()) {
      store.verify();
      replica.checkReadable(state);
      return Replica.appliedIn(state);
    } catch (IOException | UncheckedIOException e) {
      // Opening a database writes to it.
      if (RocksStore.lackedSpace(e)) {
        throw new IOException("No space left on device", e);
      }
      throw new RoostException(ErrorCode.CORRUPT, "The snapshot is damaged: " + e.getMessage(), e);
    }
  }
}

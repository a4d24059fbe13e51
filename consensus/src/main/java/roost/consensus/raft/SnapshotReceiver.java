package roost.consensus.raft;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;
import roost.consensus.View;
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

/** Takes a leader's checkpoint into the scratch space, checks it, and installs it. */
record SnapshotReceiver(Peers peers, Gate gate, Path scratch) {
  void receive(MemberRoute route, Exchange exchange) throws IOException {
    peers.check(route);
    MemberFolder.ReplicaFolder staged =
        new MemberFolder.ReplicaFolder(Files.createTempDirectory(scratch, "incoming"));
    try {
      receiveFiles(exchange, Files.createDirectory(staged.state()));
      gate.install(route.getLeader(), staged, verify(staged.state()));
    } finally {
      Trees.delete(staged.path());
    }
    exchange.send(Empty.getDefaultInstance());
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

  private static TermIndex verify(Path directory) throws IOException {
    try (RocksStore store = new RocksStore(directory);
        View.Snapshot state = store.snapshot()) {
      store.verify();
      return Replica.appliedIn(state);
    } catch (IOException | UncheckedIOException e) {
      throw new RoostException(ErrorCode.CORRUPT, "The snapshot is damaged: " + e.getMessage(), e);
    }
  }
}

package roost.consensus.raft;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import roost.folders.Trees;
import roost.wire.RoostException;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberRoute;
import roost.wire.proto.SnapshotChunk;
import roost.wire.rpc.Exchange;

/** Streams a fresh checkpoint of the state to a member that the log can no longer serve. */
record SnapshotSender(
    Peers peers, Replica replica, Trimmer trimmer, Headway headway, Path scratch) {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration INSTALL_TIMEOUT = Duration.ofMinutes(2);

  void send(MemberRoute route) throws IOException {
    String member = route.getTo();
    Path outgoing = Files.createTempDirectory(scratch, "outgoing");
    trimmer.hold();
    try (Exchange exchange = peers.openSnapshot(route, STALL_TIMEOUT)) {
      Path checkpoint = outgoing.resolve("state");
      replica.store().checkpoint(checkpoint);
      long bytes = 0;
      for (Path file : Trees.list(checkpoint)) {
        sendFile(exchange, file, member);
        bytes += Files.size(file);
      }
      // The member has yet to take what the sockets hold, and then reads it all to check it.
      headway.sending(member, bytes, System.nanoTime());
      exchange.send(SnapshotChunk.getDefaultInstance());
      exchange.timeout(INSTALL_TIMEOUT);
      exchange.receive(Empty.parser());
      exchange.finish();
      headway.filled(System.nanoTime());
    } catch (IOException e) {
      if (!(e instanceof RoostException refusal) || refusal.code() == ErrorCode.CORRUPT) {
        // This member stops if the damage is its own. Otherwise it could never refill another.
        replica.store().verify();
      }
      throw e;
    } finally {
      headway.doneSending(member);
      trimmer.release();
      Trees.delete(outgoing);
    }
  }

  private void sendFile(Exchange exchange, Path file, String member) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] data;
      do {
        data = in.readNBytes(CHUNK_BYTES);
        headway.sending(member, data.length, System.nanoTime());
        exchange.send(
            SnapshotChunk.newBuilder()
                .setFile(file.getFileName().toString())
                .setData(com.google.protobuf.UnsafeByteOperations.unsafeWrap(data))
                .build());
      } while (data.length == CHUNK_BYTES);
    }
  }
}

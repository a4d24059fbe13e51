package roost.runner.task;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.ClusterFaults;
import roost.runner.sort.Chunk;
import roost.runner.sort.ExternalSorter;
import roost.runner.sort.RunWriter;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.Piece;
import roost.wire.proto.PutMapOutput;
import roost.wire.rpc.Exchange;

/** Hands a map's sorted output to its worker, and names it by a digest of its bytes. */
final class MapOutput implements Chunk.Sink {
  private static final long MULTIPLIER = 0xBF58476D1CE4E5B9L;

  private final Attempt attempt;
  private final Exchange exchange;
  private long digest = 1;
  private long sent;

  private MapOutput(Attempt attempt, Exchange exchange) {
    this.attempt = attempt;
    this.exchange = exchange;
  }

  static void send(Attempt attempt, ExternalSorter sorter) throws IOException {
    PutMapOutput request = PutMapOutput.newBuilder().setAttempt(attempt.id()).build();
    ClusterFaults faults = attempt.faults();
    try (Exchange exchange =
        faults.call(() -> attempt.machine().openShuffle(RunnerMethods.PUT_MAP_OUTPUT, request))) {
      MapOutput output = new MapOutput(attempt, exchange);
      RunWriter writer = new RunWriter(output);
      sorter.drainTo(writer);
      writer.flush();
      faults.check();
      faults.run(output::finish);
    }
  }

  @Override
  public void write(Chunk chunk, byte[] bytes) throws IOException {
    // Two CRCs with different polynomials make 64 bits, at the speed of the processor's own.
    CRC32 other = new CRC32();
    other.update(bytes, 0, chunk.length());
    mix(((long) chunk.partition() << 32) | chunk.length());
    mix(((long) chunk.checksum() << 32) | other.getValue());
    Piece piece =
        Piece.newBuilder()
            .setMap(attempt.id().getTask())
            .setPartition(chunk.partition())
            .setChecksum(chunk.checksum())
            .build();
    attempt.faults().run(() -> exchange.sendSoon(piece, ByteBuffer.wrap(bytes, 0, chunk.length())));
    sent += chunk.length();
    attempt.usage().setShuffleBytes(sent);
    attempt.progress().step();
  }

  private void mix(long value) {
    digest = (digest ^ value) * MULTIPLIER;
    digest ^= digest >>> 31;
  }

  private void finish() throws IOException {
    exchange.send(
        Piece.newBuilder().setMap(attempt.id().getTask()).setLast(true).setDigest(digest).build());
    exchange.receive(Empty.parser());
    exchange.finish();
    attempt.result().setDigest(digest);
  }
}

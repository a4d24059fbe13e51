package roost.runner.task;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.runner.sort.Chunk;
import roost.runner.sort.ExternalSorter;
import roost.runner.sort.RunReader;
import roost.runner.sort.RunWriter;
import roost.wire.RoostException;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Piece;
import roost.wire.proto.PutMapOutput;
import roost.wire.proto.ReadPartition;
import roost.wire.rpc.Exchange;

/** Hands a map's sorted output to the worker, and takes a reducer's input from it. */
final class Shuffle {
  // The worker may hold a runner back for as long as its disk needs.
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private Shuffle() {}

  static void send(Attempt attempt, ExternalSorter sorter) throws IOException {
    Machine machine = attempt.machine();
    PutMapOutput request = PutMapOutput.newBuilder().setAttempt(attempt.id()).build();
    try (Exchange exchange =
        attempt
            .faults()
            .call(
                () ->
                    machine
                        .rpc()
                        .open(
                            machine.workerAddress(),
                            RunnerMethods.PUT_MAP_OUTPUT,
                            request,
                            PATIENCE))) {
      Sender sender = new Sender(attempt, exchange);
      RunWriter writer = new RunWriter(sender);
      sorter.drainTo(writer);
      writer.flush();
      attempt.faults().check();
      attempt.faults().run(sender::finish);
    }
  }

  /**
   * Adds the partition's records to the sort, each with its map as origin, and returns how many
   * there were.
   */
  static long receive(Attempt attempt, ExternalSorter sorter) throws IOException {
    Machine machine = attempt.machine();
    ReadPartition request =
        ReadPartition.newBuilder()
            .setAttempt(attempt.id())
            .setDigest(attempt.launch().getDigest())
            .build();
    try (Exchange exchange =
        machine
            .rpc()
            .open(machine.workerAddress(), RunnerMethods.READ_PARTITION, request, PATIENCE)) {
      RunReader records = new RunReader(new Receiver(attempt, exchange), "A map's output");
      long count = 0;
      for (int map = -1; records.next(); count++) {
        if (records.partition() != map) {
          map = records.partition();
          sorter.from(map);
        }
        sorter.accept(0, records.key(), records.value());
      }
      exchange.finish();
      return count;
    }
  }

  private static final class Sender implements Chunk.Sink {
    private static final long MULTIPLIER = 0xBF58476D1CE4E5B9L;

    private final Attempt attempt;
    private final Exchange exchange;
    private long digest = 1;
    private long sent;

    Sender(Attempt attempt, Exchange exchange) {
      this.attempt = attempt;
      this.exchange = exchange;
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
      attempt
          .faults()
          .run(() -> exchange.sendSoon(piece, ByteBuffer.wrap(bytes, 0, chunk.length())));
      sent += chunk.length();
      attempt.usage().setShuffleBytes(sent);
      attempt.progress().step();
    }

    private void mix(long value) {
      digest = (digest ^ value) * MULTIPLIER;
      digest ^= digest >>> 31;
    }

    void finish() throws IOException {
      exchange.send(
          Piece.newBuilder()
              .setMap(attempt.id().getTask())
              .setLast(true)
              .setDigest(digest)
              .build());
      exchange.receive(Empty.parser());
      exchange.finish();
      attempt.result().setDigest(digest);
    }
  }

  private static final class Receiver implements Chunk.Source {
    private final Attempt attempt;
    private final Exchange exchange;
    private final BitSet mapsBegun = new BitSet();
    private int maps;
    private int map = -1;

    Receiver(Attempt attempt, Exchange exchange) {
      this.attempt = attempt;
      this.exchange = exchange;
    }

    @Override
    public @Nullable Chunk next() throws IOException {
      Piece piece;
      do {
        piece = exchange.receive(Piece.parser());
        // A sign of life counts too: a lost map may take longer to run again than the task timeout.
        attempt.progress().step();
      } while (!piece.getLast() && exchange.payloadBytes() == 0);
      if (piece.getLast()) {
        return null;
      }
      boolean begins = piece.getMap() != map;
      if ((begins && mapsBegun.get(piece.getMap()))
          || piece.getPartition() != attempt.id().getTask()) {
        throw new RoostException(
            ErrorCode.CORRUPT,
            "After map %d, the shuffle delivered map %d's partition %d to reducer %d"
                .formatted(map, piece.getMap(), piece.getPartition(), attempt.id().getTask()));
      }
      map = piece.getMap();
      mapsBegun.set(map);
      maps += begins ? 1 : 0;
      attempt.progress().reached(0.5 * maps / Math.max(1, attempt.job().setup().getMaps()));
      // Numbered by map, so that the reader notices one that ends inside a record.
      return new Chunk(map, exchange.payloadBytes(), piece.getChecksum());
    }

    @Override
    public void read(byte[] into, int offset, int length) throws IOException {
      exchange.readPayload(ByteBuffer.wrap(into, offset, length));
    }
  }
}

package roost.runner.task;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.runner.attempt.Attempt;
import roost.runner.sort.Chunk;
import roost.runner.sort.ExternalSorter;
import roost.runner.sort.RunReader;
import roost.wire.RoostException;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Piece;
import roost.wire.proto.ReadPartition;
import roost.wire.rpc.Exchange;

/** Takes a partition from its worker: each map's slice whole and once, the maps in any order. */
final class ReduceInput implements Chunk.Source {
  private final Attempt attempt;
  private final Exchange exchange;
  private final BitSet mapsBegun = new BitSet();
  private int maps;
  private int map = -1;

  private ReduceInput(Attempt attempt, Exchange exchange) {
    this.attempt = attempt;
    this.exchange = exchange;
  }

  /**
   * Adds the partition's records to the sort, each with its map as origin, and returns how many
   * there were.
   */
  static long receive(Attempt attempt, ExternalSorter sorter) throws IOException {
    ReadPartition request =
        ReadPartition.newBuilder()
            .setAttempt(attempt.id())
            .setDigest(attempt.launch().getDigest())
            .build();
    try (Exchange exchange = attempt.machine().openShuffle(RunnerMethods.READ_PARTITION, request)) {
      RunReader records = new RunReader(new ReduceInput(attempt, exchange), "A map's output");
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

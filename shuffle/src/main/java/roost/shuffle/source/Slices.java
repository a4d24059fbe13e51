package roost.shuffle.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.IOConsumer;
import roost.shuffle.records.Batch;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Traffic;

/** Some slices of a batch at its source. They are read and verified a window at a time. */
final class Slices {
  /** Every home may be pulling at once, and each pull holds about twice this. */
  static final int WINDOW_BYTES = 2 << 20;

  private final long output;
  private final int number;
  private final HeldBatch held;
  private final Traffic traffic;
  private final BatchIndex all;
  private final int[] chosen;
  final BatchIndex index;

  Slices(long output, int number, HeldBatch held, IntPredicate partitions, Traffic traffic)
      throws IOException {
    this.output = output;
    this.number = number;
    this.held = held;
    this.traffic = traffic;
    BatchIndex whole = held.index(traffic);
    all = whole;
    chosen =
        IntStream.range(0, whole.getPartitionsCount())
            .filter(slice -> partitions.test(whole.getPartitions(slice)))
            .toArray();
    BatchIndex.Builder some = BatchIndex.newBuilder();
    for (int slice : chosen) {
      some.addEnds(Batch.bytesOf(some) + all.getEnds(slice) - Batch.startOf(all, slice))
          .addPartitions(all.getPartitions(slice))
          .addRecords(all.getRecords(slice))
          .addChecksums(all.getChecksums(slice));
    }
    index = some.build();
  }

  int bytes() {
    return Batch.bytesOf(index);
  }

  Batch toBatch() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(bytes());
    copyTo(bytes::put);
    return new Batch(output, number, index, bytes.array());
  }

  /** A damaged slice is CORRUPT before its last piece is given. */
  void copyTo(IOConsumer<ByteBuffer> pieces) throws IOException {
    ByteBuffer window = ByteBuffer.allocate(0);
    int windowStart = 0;
    for (int slice : chosen) {
      CRC32C crc = Batch.beginChecksum(output, number, all.getPartitions(slice));
      int end = all.getEnds(slice);
      for (int at = Batch.startOf(all, slice); at < end; ) {
        if (at >= windowStart + window.limit()) {
          int left = all.getEnds(chosen[chosen.length - 1]) - at;
          window = held.read(at, Math.min(WINDOW_BYTES, left), traffic);
          windowStart = at;
        }
        ByteBuffer piece =
            window.slice(at - windowStart, Math.min(end, windowStart + window.limit()) - at);
        at += piece.limit();
        crc.update(piece.duplicate());
        if (at == end && (int) crc.getValue() != all.getChecksums(slice)) {
          throw Batch.damaged(output, number, all.getPartitions(slice));
        }
        pieces.accept(piece);
      }
    }
  }
}

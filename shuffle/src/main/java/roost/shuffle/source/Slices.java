package roost.shuffle.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.IOConsumer;
import roost.shuffle.records.Batch;
import roost.wire.KeyRanges;
import roost.wire.proto.BatchIndex;

/** The slices of a batch that one reader wants. They are read and verified a window at a time. */
final class Slices {
  /** Every home may be pulling at once, and each pull holds a few times this. */
  static final int WINDOW_BYTES = 2 << 20;

  private final HeldBatch batch;
  private final SeekableBytes source;
  private final BatchIndex.Builder index = BatchIndex.newBuilder();
  private final List<Long> positions = new ArrayList<>();

  /** The first few, where they have been read already. */
  private final List<byte[]> copies = new ArrayList<>();

  /** Starts with none. */
  Slices(HeldBatch batch, SeekableBytes source) {
    this.batch = batch;
    this.source = source;
  }

  static Slices none(HeldBatch batch) {
    return new Slices(batch, SeekableBytes.of(new byte[0]));
  }

  static Slices inMemory(HeldBatch batch, Batch content, BitSet partitions) {
    Slices slices = new Slices(batch, SeekableBytes.of(content.bytes()));
    BatchIndex all = content.index();
    partitions.stream()
        .map(partition -> Collections.binarySearch(all.getPartitionsList(), partition))
        .filter(slice -> slice >= 0)
        .forEach(
            slice ->
                slices.add(SliceHeader.of(all, slice, batch.serial), Batch.startOf(all, slice)));
    return slices;
  }

  void add(SliceHeader slice, long position) {
    slice.addTo(index);
    positions.add(position);
  }

  /** Spares the source a second read of the next slice that has no copy. */
  void addCopy(byte[] slice) {
    copies.add(slice);
  }

  boolean isEmpty() {
    return positions.isEmpty();
  }

  BatchIndex index() {
    return index.build();
  }

  int bytes() {
    return Batch.bytesOf(index);
  }

  ByteBuffer joined() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(bytes());
    copyTo(bytes::put);
    return bytes.flip();
  }

  /** Reads them all, and returns their records of these keys. */
  Slices within(KeyRanges ranges) throws IOException {
    Batch kept =
        new Batch(batch.output.id(), batch.number, index(), joined().array()).within(ranges);
    BitSet partitions = new BitSet();
    kept.index().getPartitionsList().forEach(partitions::set);
    return inMemory(batch, kept, partitions);
  }

  /** A damaged slice is CORRUPT before its last piece is given. */
  void copyTo(IOConsumer<ByteBuffer> pieces) throws IOException {
    ByteBuffer window = ByteBuffer.allocate(0);
    long windowStart = 0;
    for (int slice = 0; slice < positions.size(); slice++) {
      int partition = index.getPartitions(slice);
      CRC32C crc = Batch.beginChecksum(batch.output.id(), batch.number, partition);
      for (long at = positions.get(slice), end = endOf(slice); at < end; ) {
        if (at >= windowStart + window.limit()) {
          long left = endOf(positions.size() - 1) - at;
          window =
              slice < copies.size()
                  ? ByteBuffer.wrap(copies.get(slice))
                  : source.read(at, (int) Math.min(WINDOW_BYTES, left));
          windowStart = at;
        }
        int offset = (int) (at - windowStart);
        ByteBuffer piece = window.slice(offset, (int) Math.min(end - at, window.limit() - offset));
        at += piece.limit();
        crc.update(piece.duplicate());
        if (at == end && (int) crc.getValue() != index.getChecksums(slice)) {
          throw Batch.damaged(batch.output.id(), batch.number, partition);
        }
        pieces.accept(piece);
      }
    }
  }

  private long endOf(int slice) {
    return positions.get(slice) + index.getEnds(slice) - Batch.startOf(index, slice);
  }
}

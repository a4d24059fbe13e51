package roost.shuffle.source;

import java.nio.ByteBuffer;
import roost.shuffle.records.Batch;
import roost.shuffle.records.BoundChecksums;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.ErrorCode;

/**
 * What precedes a slice in a segment. Its own checksum is bound to its file and its place, so a
 * reader who walks a page knows that no slice is missing.
 *
 * @param key the partition and then the batch's serial, by which a segment is sorted
 */
record SliceHeader(long key, int records, int length, int checksum) {
  static final int BYTES = Long.BYTES + 4 * Integer.BYTES;

  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;
  private static final int SERIAL_BITS = 40;

  static long key(int partition, long serial) {
    return (long) partition << SERIAL_BITS | serial;
  }

  static int partitionOf(long key) {
    return (int) (key >>> SERIAL_BITS);
  }

  static long serialOf(long key) {
    return key & ((1L << SERIAL_BITS) - 1);
  }

  int partition() {
    return partitionOf(key);
  }

  long serial() {
    return serialOf(key);
  }

  BatchIndex.Builder addTo(BatchIndex.Builder index) {
    return index
        .addEnds(Batch.bytesOf(index) + length)
        .addPartitions(partition())
        .addRecords(records)
        .addChecksums(checksum);
  }

  static SliceHeader of(BatchIndex index, int slice, long serial) {
    return new SliceHeader(
        key(index.getPartitions(slice), serial),
        index.getRecords(slice),
        index.getEnds(slice) - Batch.startOf(index, slice),
        index.getChecksums(slice));
  }

  byte[] encode(long file, long position) {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.putLong(key).putInt(records).putInt(length).putInt(checksum);
    return out.putInt(BoundChecksums.of(file, position, out.slice(0, CHECKED_BYTES))).array();
  }

  static SliceHeader decode(ByteBuffer in, long file, long position) throws RoostException {
    if (BoundChecksums.of(file, position, in.slice(0, CHECKED_BYTES)) != in.getInt(CHECKED_BYTES)) {
      throw new RoostException(
          ErrorCode.CORRUPT,
          "The header at %d of segment %x fails its checksum".formatted(position, file));
    }
    return new SliceHeader(in.getLong(), in.getInt(), in.getInt(), in.getInt());
  }
}

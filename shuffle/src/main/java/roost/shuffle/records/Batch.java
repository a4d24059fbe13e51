package roost.shuffle.records;

import com.google.protobuf.UnsafeByteOperations;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import roost.api.Bytes;
import roost.wire.KeyRanges;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.BatchIndexOrBuilder;
import roost.wire.proto.ErrorCode;

/** Slices that a map handed over together, or those of them that one home wants. Immutable. */
@SuppressWarnings("ArrayRecordComponent")
public record Batch(long output, int number, BatchIndex index, byte[] bytes) {

  /** Adds a slice to the index of a batch whose bytes it will follow. */
  public static void describe(
      BatchIndex.Builder index,
      long output,
      int number,
      int partition,
      int records,
      ByteBuffer slice) {
    index
        .addPartitions(partition)
        .addEnds(startOf(index, index.getEndsCount()) + slice.remaining())
        .addRecords(records)
        .addChecksums(checksum(output, number, partition, slice));
  }

  public static int startOf(BatchIndexOrBuilder index, int slice) {
    return slice == 0 ? 0 : index.getEnds(slice - 1);
  }

  public static int bytesOf(BatchIndexOrBuilder index) {
    return startOf(index, index.getEndsCount());
  }

  private static int checksum(long output, int number, int partition, ByteBuffer slice) {
    CRC32C crc = beginChecksum(output, number, partition);
    crc.update(slice.duplicate());
    return (int) crc.getValue();
  }

  /** To be updated with a slice's bytes. */
  public static CRC32C beginChecksum(long output, int number, int partition) {
    return BoundChecksums.begin(output, (long) number << Integer.SIZE | partition);
  }

  public static RoostException damaged(long output, int number, int partition) {
    return new RoostException(
        ErrorCode.CORRUPT,
        "Partition %d of batch %d of map output %x fails its checksum"
            .formatted(partition, number, output));
  }

  public ByteBuffer slice(int slice) {
    int start = startOf(index, slice);
    return ByteBuffer.wrap(bytes, start, index.getEnds(slice) - start);
  }

  public void verify() throws RoostException {
    for (int i = 0; i < index.getPartitionsCount(); i++) {
      if (checksum(output, number, index.getPartitions(i), slice(i)) != index.getChecksums(i)) {
        throw damaged(output, number, index.getPartitions(i));
      }
    }
  }

  /** Checks what a runner handed over, so that no job's code can make a home's sort fail. */
  public void verifyForm() throws RoostException {
    boolean sound;
    try {
      verify();
      sound = bytesOf(index) == bytes.length && records() <= SortedRecords.MOST_RECORDS;
      for (int i = 0; i < index.getPartitionsCount(); i++) {
        List<Stretch> stretches = new ArrayList<>();
        Stretch.addAll(output, slice(i), stretches);
        sound &=
            index.getPartitions(i) > (i == 0 ? -1 : index.getPartitions(i - 1))
                && stretches.stream().allMatch(Stretch::isSound)
                && stretches.stream().mapToLong(Stretch::records).sum() == index.getRecords(i);
      }
    } catch (IndexOutOfBoundsException | BufferUnderflowException | IllegalArgumentException e) {
      sound = false;
    }
    if (!sound) {
      throw new RoostException(ErrorCode.INVALID, "A map handed over a malformed batch");
    }
  }

  public long records() {
    return index.getRecordsList().stream().mapToLong(count -> count).sum();
  }

  public int bytesFor(int partition) {
    int slice = Collections.binarySearch(index.getPartitionsList(), partition);
    return slice < 0 ? 0 : slice(slice).remaining();
  }

  /** Adds those of a partition, if the batch has any. */
  public void addStretches(int partition, List<Stretch> into) {
    int slice = Collections.binarySearch(index.getPartitionsList(), partition);
    if (slice >= 0) {
      Stretch.addAll(output, slice(slice), into);
    }
  }

  /** A copy with only the records of some origins. */
  public Batch filter(Predicate<Origin> keeps) {
    return filter(keeps, _ -> true);
  }

  /** A copy with only the records of some keys. */
  public Batch within(KeyRanges ranges) {
    return filter(
        _ -> true,
        key ->
            ranges.contain(
                UnsafeByteOperations.unsafeWrap(key.array(), key.offset(), key.length())));
  }

  private Batch filter(Predicate<Origin> keeps, Predicate<Bytes> keys) {
    BatchIndex.Builder kept = BatchIndex.newBuilder();
    ByteBuffer out = ByteBuffer.allocate(bytes.length);
    for (int partition : index.getPartitionsList()) {
      List<Stretch> stretches = new ArrayList<>();
      addStretches(partition, stretches);
      int start = out.position();
      int records = 0;
      for (Stretch stretch : stretches) {
        if (keeps.test(stretch.origin())) {
          records += stretch.copyTo(out, keys);
        }
      }
      if (records > 0) {
        describe(
            kept, output, number, partition, records, out.slice(start, out.position() - start));
      }
    }
    return new Batch(
        output,
        number,
        kept.build(),
        out.hasRemaining() ? Arrays.copyOf(out.array(), out.position()) : out.array());
  }
}

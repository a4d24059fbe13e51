package roost.shuffle.source;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import roost.wire.RoostException;
import roost.wire.proto.Traffic;

/** One reader's visit to a segment, which gathers its slices of several batches at once. */
final class SegmentRead {
  static final int MOST_BYTES = 2 * Slices.WINDOW_BYTES;

  final Segment segment;

  private final BitSet partitions;
  private final NavigableMap<Long, Slices> bySerial = new TreeMap<>();

  SegmentRead(Segment segment, List<HeldBatch> batches, BitSet partitions, Traffic traffic) {
    this.segment = segment;
    this.partitions = partitions;
    SeekableBytes disk = segment.onDisk(traffic);
    batches.forEach(batch -> bySerial.put(batch.serial, new Slices(batch, disk)));
  }

  private BitSet pages() {
    return segment.pages(partitions, bySerial.firstKey(), bySerial.lastKey());
  }

  boolean readsNothing() {
    return pages().isEmpty();
  }

  /**
   * Leaves out the batches after the one that reaches this many bytes, and returns about how many
   * remain. Each page is counted for the batch of its first slice.
   */
  long trimTo(long bytes) {
    SortedMap<Long, Long> bytesBySerial = new TreeMap<>();
    for (int page : pages().stream().toArray()) {
      long key = segment.index.getFirstKeys(page);
      long serial = SliceHeader.serialOf(key);
      if (partitions.get(SliceHeader.partitionOf(key)) && bySerial.containsKey(serial)) {
        bytesBySerial.merge(serial, segment.startOf(page + 1) - segment.startOf(page), Long::sum);
      }
    }
    long total = 0;
    for (Map.Entry<Long, Long> batch : bytesBySerial.entrySet()) {
      total += batch.getValue();
      if (total >= bytes) {
        bySerial.tailMap(batch.getKey(), false).clear();
        break;
      }
    }
    return total;
  }

  /**
   * Returns the slices by serial. It leaves out later batches to hold no more than this. Of a first
   * batch that is larger still, the rest stays on the disk until it is sent.
   */
  Map<Long, Slices> gather(SeekableBytes source, long mostBytes) throws RoostException {
    long held = 0;
    for (var cursor = new SliceCursor(segment, pages(), source, MOST_BYTES); cursor.next(); ) {
      SliceHeader slice = cursor.header();
      Slices batch = partitions.get(slice.partition()) ? bySerial.get(slice.serial()) : null;
      if (batch == null) {
        continue;
      }
      batch.add(slice, cursor.position());
      held += slice.length();
      while (held > mostBytes && bySerial.size() > 1) {
        held -= Objects.requireNonNull(bySerial.pollLastEntry()).getValue().bytes();
      }
      if (held <= mostBytes && bySerial.containsKey(slice.serial())) {
        batch.addCopy(cursor.bytes());
      }
    }
    return bySerial;
  }
}

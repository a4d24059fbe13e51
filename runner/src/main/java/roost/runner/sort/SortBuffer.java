package roost.runner.sort;

import java.util.Arrays;
import java.util.List;
import roost.api.Bytes;

/**
 * Holds one run, and sorts it by partition, key, origin and order of arrival. Its arrays grow to
 * the limits and are kept, so one buffer should serve attempt after attempt.
 */
public final class SortBuffer {
  private static final int TOUCH_AHEAD = 32;
  private static final int TOUCHED_LINES = 3;
  private static final int CACHE_LINE = 64;

  private final SortLimits limits;
  private final RecordArena arena;
  private final KeySorter sorter;
  private final Origins origins = new Origins();
  private long[] words = new long[512];
  private int[] partitions = new int[512];
  private long[] sorted = {};
  private int highestPartition;

  public SortBuffer(SortLimits limits) {
    this.limits = limits;
    arena = new RecordArena(limits.bufferBytes());
    sorter = new KeySorter(arena);
  }

  SortLimits limits() {
    return limits;
  }

  boolean hasRoomFor(int recordBytes) {
    return arena.count() < limits.bufferRecords() && arena.hasRoomFor(recordBytes);
  }

  void from(int origin) {
    origins.begin(origin, arena.count());
  }

  void add(int partition, Bytes key, Bytes value) {
    int record = arena.add(key, value);
    if (record == words.length) {
      words = Arrays.copyOf(words, record * 4);
      partitions = Arrays.copyOf(partitions, record * 4);
    }
    words[record] = KeySorter.word(record, key.array(), key.offset(), key.length());
    partitions[record] = partition;
    highestPartition = Math.max(highestPartition, partition);
  }

  void clear() {
    arena.clear();
    origins.clear();
    highestPartition = 0;
  }

  /** Sorts the records. Call {@link #clear} before adding more. */
  RecordCursor sort() {
    int count = arena.count();
    if (sorted.length < count) {
      sorted = new long[words.length];
    }
    int[] bounds = new int[highestPartition + 1];
    for (int i = 0; i < count; i++) {
      bounds[partitions[i]]++;
    }
    for (int partition = 0, start = 0; partition < bounds.length; partition++) {
      int size = bounds[partition];
      bounds[partition] = start;
      start += size;
    }
    List<Origins.Stretch> byOrigin = origins.sort(count);
    int number = 0;
    for (Origins.Stretch stretch : byOrigin) {
      for (int i = stretch.from(); i < stretch.to(); i++) {
        sorted[bounds[partitions[i]]++] = KeySorter.renumbered(words[i], number++);
      }
    }
    if (byOrigin.size() > 1) {
      arena.renumber(byOrigin);
    }
    int start = 0;
    for (int end : bounds) {
      sorter.sort(sorted, words, start, end);
      start = end;
    }
    return new Cursor(bounds);
  }

  private final class Cursor extends RecordCursor {
    private final int[] partitionEnds;
    private final int[] keyStarts = new int[TOUCH_AHEAD];
    private int position;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private int touched;

    Cursor(int[] partitionEnds) {
      this.partitionEnds = partitionEnds;
    }

    @Override
    public boolean next() {
      if (position == arena.count()) {
        return false;
      }
      if (position % TOUCH_AHEAD == 0) {
        touchAhead();
      }
      while (position == partitionEnds[partition]) {
        partition++;
      }
      int start = keyStarts[position++ % TOUCH_AHEAD];
      key.set(arena.data(), start, arena.keyLength(start));
      value.set(arena.data(), start + key.length(), arena.valueLength(start));
      return true;
    }

    @Override
    int origin() {
      return origins.of(KeySorter.record(sorted[position - 1]));
    }

    /** Sorted records lie far apart. Loading a batch at once lets the cache misses overlap. */
    private void touchAhead() {
      int batch = Math.min(TOUCH_AHEAD, arena.count() - position);
      for (int i = 0; i < batch; i++) {
        keyStarts[i] = arena.keyStart(KeySorter.record(sorted[position + i]));
      }
      byte[] data = arena.data();
      int sum = 0;
      for (int i = 0; i < batch; i++) {
        int header = keyStarts[i] - RecordArena.HEADER_BYTES;
        for (int line = 0; line < TOUCHED_LINES; line++) {
          sum += data[Math.min(header + line * CACHE_LINE, data.length - 1)];
        }
      }
      touched = sum;
    }
  }
}

package roost.shuffle.records;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import roost.api.Bytes;

/** Sorts records where they lie in their slices. Ties keep the order of the stretches. */
public final class SortedRecords extends RecordCursor {
  /** What the sort keeps for each record: its word and its place. */
  public static final int BYTES_PER_RECORD = 2 * Long.BYTES;

  public static final int MOST_RECORDS = KeySorter.MOST_RECORDS;

  private static final int TOUCH_AHEAD = 32;
  private static final int TOUCHED_LINES = 3;
  private static final int CACHE_LINE = 64;

  private final List<Origin> origins = new ArrayList<>();
  private final byte[][] arrays;
  private final int[] originOfStretch;

  /** By the record's number: its stretch in the high half, and its position in the low. */
  private final long[] places;

  private final long[] words;
  private final long[] ahead = new long[TOUCH_AHEAD];
  private int count;
  private int position;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int touched;

  /** Sorts any number of records: equal keys of one origin stay in the order given. */
  public static List<RecordCursor> of(List<Stretch> stretches, KeyRange range) {
    List<RecordCursor> parts = new ArrayList<>();
    for (int from = 0, to = 0; from < stretches.size(); from = to) {
      int records = stretches.get(to++).records();
      while (to < stretches.size() && records + stretches.get(to).records() <= MOST_RECORDS) {
        records += stretches.get(to++).records();
      }
      parts.add(new SortedRecords(new ArrayList<>(stretches.subList(from, to)), records, range));
    }
    return parts;
  }

  private SortedRecords(List<Stretch> stretches, int records, KeyRange range) {
    stretches.sort(Comparator.comparing(Stretch::origin));
    arrays = new byte[stretches.size()][];
    originOfStretch = new int[stretches.size()];
    places = new long[records];
    words = new long[records];
    for (int i = 0; i < stretches.size(); i++) {
      Stretch stretch = stretches.get(i);
      if (origins.isEmpty() || !origins.getLast().equals(stretch.origin())) {
        origins.add(stretch.origin());
      }
      originOfStretch[i] = origins.size() - 1;
      arrays[i] = stretch.bytes().array();
      index(i, stretch, range);
    }
    new KeySorter(this::keyOf).sort(words, new long[count], 0, count);
  }

  private void index(int number, Stretch stretch, KeyRange range) {
    int at = stretch.bytes().arrayOffset();
    for (int left = stretch.records(); left > 0; left--) {
      int next = Stretch.readRecord(arrays[number], at, key, value);
      if (range.contains(key)) {
        places[count] = (long) number << Integer.SIZE | at;
        words[count] = KeySorter.word(count, key.array(), key.offset(), key.length());
        count++;
      }
      at = next;
    }
  }

  private void keyOf(int record, Bytes into) {
    long place = places[record];
    Stretch.readRecord(arrays[(int) (place >>> Integer.SIZE)], (int) place, into, value);
  }

  @Override
  public List<Origin> origins() {
    return origins;
  }

  @Override
  public boolean next() {
    if (position == count) {
      return false;
    }
    if (position % TOUCH_AHEAD == 0) {
      touchAhead();
    }
    long place = ahead[position++ % TOUCH_AHEAD];
    int stretch = (int) (place >>> Integer.SIZE);
    Stretch.readRecord(arrays[stretch], (int) place, key, value);
    origin = originOfStretch[stretch];
    return true;
  }

  /** Sorted records lie far apart. Loading several at once lets the cache misses overlap. */
  private void touchAhead() {
    int several = Math.min(TOUCH_AHEAD, count - position);
    for (int i = 0; i < several; i++) {
      ahead[i] = places[KeySorter.record(words[position + i])];
    }
    int sum = 0;
    for (int i = 0; i < several; i++) {
      byte[] array = arrays[(int) (ahead[i] >>> Integer.SIZE)];
      for (int line = 0; line < TOUCHED_LINES; line++) {
        sum += array[Math.min((int) ahead[i] + line * CACHE_LINE, array.length - 1)];
      }
    }
    touched = sum;
  }
}

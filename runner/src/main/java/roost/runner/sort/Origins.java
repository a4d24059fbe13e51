package roost.runner.sort;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Where a buffer's records came from, as stretches of record numbers. */
final class Origins {
  /** The records from {@code from} up to but without {@code to}. */
  record Stretch(int origin, int from, int to) {}

  private final List<Stretch> stretches = new ArrayList<>();
  private int current;
  private int[] ends = {};

  /** Says that the records from this number on have this origin. */
  void begin(int origin, int record) {
    int from = stretches.isEmpty() ? 0 : stretches.getLast().to();
    if (record > from) {
      stretches.add(new Stretch(current, from, record));
    }
    current = origin;
  }

  /** Returns the stretches by origin. The records are to be numbered anew in that order. */
  List<Stretch> sort(int records) {
    begin(current, records);
    stretches.sort(Comparator.comparingInt(Stretch::origin));
    ends = new int[stretches.size()];
    for (int i = 0, end = 0; i < ends.length; i++) {
      end += stretches.get(i).to() - stretches.get(i).from();
      ends[i] = end;
    }
    return stretches;
  }

  /** Returns the origin of a record, by its number after {@link #sort}. */
  int of(int record) {
    int found = Arrays.binarySearch(ends, record);
    return stretches.get(found >= 0 ? found + 1 : -found - 1).origin();
  }

  /** Forgets the records. The next ones have the same origin as the last. */
  void clear() {
    stretches.clear();
  }
}

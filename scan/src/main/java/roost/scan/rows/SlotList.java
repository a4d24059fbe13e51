package roost.scan.rows;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.genotype.IndexList;

/** Slots with their units, as one variant's pieces bring them: a stretch for each piece. */
final class SlotList {
  int[] slots = {};
  char[] units = {};
  int size;

  private final int none;

  /** Where each sample list's stretch starts and ends. */
  private final int[] starts;

  private final int[] ends;

  /** Columns whose slot is {@code none} are dropped. */
  SlotList(int lists, int none) {
    this.none = none;
    starts = new int[lists];
    ends = new int[lists];
  }

  private void reserve(int more) {
    if (size + more > slots.length) {
      slots = Arrays.copyOf(slots, 2 * (size + more));
      units = Arrays.copyOf(units, slots.length);
    }
  }

  /** Adds a stretch without units. */
  void add(int list, IndexList columns, int[] slotOf) {
    reserve(columns.size());
    int[] indexes = columns.indexes();
    int end = size;
    for (int i = 0; i < columns.size(); i++) {
      int slot = slotOf[indexes[i]];
      slots[end] = slot;
      end += (slot - none) >>> 31;
    }
    close(list, end);
  }

  /** Adds a stretch, and returns the total of its units. */
  long add(int list, int[] columns, char[] amounts, int count, int[] slotOf) {
    reserve(count);
    int end = size;
    long total = 0;
    for (int i = 0; i < count; i++) {
      int slot = slotOf[columns[i]];
      int kept = (slot - none) >> 31;
      slots[end] = slot;
      units[end] = amounts[i];
      total += amounts[i] & kept;
      end -= kept;
    }
    close(list, end);
    return total;
  }

  private void close(int list, int end) {
    starts[list] = size;
    ends[list] = end;
    size = end;
  }

  /** Joins the stretches of some lists, in their order, from one of its two arrays. */
  void join(BitSet lists, Object from, Object into) {
    int at = 0;
    for (int list = lists.nextSetBit(0); list >= 0; list = lists.nextSetBit(list + 1)) {
      System.arraycopy(from, starts[list], into, at, ends[list] - starts[list]);
      at += ends[list] - starts[list];
    }
  }
}

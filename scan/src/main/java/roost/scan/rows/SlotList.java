package roost.scan.rows;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.sums.Slabs;

/** Slots as one variant's pieces bring them: a stretch for each piece. */
final class SlotList {
  int[] slots = {};
  char[] units = {};
  int size;

  private final SampleLists lists;
  private final boolean hasUnits;

  /** Where each sample list's stretch starts and ends. */
  private final int[] starts;

  private final int[] ends;

  SlotList(SampleLists lists, boolean hasUnits) {
    this.lists = lists;
    this.hasUnits = hasUnits;
    starts = new int[lists.size()];
    ends = new int[lists.size()];
  }

  /** Adds some columns of a list, but for those without a slot. */
  void add(int list, int[] columns, char[] amounts, int count) {
    if (size + count > slots.length) {
      slots = Arrays.copyOf(slots, 2 * (size + count));
      units = Arrays.copyOf(units, slots.length);
    }
    starts[list] = size;
    if (lists.isRange(list)) {
      addRange(lists.slotOfColumn(list)[0], columns, amounts, count);
    } else {
      addEach(lists.slotOfColumn(list), columns, amounts, count);
    }
    ends[list] = size;
  }

  private void addRange(int first, int[] columns, char[] amounts, int count) {
    for (int i = 0; i < count; i++) {
      slots[size + i] = first + columns[i];
    }
    if (hasUnits) {
      System.arraycopy(amounts, 0, units, size, count);
    }
    size += count;
  }

  private void addEach(int[] slotOf, int[] columns, char[] amounts, int count) {
    int none = lists.slots();
    int end = size;
    for (int i = 0; i < count; i++) {
      int slot = slotOf[columns[i]];
      slots[end] = slot;
      if (hasUnits) {
        units[end] = amounts[i];
      }
      end += (slot - none) >>> 31;
    }
    size = end;
  }

  long totalUnits() {
    long total = 0;
    for (int i = 0; i < size; i++) {
      total += units[i];
    }
    return total;
  }

  /** Joins the stretches of some lists, in their order. */
  Listed join(BitSet chosen, Slabs slabs) {
    Listed joined = slabs.take(size);
    int at = joined.from();
    for (int list = chosen.nextSetBit(0); list >= 0; list = chosen.nextSetBit(list + 1)) {
      int count = ends[list] - starts[list];
      System.arraycopy(slots, starts[list], joined.slots(), at, count);
      if (hasUnits) {
        System.arraycopy(units, starts[list], joined.units(), at, count);
      }
      at += count;
    }
    return joined;
  }
}

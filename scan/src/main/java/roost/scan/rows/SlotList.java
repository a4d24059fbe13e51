package roost.scan.rows;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.genotype.Units;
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

  /** The sample lists whose stretches are not empty, and where those start and end. */
  private final BitSet filled = new BitSet();

  private final int[] starts;
  private final int[] ends;

  SlotList(SampleLists lists, boolean hasUnits) {
    this.lists = lists;
    this.hasUnits = hasUnits;
    starts = new int[lists.size()];
    ends = new int[lists.size()];
  }

  /** Makes room for so many entries after the last, which the caller writes and then adds. */
  void reserve(int count) {
    if (size + count > slots.length) {
      slots = Arrays.copyOf(slots, 2 * (size + count));
      units = Arrays.copyOf(units, hasUnits ? slots.length : 0);
    }
  }

  /** Adds entries that are slots already. */
  void addSlots(int list, int count) {
    if (count > 0) {
      filled.set(list);
      starts[list] = size;
      size += count;
      ends[list] = size;
    }
  }

  /** Adds entries that are columns of a list, but for those without a slot. */
  void addColumns(int list, int count) {
    int[] slotOf = lists.slotOfColumn(list);
    int none = lists.slots();
    int end = size;
    for (int i = size; i < size + count; i++) {
      int slot = slotOf[slots[i]];
      slots[end] = slot;
      if (hasUnits) {
        units[end] = units[i];
      }
      end += (slot - none) >>> 31;
    }
    addSlots(list, end - size);
  }

  long totalUnits() {
    return Units.total(units, size);
  }

  /** Joins the stretches in the order of their lists, of which none may have two. */
  Listed join(Slabs slabs) {
    Listed joined = slabs.take(size);
    int at = joined.from();
    for (int list = filled.nextSetBit(0); list >= 0; list = filled.nextSetBit(list + 1)) {
      int count = ends[list] - starts[list];
      System.arraycopy(slots, starts[list], joined.slots(), at, count);
      if (hasUnits) {
        System.arraycopy(units, starts[list], joined.units(), at, count);
      }
      at += count;
    }
    return joined;
  }

  void clear() {
    size = 0;
    filled.clear();
  }
}

package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The slots of the input's sample lists. Immutable. */
public final class SampleLists {
  private final int slots;
  private final int[][] lists;
  private final int[] counts;

  /** Takes the slot of each column of each list. A column without one has {@code slots}. */
  public SampleLists(int slots, List<int[]> lists) {
    this.slots = slots;
    this.lists = lists.toArray(int[][]::new);
    counts = new int[lists.size()];
    for (int list = 0; list < counts.length; list++) {
      for (int slot : this.lists[list]) {
        counts[list] += slot < slots ? 1 : 0;
      }
    }
  }

  public int slots() {
    return slots;
  }

  public int size() {
    return lists.length;
  }

  /** Not to be changed. */
  public int[] slotOfColumn(int list) {
    return lists[list];
  }

  public int slotCount(int list) {
    return counts[list];
  }

  /** The slots of one list, in order. */
  int[] slotsOf(int list) {
    return Arrays.stream(lists[list]).filter(slot -> slot < slots).sorted().toArray();
  }

  /** The slots of several lists. */
  public BitSet slotsOf(BitSet chosen) {
    long[] words = new long[slots / Long.SIZE + 1];
    for (int list = chosen.nextSetBit(0); list >= 0; list = chosen.nextSetBit(list + 1)) {
      for (int slot : lists[list]) {
        words[slot >>> 6] |= 1L << slot;
      }
    }
    words[slots >>> 6] &= ~(1L << slots);
    return BitSet.valueOf(words);
  }
}

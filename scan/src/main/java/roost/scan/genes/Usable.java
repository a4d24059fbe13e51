package roost.scan.genes;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.sums.SampleLists;

/** The slots that have a phenotype. Phenotypes with the same ones share it. Immutable. */
final class Usable {
  private final long[] words;
  private final int[] byList;

  Usable(BitSet slots, SampleLists lists) {
    words = Arrays.copyOf(slots.toLongArray(), Math.ceilDiv(lists.slots(), Long.SIZE));
    byList = new int[lists.size()];
    for (int list = 0; list < byList.length; list++) {
      for (int slot : lists.slotOfColumn(list)) {
        byList[list] += slot < lists.slots() ? (int) (words[slot >>> 6] >>> slot & 1) : 0;
      }
    }
  }

  int countIn(int list) {
    return byList[list];
  }

  int countAmong(long[] slots) {
    int count = 0;
    for (int word = 0; word < words.length; word++) {
      count += Long.bitCount(words[word] & slots[word]);
    }
    return count;
  }

  /** A new set. */
  BitSet slots() {
    return BitSet.valueOf(words);
  }
}

package roost.scan.genes;

import java.util.BitSet;
import roost.scan.sums.SampleLists;

/** The slots that have a phenotype. Phenotypes with the same ones share it. Immutable. */
final class Usable {
  private final long[] words;
  private final int[] byList;

  Usable(BitSet rows, int[] rowOfSlot, SampleLists lists) {
    words = new long[Math.ceilDiv(rowOfSlot.length, Long.SIZE)];
    for (int slot = 0; slot < rowOfSlot.length; slot++) {
      words[slot >>> 6] |= rows.get(rowOfSlot[slot]) ? 1L << slot : 0;
    }
    byList = new int[lists.size()];
    for (int list = 0; list < byList.length; list++) {
      for (int slot : lists.slotOfColumn(list)) {
        byList[list] += slot < rowOfSlot.length ? (int) (words[slot >>> 6] >>> slot & 1) : 0;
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

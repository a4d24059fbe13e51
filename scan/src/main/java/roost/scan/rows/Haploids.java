package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import roost.scan.sums.CarrierBits;
import roost.scan.sums.Carriers;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;

/** The slots of one variant's haploid calls. The sums take each twice, and MAC must not. */
final class Haploids {
  private final long[] slots;

  Haploids(int slotCount) {
    slots = new long[wordsFor(slotCount)];
  }

  /** The length of a set of slots. It has room for the slot that stands for none. */
  static int wordsFor(int slotCount) {
    return slotCount / Long.SIZE + 2;
  }

  void add(long[] columns, SampleLists lists, int list) {
    long[] slotted = lists.slottedColumns(list);
    int[] slotOfColumn = lists.slotOfColumn(list);
    boolean isRun = lists.isRun(list);
    for (int word = 0, next = lists.leastSlot(list); word < slotted.length; word++) {
      if (isRun) {
        long bits = Long.compress(columns[word], slotted[word]);
        slots[next >>> 6] |= bits << next;
        slots[(next >>> 6) + 1] |= bits >>> 1 >>> ~next;
        next += Long.bitCount(slotted[word]);
        continue;
      }
      for (long left = columns[word] & slotted[word]; left != 0; left &= left - 1) {
        int slot = slotOfColumn[word << 6 | Long.numberOfTrailingZeros(left)];
        slots[slot >>> 6] |= 1L << slot;
      }
    }
  }

  void remove(Listed uncalled) {
    for (int i = uncalled.from(); i < uncalled.to(); i++) {
      slots[uncalled.slots()[i] >>> 6] &= ~(1L << uncalled.slots()[i]);
    }
  }

  boolean has(int slot) {
    return (slots[slot >>> 6] >>> slot & 1) != 0;
  }

  int count() {
    return countAmong(slots);
  }

  int countAmong(long[] usable) {
    int count = 0;
    for (int word = 0; word < slots.length; word++) {
      count += Long.bitCount(slots[word] & usable[word]);
    }
    return count;
  }

  /** What the usable ones add to the sums' count of the allele. */
  long unitsAmong(long[] usable, Carriers carriers) {
    long units = 0;
    switch (carriers) {
      case Listed listed -> {
        for (int i = listed.from(); i < listed.to(); i++) {
          int slot = listed.slots()[i];
          units += ((slots[slot >>> 6] & usable[slot >>> 6]) >>> slot & 1) * listed.units()[i];
        }
      }
      case CarrierBits(long[] words) -> {
        for (int i = 0; i < Math.min(words.length, 2 * slots.length); i++) {
          units += (long) UNITS_PER_COPY * Long.bitCount(words[i] & slots[i / 2] & usable[i / 2]);
        }
      }
    }
    return units;
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }
}

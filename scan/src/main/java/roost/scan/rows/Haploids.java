package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.BitSet;
import roost.scan.sums.CarrierBits;
import roost.scan.sums.Carriers;
import roost.scan.sums.Dosages;
import roost.scan.sums.Listed;

/** The called slots that have one copy at a variant. The sums take each twice, and MAC must not. */
final class Haploids {
  private final long[] slots;

  /** What all add to a count of dosages, or −1 until that is asked. */
  private volatile long allUnits = -1;

  Haploids(long[] slots) {
    this.slots = slots;
  }

  /** The length of a set of slots. It has room for the slot that stands for none. */
  static int wordsFor(int slotCount) {
    return slotCount / Long.SIZE + 2;
  }

  boolean has(int slot) {
    return (slots[slot >>> 6] >>> slot & 1) != 0;
  }

  BitSet toBits() {
    return BitSet.valueOf(slots);
  }

  long units(Carriers carriers) {
    return unitsAmong(slots, carriers);
  }

  int count() {
    return countAmong(slots);
  }

  int countAmong(long[] usable) {
    return countInBoth(slots, usable);
  }

  static int countInBoth(long[] slots, long[] others) {
    int count = 0;
    for (int word = 0; word < slots.length; word++) {
      count += Long.bitCount(slots[word] & others[word]);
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
      case Dosages(char[] bySlot, _) -> units = allUnits(bySlot) - unitsOutside(usable, bySlot);
      case CarrierBits(long[] words) -> {
        for (int i = 0; i < Math.min(words.length, 2 * slots.length); i++) {
          units += (long) UNITS_PER_COPY * Long.bitCount(words[i] & slots[i / 2] & usable[i / 2]);
        }
      }
    }
    return units;
  }

  private long allUnits(char[] bySlot) {
    if (allUnits < 0) {
      allUnits = unitsOutside(new long[slots.length], bySlot);
    }
    return allUnits;
  }

  /** Most phenotypes lack few samples. */
  private long unitsOutside(long[] usable, char[] bySlot) {
    long units = 0;
    for (int word = 0; word < slots.length; word++) {
      for (long bits = slots[word] & ~usable[word]; bits != 0; bits &= bits - 1) {
        units += bySlot[word << 6 | Long.numberOfTrailingZeros(bits)];
      }
    }
    return units;
  }

  long bytes() {
    return (long) Long.BYTES * slots.length;
  }
}

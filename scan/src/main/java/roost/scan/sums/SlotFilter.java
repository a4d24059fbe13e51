package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;

/** Cuts variants down to a set of slots. Not thread-safe. */
final class SlotFilter {
  private final long[] words;
  private final int[] slots;
  private final char[] units;

  SlotFilter(BitSet set, int allSlots) {
    words = Arrays.copyOf(set.toLongArray(), allSlots / Long.SIZE + 1);
    slots = new int[set.cardinality() + 1];
    units = new char[slots.length];
  }

  Calls apply(Calls calls) {
    int count = 0;
    for (int slot : calls.missing()) {
      slots[count] = slot;
      count += has(slot);
    }
    int[] missing = Arrays.copyOf(slots, count);
    count = 0;
    int[] carriers = calls.carriers();
    for (int i = 0; i < carriers.length; i++) {
      slots[count] = i;
      count += has(carriers[i]);
    }
    for (int i = 0; i < count; i++) {
      units[i] = calls.units()[slots[i]];
      slots[i] = carriers[slots[i]];
    }
    return new Calls(
        calls.lists(),
        missing,
        Arrays.copyOf(slots, count),
        Arrays.copyOf(units, count),
        calls.countsRef());
  }

  /** 1 or 0, so that no branch depends on it. */
  private int has(int slot) {
    return (int) (words[slot >>> 6] >>> slot) & 1;
  }
}

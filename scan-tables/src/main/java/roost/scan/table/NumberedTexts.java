package roost.scan.table;

import java.util.Arrays;

/**
 * Distinct texts, numbered from 0 as they are added. It holds no object for each, since collecting
 * half a million strings took longer than parsing them. See journal/table-reading.md.
 */
final class NumberedTexts {
  static final int ABSENT = -1;

  private static final int GOLDEN_RATIO = 0x9E3779B9;

  private final StringBuilder joined = new StringBuilder();

  /** Text i is from bounds[i] to bounds[i + 1]. */
  private int[] bounds = new int[16];

  /** An open hash table. A used slot has a text's hash, and below it its number plus one. */
  private long[] slots = new long[32];

  private int size;

  /** Returns the text's number, which is the last if the text is new. */
  int add(String text) {
    int slot = slotOf(text);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    slots[slot] = (long) text.hashCode() << Integer.SIZE | ++size;
    if (size == bounds.length) {
      grow();
    }
    bounds[size] = joined.append(text).length();
    return size - 1;
  }

  long heapBytes() {
    return joined.capacity()
        + (long) Integer.BYTES * bounds.length
        + (long) Long.BYTES * slots.length;
  }

  private void grow() {
    bounds = Arrays.copyOf(bounds, 2 * size);
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      if (entry != 0) {
        int slot = firstSlot((int) (entry >>> Integer.SIZE));
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }

  /** The text's number, or {@link #ABSENT}. */
  int find(String text) {
    return (int) slots[slotOf(text)] - 1;
  }

  private int slotOf(String text) {
    int slot = firstSlot(text.hashCode());
    while (slots[slot] != 0 && !holds(slots[slot], text)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private int firstSlot(int hash) {
    return (hash * GOLDEN_RATIO) >>> (Integer.numberOfLeadingZeros(slots.length) + 1);
  }

  private boolean holds(long entry, String text) {
    return (int) (entry >>> Integer.SIZE) == text.hashCode() && get((int) entry - 1).equals(text);
  }

  String get(int number) {
    return joined.substring(bounds[number], bounds[number + 1]);
  }

  int size() {
    return size;
  }
}

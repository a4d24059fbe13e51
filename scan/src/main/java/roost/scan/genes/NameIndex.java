package roost.scan.genes;

/**
 * What the files say of each pair of a variant's name and a set, in 12 bytes a slot, so that tens
 * of millions fit. It is an open hash table, in which all entries of a name follow its first slot.
 */
final class NameIndex {
  static final int BYTES_PER_SLOT = Long.BYTES + Integer.BYTES;
  static final int NOT_ANNOTATED = -1;

  private static final int CATEGORY_BITS = 9;
  private static final int LISTED = 1 << CATEGORY_BITS;
  private static final int SET_SHIFT = CATEGORY_BITS + 1;

  static final int MOST_CATEGORIES = LISTED - 2;
  static final int MOST_SETS = 1 << (Integer.SIZE - SET_SHIFT);

  @FunctionalInterface
  interface Finder {
    void found(int set, boolean listed, int category);
  }

  private long[] names = new long[1 << 10];

  /** The set, whether it lists the name, and one more than the category. Never 0 where in use. */
  private int[] entries = new int[names.length];

  private int size;

  /** Returns whether that is news. */
  boolean list(long name, int set) {
    return add(name, set, LISTED, LISTED);
  }

  /** Returns false if the pair has a category already. */
  boolean annotate(long name, int set, int category) {
    return add(name, set, category + 1, LISTED - 1);
  }

  private boolean add(long name, int set, int bits, int field) {
    if (size >= names.length / 4 * 3) {
      grow();
    }
    int slot = slotOf(name, set);
    if ((entries[slot] & field) != 0) {
      return false;
    }
    size += entries[slot] == 0 ? 1 : 0;
    names[slot] = name;
    entries[slot] |= set << SET_SHIFT | bits;
    return true;
  }

  private int firstSlot(long name) {
    return (int) (((name >>> Integer.SIZE) * names.length) >>> Integer.SIZE);
  }

  private int after(int slot) {
    return slot + 1 == names.length ? 0 : slot + 1;
  }

  private int slotOf(long name, int set) {
    int slot = firstSlot(name);
    while (entries[slot] != 0 && (names[slot] != name || entries[slot] >>> SET_SHIFT != set)) {
      slot = after(slot);
    }
    return slot;
  }

  private void grow() {
    long[] oldNames = names;
    int[] oldEntries = entries;
    names = new long[oldNames.length / 2 * 3];
    entries = new int[names.length];
    for (int old = 0; old < oldNames.length; old++) {
      if (oldEntries[old] != 0) {
        int slot = slotOf(oldNames[old], oldEntries[old] >>> SET_SHIFT);
        names[slot] = oldNames[old];
        entries[slot] = oldEntries[old];
      }
    }
  }

  int slots() {
    return names.length;
  }

  void find(long name, Finder finder) {
    for (int slot = firstSlot(name); entries[slot] != 0; slot = after(slot)) {
      if (names[slot] == name) {
        int entry = entries[slot];
        finder.found(entry >>> SET_SHIFT, (entry & LISTED) != 0, (entry & (LISTED - 1)) - 1);
      }
    }
  }
}

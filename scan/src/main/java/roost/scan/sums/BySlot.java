package roost.scan.sums;

import java.util.Arrays;
import java.util.List;

/** A block's lists of slots, turned round: for each slot, the variants that list it, in order. */
final class BySlot {
  private final Design design;

  /** Where each slot's entries start. */
  final int[] starts;

  /** Each has a variant above, and a carrier's units below. */
  int[] entries = {};

  /** Keeps the compiler from dropping the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  BySlot(Design design) {
    this.design = design;
    starts = new int[design.slots() + 2];
  }

  void take(List<Listed> lists) {
    // Counted two places on, and then used one place on, so that each ends as its slot's start.
    Arrays.fill(starts, 0);
    Tiles.visit(design, 1, lists, (_, list, from, to) -> count(list.slots(), from, to));
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    int size = starts[starts.length - 1];
    if (entries.length < size) {
      entries = new int[size + size / 16];
    }
    // A slot's entries are written a cache line at a time.
    Tiles.visit(
        design, 16, lists, (i, list, from, to) -> place(i, list.slots(), list.units(), from, to));
  }

  private void count(int[] slots, int from, int to) {
    for (int i = from; i < to; i++) {
      starts[slots[i] + 2]++;
    }
  }

  private void place(int variant, int[] slots, char[] units, int from, int to) {
    for (int i = from; i < to; i++) {
      entries[starts[slots[i] + 1]++] = variant << Character.SIZE | units[i];
    }
  }

  /** Reads each cache line of some slots' entries. In so short a loop, many are fetched at once. */
  void prefetch(int[] slots, int from, int to) {
    int bits = 0;
    for (int i = from; i < to; i++) {
      for (int at = starts[slots[i]]; at < starts[slots[i] + 1]; at += 16) {
        bits += entries[at];
      }
    }
    fetched = bits;
  }

  static int variant(int entry) {
    return entry >>> Character.SIZE;
  }

  static int units(int entry) {
    return (char) entry;
  }
}

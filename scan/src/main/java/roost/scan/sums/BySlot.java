package roost.scan.sums;

import java.util.List;
import java.util.function.Function;

/** A block's lists of slots, turned round: for each slot, the variants that list it, in order. */
final class BySlot {
  /** Where each slot's entries start. */
  final int[] starts;

  /** Each has a variant above, and its units below. */
  final int[] entries;

  /** Keeps the compiler from dropping the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  private BySlot(Design design, List<Calls> variants, Function<Calls, int[]> list, boolean units) {
    // Counted two places on, and then used one place on, so that each ends as its slot's start.
    starts = new int[design.slots() + 2];
    Tiles.visit(
        design, 1, variants, list, (_, calls, from, to) -> count(list.apply(calls), from, to));
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    entries = new int[starts[starts.length - 1]];
    Tiles.visit(
        design,
        // A slot's entries are written a cache line at a time.
        16,
        variants,
        list,
        (variant, calls, from, to) ->
            place(variant, list.apply(calls), units ? calls.units() : new char[0], from, to));
  }

  static BySlot carriers(Design design, List<Calls> variants) {
    return new BySlot(design, variants, Calls::carriers, true);
  }

  static BySlot uncalled(Design design, List<Calls> variants) {
    return new BySlot(design, variants, Calls::missing, false);
  }

  private void count(int[] slots, int from, int to) {
    for (int i = from; i < to; i++) {
      starts[slots[i] + 2]++;
    }
  }

  private void place(int variant, int[] slots, char[] units, int from, int to) {
    for (int i = from; i < to; i++) {
      entries[starts[slots[i] + 1]++] =
          variant << Character.SIZE | (units.length == 0 ? 0 : units[i]);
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

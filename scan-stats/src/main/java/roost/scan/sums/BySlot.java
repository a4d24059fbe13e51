package roost.scan.sums;

import java.util.Arrays;

/**
 * A block's lists turned round: for each slot, the variants that list it. So a phenotype finds
 * those of its minority without reading the others. It is reused.
 */
final class BySlot {
  /** Where each slot's entries start, and then where they end. */
  int[] bounds = {};

  char[] variants = {};

  /** Empty for lists without units. */
  char[] units = {};

  private final int slots;
  private final boolean hasUnits;
  private boolean isEmpty = true;

  BySlot(int slots, boolean hasUnits) {
    this.slots = slots;
    this.hasUnits = hasUnits;
  }

  /** Takes at most 65,536 lists. */
  void take(TiledLists lists) {
    isEmpty = lists.total() == 0;
    if (isEmpty) {
      return;
    }
    if (variants.length <= lists.total()) {
      bounds = new int[slots + 1];
      variants = new char[lists.total() + lists.total() / 16 + 1];
      units = new char[hasUnits ? variants.length : 0];
    }
    // While it is filled, each slot's next place is where its end will be.
    for (int tile = 0, total = 0; tile < lists.tiles(); tile++) {
      int first = lists.firstSlot(tile) + 1;
      int end = lists.firstSlot(tile + 1) + 1;
      Arrays.fill(bounds, first, end, 0);
      lists.visit(tile, (_, list, from, to) -> count(list.slots(), from, to));
      for (int at = first; at < end; at++) {
        total += bounds[at];
        bounds[at] = total - bounds[at];
      }
      lists.visit(tile, this::place);
    }
  }

  private void count(int[] listed, int from, int to) {
    for (int i = from; i < to; i++) {
      bounds[listed[i] + 1]++;
    }
  }

  private void place(int variant, Listed list, int from, int to) {
    for (int i = from; i < to; i++) {
      int at = bounds[list.slots()[i] + 1]++;
      variants[at] = (char) variant;
      if (hasUnits) {
        units[at] = list.units()[i];
      }
    }
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Brings some slots' entries into the cache. */
  void fetch(int[] chosen, int from, int to) {
    int any = 0;
    for (int i = from; i < to; i++) {
      any += bounds[chosen[i]];
    }
    for (int i = from; i < to; i++) {
      int first = bounds[chosen[i]];
      int end = bounds[chosen[i] + 1];
      any += variants[first] + variants[(first + end) >>> 1] + variants[end];
      if (hasUnits) {
        any += units[first] + units[(first + end) >>> 1] + units[end];
      }
    }
    Fetch.keep(any);
  }
}

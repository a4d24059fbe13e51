package roost.scan.sums;

import java.util.List;

/**
 * Takes some variants through the slots together, a tile at a time, so that a slot's rows come from
 * memory once and then from the cache. Each variant still meets its slots in order.
 */
final class Tiles {
  /** Well within a core's second cache. See journal/many-phenotypes.md. */
  private static final int BYTES = 1 << 18;

  /** Takes a stretch of one variant's list. */
  @FunctionalInterface
  interface Visitor {
    void visit(int variant, Listed list, int from, int to);
  }

  private Tiles() {}

  /** Visits one list of each variant, for a visitor that reads so many doubles of each slot. */
  static void visit(Design design, int doubles, List<Listed> lists, Visitor visitor) {
    int tile = Math.max(1, BYTES / Double.BYTES / doubles);
    int[] done = lists.stream().mapToInt(Listed::from).toArray();
    for (int start = 0; start < design.slots(); start += tile) {
      for (int i = 0; i < done.length; i++) {
        Listed list = lists.get(i);
        int end = firstFrom(list.slots(), done[i], list.to(), start + tile);
        if (end > done[i]) {
          visitor.visit(i, list, done[i], end);
          done[i] = end;
        }
      }
    }
  }

  /** A cache line at a time, which also fetches the stretch that is about to be read. */
  private static int firstFrom(int[] slots, int from, int to, int least) {
    int at = from;
    while (at + 16 < to && slots[at + 16] < least) {
      at += 16;
    }
    while (at < to && slots[at] < least) {
      at++;
    }
    return at;
  }
}

package roost.scan.sums;

/** Pairs listed slots with the phenotypes of a wide panel that they lack. Not thread-safe. */
final class LackingLanes {
  /** So many slots are paired at a time. */
  static final int CHUNK = 256;

  /** Lanes are taken this many at a time, since overshooting is cheaper than a wrong guess. */
  private static final int STRIDE = 4;

  /**
   * Each has a place in the list, counted from the first, times the greatest width, plus a lane.
   */
  final int[] pairs = new int[CHUNK * Panel.MAX_WIDTH + STRIDE];

  private final int[] masks = new int[CHUNK];

  /** Returns how many pairs there are. They are in the order of the slots. */
  int pair(Panel panel, int[] slots, int from, int to) {
    int[] pairs = this.pairs;
    int[] masks = this.masks;
    for (int i = 0; i < to - from; i++) {
      masks[i] = panel.lackingLanes(slots[from + i]);
    }
    int count = 0;
    for (int i = 0; i < to - from; i++) {
      int lanes = masks[i];
      int end = count + Integer.bitCount(lanes);
      do {
        for (int j = 0; j < STRIDE; j++, lanes &= lanes - 1) {
          pairs[count + j] = i * Panel.MAX_WIDTH + Integer.numberOfTrailingZeros(lanes);
        }
        count += STRIDE;
      } while (count < end);
      count = end;
    }
    return count;
  }
}

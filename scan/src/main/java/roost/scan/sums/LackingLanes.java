package roost.scan.sums;

/** Pairs listed slots with the phenotypes of a wide panel that they lack. Not thread-safe. */
final class LackingLanes {
  /** So many slots are paired at a time. */
  static final int CHUNK = 256;

  /** Lanes are taken this many at a time, since overshooting is cheaper than a wrong guess. */
  private static final int STRIDE = 4;

  private static final int LANE_BITS = Integer.numberOfTrailingZeros(Panel.MAX_WIDTH);

  /** Each has a {@link #place} in the list, counted from the first that was given, and a lane. */
  final int[] pairs = new int[CHUNK * Panel.MAX_WIDTH + STRIDE];

  private final int[] masks = new int[CHUNK];

  static int place(int pair) {
    return pair >>> LANE_BITS;
  }

  static int lane(int pair) {
    return pair & (Panel.MAX_WIDTH - 1);
  }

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
          pairs[count + j] = (i << LANE_BITS) + Integer.numberOfTrailingZeros(lanes);
        }
        count += STRIDE;
      } while (count < end);
      count = end;
    }
    return count;
  }
}

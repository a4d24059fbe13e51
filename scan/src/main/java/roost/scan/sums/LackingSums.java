package roost.scan.sums;

import java.util.Arrays;

/** For each phenotype of a wide panel, the plain sums over the samples that lack it. */
final class LackingSums {
  /** By variant and lane. */
  final CarrierSums carriers;

  private final Moments moments;
  private final double[] uncalled;
  private final LackingLanes lanes = new LackingLanes();

  /** For each lane, the uncalled samples of the variant in hand that lack it. */
  private final int[][] lists = new int[Panel.MAX_WIDTH][0];

  private final int[] sizes = new int[Panel.MAX_WIDTH];

  LackingSums(Design design) {
    carriers = new CarrierSums(design);
    moments = new Moments(design);
    uncalled = new double[moments.length()];
  }

  void addCarriers(Panel panel, int variant, Listed list, int from, int to) {
    for (int start = from; start < to; start += LackingLanes.CHUNK) {
      int count = lanes.pair(panel, list.slots(), start, Math.min(to, start + LackingLanes.CHUNK));
      carriers.scatter(variant * panel.width(), list, start, lanes.pairs, count);
    }
  }

  /** Goes to a variant. */
  void takeUncalled(Panel panel, Listed missing) {
    Arrays.fill(sizes, 0);
    int[] slots = missing.slots();
    for (int start = missing.from(); start < missing.to(); start += LackingLanes.CHUNK) {
      int count =
          lanes.pair(panel, slots, start, Math.min(missing.to(), start + LackingLanes.CHUNK));
      for (int i = 0; i < count; i++) {
        int lane = LackingLanes.lane(lanes.pairs[i]);
        if (sizes[lane] == lists[lane].length) {
          lists[lane] = Arrays.copyOf(lists[lane], 2 * sizes[lane] + 16);
        }
        lists[lane][sizes[lane]++] = slots[start + LackingLanes.place(lanes.pairs[i])];
      }
    }
  }

  /** Takes them out of the plain sums over all of that variant's uncalled samples. */
  void subtractUncalled(int lane, double[] from) {
    Arrays.fill(uncalled, 0);
    moments.add(lists[lane], 0, sizes[lane], null, uncalled, 0);
    moments.addTo(from, -1, uncalled, 0);
  }
}

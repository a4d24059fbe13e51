package roost.scan.sums;

import java.util.Arrays;
import java.util.List;

/**
 * For each phenotype of a wide panel, the plain sums over the uncalled samples that lack it. It
 * takes many variants through one phenotype after another, whose few such rows stay in the cache.
 */
final class LackingSums {
  /** It stops taking variants once it has listed so many samples, or has so many sums to make. */
  private static final int MOST_HELD = 1 << 21;

  private final int length;
  private final Moments moments;
  private final double[] own;
  private final LackingLanes pairing = new LackingLanes();

  /** For each lane, those samples of the variants in hand, and how many they are. */
  private final int[][] lists = new int[Panel.MAX_WIDTH][0];

  private final int[] sizes = new int[Panel.MAX_WIDTH];

  /** By variant in hand and lane: where its samples end. */
  private int[] ends = {};

  /** By lane and variant in hand, in the usual layout. */
  private double[][] sums = {};

  private int first;
  private int count;

  LackingSums(Design design) {
    length = design.layout().sampleSums();
    moments = new Moments(design);
    own = new double[moments.length()];
  }

  /** Goes to a variant. They must come in order. */
  void reach(int variant, List<Listed> missing, Panel panel) {
    if (variant < first + count) {
      return;
    }
    first = variant;
    count = 0;
    Arrays.fill(sizes, 0);
    if (ends.length < missing.size() * Panel.MAX_WIDTH) {
      ends = new int[missing.size() * Panel.MAX_WIDTH];
    }
    for (long listed = 0;
        first + count < missing.size()
            && Math.max(listed, (long) count * panel.width() * length) < MOST_HELD;
        count++) {
      listed += list(missing.get(first + count), panel);
      System.arraycopy(sizes, 0, ends, count * Panel.MAX_WIDTH, Panel.MAX_WIDTH);
    }
    sum(panel.width());
  }

  /** Forgets the variants in hand, as for another panel or block. */
  void clear() {
    first = 0;
    count = 0;
  }

  private int list(Listed missing, Panel panel) {
    int[] slots = missing.slots();
    int[] pairs = pairing.pairs;
    int listed = 0;
    for (int start = missing.from(); start < missing.to(); start += LackingLanes.CHUNK) {
      int found =
          pairing.pair(panel, slots, start, Math.min(missing.to(), start + LackingLanes.CHUNK));
      for (int i = 0; i < found; i++) {
        int lane = LackingLanes.lane(pairs[i]);
        if (sizes[lane] == lists[lane].length) {
          lists[lane] = Arrays.copyOf(lists[lane], sizes[lane] + sizes[lane] / 2 + 16);
        }
        lists[lane][sizes[lane]++] = slots[start + LackingLanes.place(pairs[i])];
      }
      listed += found;
    }
    return listed;
  }

  private void sum(int width) {
    if (sums.length < width * count) {
      int made = sums.length;
      sums = Arrays.copyOf(sums, width * count);
      for (int i = made; i < sums.length; i++) {
        sums[i] = new double[length];
      }
    }
    for (int lane = 0; lane < width; lane++) {
      for (int i = 0, from = 0, to; i < count; i++, from = to) {
        to = ends[i * Panel.MAX_WIDTH + lane];
        Arrays.fill(own, 0);
        moments.add(lists[lane], from, to, null, own, 0);
        Arrays.fill(sums[lane * count + i], 0);
        moments.addTo(sums[lane * count + i], 1, own, 0);
      }
    }
  }

  /** Sets sums to the plain ones over all of a variant's uncalled samples, less these. */
  void difference(double[] all, int variant, int lane, double[] into) {
    double[] lacking = sums[lane * count + variant - first];
    for (int i = 0; i < length; i++) {
      into[i] = all[i] - lacking[i];
    }
  }
}

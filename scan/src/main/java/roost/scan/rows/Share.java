package roost.scan.rows;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The phenotypes that one core tests against a block: a range of the linear groups, or of the
 * diseases. Each share repeats some work for each variant, so none is small.
 */
record Share(boolean linear, int from, int to) {
  private static final int LEAST_GROUPS = 3;
  private static final int LEAST_DISEASES = 96;

  /** Diseases are summed in panels of so many. */
  private static final int PANEL = 32;

  /** If there are more than cores, each core gets as many, so that a pass ends on all at once. */
  static List<Share> of(int groups, int diseases, int cores) {
    int linear = countOf(groups, LEAST_GROUPS);
    int all = linear + countOf(diseases, LEAST_DISEASES);
    int even = all - all % cores;
    if (even >= 2 && even < all) {
      long scaled = Math.round((double) linear * even / all);
      linear = groups == 0 ? 0 : Math.clamp(scaled, 1, diseases == 0 ? even : even - 1);
      all = even;
    }
    return Stream.concat(cut(true, groups, 1, linear), cut(false, diseases, PANEL, all - linear))
        .toList();
  }

  private static int countOf(int things, int least) {
    return things == 0 ? 0 : Math.max(1, things / least);
  }

  private static Stream<Share> cut(boolean linear, int count, int unit, int shares) {
    int units = Math.ceilDiv(count, unit);
    IntUnaryOperator start = share -> Math.min(count, Math.ceilDiv(share * units, shares) * unit);
    return IntStream.range(0, shares)
        .mapToObj(share -> new Share(linear, start.applyAsInt(share), start.applyAsInt(share + 1)));
  }
}

package roost.scan.stats;

import java.util.Arrays;

/** The carriers of a variant's minor allele, for the cases where the saddlepoint is too bold. */
final class FewCarriers {
  private static final int MOST = 10;

  /** The chance of each number of copies among the carriers who are cases. */
  private final double[] chances = new double[2 * MOST + 1];

  private int count;
  private boolean whole;
  private double expected;
  private double observed;
  private double squares;
  private double cubes;
  private double fourths;

  void clear() {
    Arrays.fill(chances, 0);
    chances[0] = 1;
    count = 0;
    whole = true;
    expected = 0;
    observed = 0;
    squares = 0;
    cubes = 0;
    fourths = 0;
  }

  void add(double copies, double chance, boolean isCase) {
    squares += copies * copies;
    cubes += copies * copies * copies;
    fourths += copies * copies * copies * copies;
    whole &= copies == 1 || copies == 2;
    if (++count > MOST) {
      return;
    }
    expected += copies * chance;
    observed += isCase ? copies : 0;
    for (int sum = 2 * count, step = (int) copies; sum >= 0; sum--) {
      chances[sum] = chances[sum] * (1 - chance) + (sum < step ? 0 : chances[sum - step] * chance);
    }
  }

  boolean canEnumerate() {
    return whole && count <= MOST;
  }

  /** The chance that their Σg(y − μ) is as far from 0 or further. */
  double log10P() {
    double p = 0;
    for (int sum = 0; sum <= 2 * count; sum++) {
      if (Math.abs(sum - expected) >= Math.abs(observed - expected) - 1e-7) {
        p += chances[sum];
      }
    }
    return StrictMath.log10(Math.clamp(p, Double.MIN_NORMAL, 1));
  }

  /**
   * The score at which to take the saddlepoint. Dosages can't be enumerated, but where a few of
   * them make up the score, half a step back gives close to the exact P.
   */
  double corrected(double score) {
    if (whole || squares * squares > MOST * fourths) {
      return score;
    }
    double step = Math.min(1, fourths / cubes);
    return Math.copySign(Math.max(Math.abs(score) - step / 2, Math.abs(score) / 2), score);
  }
}

package roost.scan.tails;

import roost.scan.stats.PValues;

/** Judges a mean square against what chance gives. */
public final class Spread {
  private Spread() {}

  /**
   * About the normal deviate of a mean square that is so many times its expectation. Above, it is
   * Wilson and Hilferty's for χ². Below, theirs would be too far out for values that are mostly 0.
   */
  public static double deviate(double ratio, double freedom) {
    double variance = 2 / (9 * freedom);
    return ratio > 1
        ? (StrictMath.cbrt(ratio) - 1 + Math.min(variance, 0.1)) / Math.sqrt(variance)
        : (ratio - 1) * Math.sqrt(freedom / 2);
  }

  /** The natural logarithm of the chance of a deviate as far out on either side. */
  static double logChance(double deviate) {
    return PValues.LN_10 * PValues.log10Normal(deviate);
  }
}

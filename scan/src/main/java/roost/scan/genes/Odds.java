package roost.scan.genes;

import roost.scan.stats.Exponential;

/** A sample's odds of being a case, with a minus sign if it is a control. */
final class Odds {
  /** Beyond these log odds a float would lose the weight. */
  private static final double DEPTH = 60;

  private Odds() {}

  static double of(boolean isCase, double logOdds) {
    return (isCase ? 1 : -1) * Exponential.of(Math.clamp(logOdds, -DEPTH, DEPTH));
  }

  static double logOf(double signed) {
    return StrictMath.log(Math.abs(signed));
  }

  /** μ(1 − μ). */
  static double weight(double signed) {
    double ifControl = 1 / (1 + Math.abs(signed));
    return Math.abs(signed) * ifControl * ifControl;
  }

  /** y − μ. */
  static double residual(double signed) {
    return (signed > 0 ? 1 : signed) * (1 / (1 + Math.abs(signed)));
  }
}

package roost.scan.genes;

import roost.scan.stats.Exponential;

/** A sample's odds of being a case, with a minus sign if it is a control. */
final class Odds {
  /** Beyond these log odds a float would lose the weight, so it holds the excess's logarithm. */
  private static final double DEPTH = 60;

  /** The largest such logarithm. */
  private static final double MOST_EXCESS = 25;

  private static final double HIGHEST = StrictMath.exp(DEPTH);

  private static final double SHALLOWEST = StrictMath.exp(-roost.scan.exact.Odds.DEPTH);

  /** A sample with less weight may be in a group without cases. */
  private static final double CERTAIN = 1e-12;

  private Odds() {}

  /** Whether it could have had the other outcome. */
  static boolean varies(double signed) {
    return weight(signed) >= CERTAIN;
  }

  static double of(boolean isCase, double logOdds) {
    double excess = Math.abs(logOdds) - DEPTH;
    double held =
        excess > 0
            ? Math.copySign(DEPTH + Math.min(MOST_EXCESS, StrictMath.log1p(excess)), logOdds)
            : logOdds;
    return (isCase ? 1 : -1) * Exponential.of(held);
  }

  static double logOf(double signed) {
    double held = StrictMath.log(Math.abs(signed));
    double excess = Math.abs(held) - DEPTH;
    return excess > 0 ? Math.copySign(DEPTH + StrictMath.expm1(excess), held) : held;
  }

  /** As single variants' {@link roost.scan.exact.Odds} have them, which is not as deep. */
  static float against(double signed) {
    double size = Math.abs(signed) < SHALLOWEST ? SHALLOWEST : Math.abs(signed);
    size = size > 1 / SHALLOWEST ? 1 / SHALLOWEST : size;
    return (float) (signed > 0 ? 1 / size : -size);
  }

  /** Adds to the log odds. */
  static double moved(double signed, double move) {
    double product = signed * Exponential.of(move);
    return isPlain(signed) && isPlain(product) ? product : of(signed > 0, logOf(signed) + move);
  }

  private static boolean isPlain(double signed) {
    return Math.abs(signed) < HIGHEST && Math.abs(signed) > 1 / HIGHEST;
  }

  /** μ. */
  static double chance(double signed) {
    return Math.abs(signed) / (1 + Math.abs(signed));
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

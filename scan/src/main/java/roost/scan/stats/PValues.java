package roost.scan.stats;

import org.apache.commons.numbers.gamma.Erfcx;
import org.apache.commons.numbers.gamma.LogBeta;
import org.apache.commons.numbers.gamma.RegularizedBeta;

/** Two-sided P values as their base-10 logarithms, which never underflow. */
final class PValues {
  private static final double LN_10 = StrictMath.log(10);
  private static final double NEAR_UNDERFLOW = 1e-280;

  private PValues() {}

  static double log10Normal(double z) {
    return (StrictMath.log(Erfcx.value(Math.abs(z) / Math.sqrt(2))) - z * z / 2) / LN_10;
  }

  /** P is the regularised incomplete beta function at df / (df + t²), of df / 2 and 1 / 2. */
  static double log10StudentT(double t, int degreesOfFreedom) {
    double a = degreesOfFreedom / 2.0;
    double x = degreesOfFreedom / (degreesOfFreedom + t * t);
    double rest = t * t / (degreesOfFreedom + t * t);
    // The smaller of the two arguments is the one that rounding has not blurred.
    double p =
        x < rest ? RegularizedBeta.value(x, a, 0.5) : RegularizedBeta.complement(rest, 0.5, a);
    if (p > NEAR_UNDERFLOW) {
      return StrictMath.log10(p);
    }
    // The hypergeometric series, whose terms shrink faster than the powers of x.
    double series = 1;
    double term = 1;
    for (int n = 0; term > 1e-14 * series; n++) {
      term *= x * (a + 0.5 + n) / (a + 1 + n);
      series += term;
    }
    double logX = -StrictMath.log1p(t * t / degreesOfFreedom);
    return (a * logX + StrictMath.log(Math.sqrt(rest) * series / a) - LogBeta.value(a, 0.5))
        / LN_10;
  }
}

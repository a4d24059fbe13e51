package roost.cohort;

import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.analysis.UnivariateFunction;
import org.apache.commons.math3.analysis.solvers.BrentSolver;
import org.apache.commons.math3.special.Erf;

/**
 * The chance that a score, the sum of {@code weights[i] * (y[i] - means[i])} over independent cases
 * and controls, lies at least a distance from 0. All results are logarithms to base 10.
 */
@SuppressWarnings("ArrayRecordComponent")
record Tails(double[] weights, double[] means) {
  private static final double FURTHEST_TILT = 1 << 14;

  static double normal(double z) {
    return Math.log10(Erf.erfc(Math.abs(z) / Math.sqrt(2)));
  }

  /** For whole weights. The tails start at the distances {@code below} and {@code above}. */
  double exact(double below, double above) {
    double[] chances = {1};
    for (int i = 0; i < weights.length; i++) {
      double[] next = new double[chances.length + (int) weights[i]];
      for (int sum = 0; sum < chances.length; sum++) {
        next[sum] += chances[sum] * (1 - means[i]);
        next[sum + (int) weights[i]] += chances[sum] * means[i];
      }
      chances = next;
    }
    double mean = Logistic.dot(weights, means);
    double total = 0;
    for (int sum = 0; sum < chances.length; sum++) {
      total += sum - mean >= above - 1e-7 || mean - sum >= below - 1e-7 ? chances[sum] : 0;
    }
    return Math.log10(total);
  }

  /** Barndorff-Nielsen's saddlepoint, for the score plus a normal term of the given variance. */
  double saddlepoint(double distance, double variance) {
    return Math.log10(tail(distance, variance) + tail(-distance, variance));
  }

  private double tail(double score, double variance) {
    UnivariateFunction slope =
        t -> variance * t - score + sum(i -> weights[i] * (tilted(i, t) - means[i]));
    double far = Math.signum(score) / 16;
    while (slope.value(far) * score < 0) {
      far *= 2;
      if (Math.abs(far) > FURTHEST_TILT) {
        return 0;
      }
    }
    double t = new BrentSolver(1e-7, 1e-10).solve(200, slope, Math.min(0, far), Math.max(0, far));
    double cumulant = variance * t * t / 2 + sum(i -> logMoment(i, t) - t * weights[i] * means[i]);
    double curvature =
        variance + sum(i -> weights[i] * weights[i] * tilted(i, t) * (1 - tilted(i, t)));
    double w = Math.sqrt(2 * (t * score - cumulant));
    double z = w + Math.log(Math.abs(t) * Math.sqrt(curvature) / w) / w;
    return Erf.erfc(z / Math.sqrt(2)) / 2;
  }

  private double tilted(int i, double t) {
    return means[i] / (means[i] + (1 - means[i]) * Math.exp(-t * weights[i]));
  }

  private double logMoment(int i, double t) {
    double tilt = t * weights[i];
    return tilt > 30
        ? tilt + Math.log(means[i] + (1 - means[i]) * Math.exp(-tilt))
        : Math.log1p(means[i] * Math.expm1(tilt));
  }

  private double sum(IntToDoubleFunction term) {
    return IntStream.range(0, weights.length).mapToDouble(term).sum();
  }
}

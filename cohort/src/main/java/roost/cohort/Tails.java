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
  /** Smaller chances are worked out in logarithms. */
  static final double TINY = 1e-280;

  private static final double FURTHEST_TILT = 1 << 14;

  static double normal(double z) {
    return above(Math.abs(z)) + Math.log10(2);
  }

  /** The inverse of {@link #normal}. */
  static double deviate(double log10P) {
    return new BrentSolver(1e-9, 1e-14)
        .solve(200, z -> normal(z) - log10P, 0, 1 + Math.sqrt(-5 * log10P));
  }

  private static double above(double z) {
    double chance = Erf.erfc(z / Math.sqrt(2)) / 2;
    return chance > TINY
        ? Math.log10(chance)
        : Math.log10((1 - 1 / (z * z)) / z / Math.sqrt(2 * Math.PI)) - z * z / 2 / Math.log(10);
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
    double up = tail(distance, variance);
    double down = tail(-distance, variance);
    return up == down
        ? up + Math.log10(2)
        : Math.max(up, down) + Math.log10(1 + Math.pow(10, -Math.abs(up - down)));
  }

  private double tail(double score, double variance) {
    UnivariateFunction slope =
        t -> variance * t - score + sum(i -> weights[i] * (tilted(i, t) - means[i]));
    double far = Math.signum(score) / 16;
    while (slope.value(far) * score < 0) {
      far *= 2;
      if (Math.abs(far) > FURTHEST_TILT) {
        return Double.NEGATIVE_INFINITY;
      }
    }
    double t = new BrentSolver(1e-7, 1e-10).solve(200, slope, Math.min(0, far), Math.max(0, far));
    double cumulant = variance * t * t / 2 + sum(i -> logMoment(i, t) - t * weights[i] * means[i]);
    double curvature =
        variance + sum(i -> weights[i] * weights[i] * tilted(i, t) * (1 - tilted(i, t)));
    double w = Math.sqrt(2 * (t * score - cumulant));
    double z = w + Math.log(Math.abs(t) * Math.sqrt(curvature) / w) / w;
    return above(z);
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

package roost.scan.stats;

import roost.scan.stats.Result.Outcome;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;

/** Least squares on a variant's called samples. Not thread-safe. */
public final class LinearTest {
  /** A share of Σr² over all slots, which is their number, and which sets the rounding. */
  private static final double PERFECT = 1e-12;

  private final Adjusted adjusted;
  private final double leastResidual;

  public LinearTest(Design design) {
    adjusted = new Adjusted(design);
    leastResidual = PERFECT * design.slots();
  }

  /** Takes one phenotype's sums over the called samples and over the carriers. */
  public Outcome test(double[] samples, double[] carriers, Result result) {
    adjusted.set(samples, carriers);
    result.rank = adjusted.equations.rank();
    int degreesOfFreedom = (int) samples[Layout.COUNT] - result.rank - 1;
    if (degreesOfFreedom < 1) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    if (adjusted.isMonomorphic()) {
      return Outcome.MONOMORPHIC;
    }
    result.beta = adjusted.score / adjusted.variance;
    double residual =
        samples[Layout.OUTCOME] - adjusted.explainedSquares - result.beta * adjusted.score;
    if (!(residual > leastResidual)) {
      return Outcome.PERFECT_FIT;
    }
    result.standardError = Math.sqrt(residual / degreesOfFreedom / adjusted.variance);
    result.statistic = result.beta / result.standardError;
    result.log10P = PValues.log10StudentT(result.statistic, degreesOfFreedom);
    return Outcome.TESTED;
  }
}

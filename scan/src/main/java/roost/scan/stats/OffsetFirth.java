package roost.scan.stats;

/**
 * Firth's fit of an intercept and the adjusted genotype, with the null model as an offset. The
 * outcomes enter it only through the score. Not thread-safe.
 */
final class OffsetFirth {
  private static final int MAX_STEPS = 100;

  /** No sample's log odds move further in one step. */
  private static final double MAX_MOVE = 2;

  private final Terms terms;
  private double intercept;
  private double beta;
  private double variance;

  OffsetFirth(Terms terms) {
    this.terms = terms;
  }

  /** Returns whether it converged. */
  boolean fit(double score, double nullVariance) {
    intercept = 0;
    double scale = Math.min(1, terms.reach);
    beta = Math.copySign(StrictMath.log1p(scale * Math.abs(score) / nullVariance) / scale, score);
    for (int steps = 0; steps < MAX_STEPS; steps++) {
      if (step(score)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the step was too small to matter. */
  private boolean step(double score) {
    double interceptSlope = 0;
    double betaSlope = score - terms.normalVariance * beta;
    // Moments of a, weighted by w, by its derivative, and by its square.
    double w0 = 0;
    double w1 = 0;
    double w2 = terms.normalVariance;
    double d0 = 0;
    double d1 = 0;
    double d2 = 0;
    double d3 = 0;
    double q2 = 0;
    double q3 = 0;
    double q4 = 0;
    for (int i = 0; i < terms.size; i++) {
      double a = terms.values[i];
      double chance = terms.chances[i];
      double ifCase = chance * Exponential.of(intercept + beta * a);
      double inverse = 1 / (1 - chance + ifCase);
      double p = ifCase * inverse;
      double each = p * (1 - chance) * inverse;
      double gained = terms.counts[i] * (p - chance);
      double w = terms.counts[i] * each;
      double d = w * (1 - 2 * p);
      double q = w * each * a * a;
      interceptSlope -= gained;
      betaSlope -= gained * a;
      w0 += w;
      w1 += w * a;
      w2 += w * a * a;
      d0 += d;
      d1 += d * a;
      d2 += d * a * a;
      d3 += d * a * a * a;
      q2 += q;
      q3 += q * a;
      q4 += q * a * a;
    }
    double determinant = w0 * w2 - w1 * w1;
    variance = determinant / w0;
    interceptSlope += (w2 * d0 - 2 * w1 * d1 + w0 * d2) / (2 * determinant);
    betaSlope += (w2 * d1 - 2 * w1 * d2 + w0 * d3) / (2 * determinant);
    // The penalty's own curvature, without which a lone carrier's steps overshoot.
    double curvature = variance + (w2 * q2 - 2 * w1 * q3 + w0 * q4) / determinant;
    double betaStep = (betaSlope - w1 / w0 * interceptSlope) / curvature;
    double interceptStep = (interceptSlope - w1 * betaStep) / w0;
    double move = Math.abs(interceptStep) + Math.abs(betaStep) * terms.reach;
    double share = Math.min(1, MAX_MOVE / move);
    intercept += share * interceptStep;
    beta += share * betaStep;
    return move < 1e-3;
  }

  double beta() {
    return beta;
  }

  /** The information on beta, at the fit. */
  double variance() {
    return variance;
  }
}

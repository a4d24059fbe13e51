package roost.scan.stats;

/**
 * The tails of a score U = Σa(Y − μ), by Barndorff-Nielsen's formula (Dey et al. 2017), with a term
 * for every sample.
 */
final class Saddlepoint {
  private static final int MAX_STEPS = 200;

  /** A tail whose logarithm is this far below the other's adds nothing to six digits. */
  private static final double NEGLIGIBLE = 16;

  private final double[] adjusted;
  private final LogisticModel model;
  private final double variance;

  /** How far U moves when the outcome changes of a sample that matters to its tails. */
  private final double stride;

  /** The cumulant generating function K at the last point, and its two derivatives. */
  private double value;

  private double slope;
  private double curvature;

  /** Takes each sample's a, and Σwa². */
  Saddlepoint(double[] adjusted, LogisticModel model, double variance) {
    this.adjusted = adjusted;
    this.model = model;
    this.variance = variance;
    double cubes = 0;
    double fourths = 0;
    for (int i = 0; i < adjusted.length; i++) {
      double a = Math.abs(adjusted[i]);
      cubes += model.weights[i] * a * a * a;
      fourths += model.weights[i] * a * a * a * a;
    }
    stride = Math.min(1, fourths / cubes);
  }

  /**
   * The chance of a score as far from 0 on either side. U moves in strides, so the tails start half
   * of one nearer. Without that, P is several times too small where few cases are expected.
   */
  double log10P(double score) {
    double distance = Math.max(Math.abs(score) - stride / 2, Math.abs(score) / 2);
    double near = logTail(Math.signum(score), distance, Double.NEGATIVE_INFINITY);
    double far = logTail(-Math.signum(score), distance, near - NEGLIGIBLE);
    double both = Math.max(near, far) + StrictMath.log1p(StrictMath.exp(-Math.abs(near - far)));
    return Math.min(0, both / PValues.LN_10);
  }

  /** Solves K′(t) = u by Newton's method, within the bounds that earlier steps found. */
  private double logTail(double sign, double u, double floor) {
    double low = 0;
    double high = Double.POSITIVE_INFINITY;
    double t = StrictMath.log1p(stride * u / variance) / stride;
    double lastMove = Double.POSITIVE_INFINITY;
    for (int steps = 0; ; steps++) {
      evaluate(sign * t);
      double gap = u - sign * slope;
      // Chernoff's bound holds at any t. At the edge of the score's range it is the exact chance.
      double bound = value - t * u;
      if (bound < floor || steps == MAX_STEPS) {
        return bound;
      }
      if (gap * gap < 1e-10 * curvature && Math.abs(gap) < 1e-4 * u) {
        double w = Math.sqrt(-2 * bound);
        double z = w + StrictMath.log(t * Math.sqrt(curvature) / w) / w;
        double tail =
            z > 0
                ? PValues.logNormalTail(z)
                : StrictMath.log1p(-StrictMath.exp(PValues.logNormalTail(-z)));
        return Math.min(bound, tail);
      }
      if (gap > 0) {
        low = t;
      } else {
        high = t;
      }
      double next = Math.min(t + gap / curvature, 2 * t + 1 / stride);
      boolean crawls = Double.isFinite(high) && Math.abs(next - t) > lastMove / 2;
      next = next > low && next < high && !crawls ? next : (low + high) / 2;
      lastMove = Math.abs(next - t);
      t = next;
    }
  }

  /** Each term is seen from its likelier outcome, so that tiny chances keep their digits. */
  private void evaluate(double t) {
    LogSum logs = new LogSum();
    value = 0;
    slope = 0;
    curvature = 0;
    for (int i = 0; i < adjusted.length; i++) {
      double a = model.logOdds[i] > 0 ? -adjusted[i] : adjusted[i];
      double miss = Math.abs(model.residuals[i]);
      double chance = miss <= 0.5 ? miss : model.weights[i] / miss;
      double tilted = t * a - Math.abs(model.logOdds[i]);
      double odds = Exponential.of(tilted);
      double inverse = 1 / (1 + odds);
      logs.addLogOf((1 + odds) * (1 - chance));
      value += Math.max(0, tilted - Exponential.LIMIT) - t * a * chance;
      slope += a * (odds * inverse - chance);
      curvature += a * a * (odds * inverse) * inverse;
    }
    value += logs.value();
  }
}

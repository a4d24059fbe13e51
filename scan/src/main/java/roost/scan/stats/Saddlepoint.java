package roost.scan.stats;

/** The tails of a score, by Barndorff-Nielsen's formula (Dey et al. 2017). Not thread-safe. */
final class Saddlepoint {
  private static final int MAX_STEPS = 100;

  /** A tail whose logarithm is this far below the other's adds nothing to six digits. */
  private static final double NEGLIGIBLE = 16;

  private final Terms terms;

  /** The cumulant generating function K at the last point, and its two derivatives. */
  private double value;

  private double slope;
  private double curvature;

  Saddlepoint(Terms terms) {
    this.terms = terms;
  }

  /** The chance of a score as far from 0 on either side. */
  double log10P(double score, double variance) {
    double near = logTail(score, variance, Double.NEGATIVE_INFINITY);
    double far = logTail(-score, variance, near - NEGLIGIBLE);
    double both = Math.max(near, far) + StrictMath.log1p(StrictMath.exp(-Math.abs(near - far)));
    return Math.min(0, both / PValues.LN_10);
  }

  /** Solves K′(t) = u by Newton's method, within the bounds that earlier steps found. */
  private double logTail(double score, double variance, double floor) {
    double sign = Math.signum(score);
    double u = Math.abs(score);
    double low = 0;
    double high = Double.POSITIVE_INFINITY;
    double t = StrictMath.log1p(terms.reach * u / variance) / terms.reach;
    for (int steps = 0; ; steps++) {
      evaluate(sign * t);
      double gap = u - sign * slope;
      // Chernoff's bound holds at any t. At the edge of the score's range it is the exact chance.
      double bound = value - t * u;
      if (bound < floor || steps == MAX_STEPS || t * terms.reach > 1e4) {
        return bound;
      }
      if (gap * gap < 1e-10 * curvature) {
        double w = Math.sqrt(-2 * bound);
        double z = w + StrictMath.log(t * Math.sqrt(curvature) / w) / w;
        return z > 0 ? Math.min(bound, PValues.logNormalTail(z)) : bound;
      }
      if (gap > 0) {
        low = t;
      } else {
        high = t;
      }
      double next = Math.min(t + gap / curvature, 2 * t + 1 / terms.reach);
      t = next > low && next < high ? next : (low + high) / 2;
    }
  }

  private void evaluate(double t) {
    LogSum logs = new LogSum();
    value = terms.normalVariance * t * t / 2;
    slope = terms.normalVariance * t;
    curvature = terms.normalVariance;
    for (int i = 0; i < terms.size; i++) {
      double a = terms.values[i];
      double chance = terms.chances[i];
      double count = terms.counts[i];
      double tilt = t * a;
      double ifCase = chance * Exponential.of(tilt);
      double total = 1 - chance + ifCase;
      double inverse = 1 / total;
      if (count == 1) {
        logs.addLogOf(total);
      } else {
        value += count * StrictMath.log(total);
      }
      value += count * (Math.max(0, tilt - Exponential.LIMIT) - tilt * chance);
      slope += count * a * (ifCase * inverse - chance);
      curvature += count * a * a * (ifCase * inverse) * ((1 - chance) * inverse);
    }
    value += logs.value();
  }
}

package roost.scan.stats;

/** The tails of a score U, by Barndorff-Nielsen's formula (Dey et al. 2017). */
public final class Saddlepoint {
  /** The score's cumulant generating function K. */
  public interface Cumulants {
    Point at(double t);

    /** The error figure of the logarithm of a tail whose saddlepoint is here. */
    double errorAt(double t);

    /** A further one, for an error that lessens the other tail as it raises this. */
    default double oddErrorAt(double t) {
      return 0;
    }

    /** See {@link Stride}. */
    double stride();

    /** What dosages leave of it in the tail whose saddlepoint is here. */
    Lattice.Step stepAt(double t);
  }

  /** K and its two derivatives. */
  public record Point(double value, double slope, double curvature) {}

  /** Both tails together, and the error figure of that logarithm. */
  public record Tails(double log10P, double error) {}

  private record Tail(double log, double error, double t) {}

  private static final int MAX_STEPS = 200;

  /** A tail whose logarithm is this far below the other's adds nothing to six digits. */
  private static final double NEGLIGIBLE = 16;

  /** Half a stride that changes a tail's logarithm by less is not worth a closer look. */
  private static final double SLIGHT = 0.05;

  private final Cumulants cumulants;
  private final double variance;
  private final double stride;

  public Saddlepoint(Cumulants cumulants, double variance) {
    this.cumulants = cumulants;
    this.variance = variance;
    stride = cumulants.stride();
  }

  /**
   * The chance of a score as far from 0 on either side. U moves in steps, so the tails start half
   * of one nearer. Without that, P is several times too small where few cases are expected.
   */
  public Tails tails(double score) {
    double sign = Math.signum(score);
    Tail near = tail(sign, score, stride, Double.NEGATIVE_INFINITY);
    Lattice.Step step =
        near.t() * stride / 2 > SLIGHT && !Double.isNaN(near.log())
            ? cumulants.stepAt(sign * near.t())
            : new Lattice.Step(stride, 0);
    double distance = start(score, step.size());
    if (step.size() < stride) {
      near = tail(sign, score, step.size(), Double.NEGATIVE_INFINITY);
    }
    Tail far = tail(-sign, score, step.size(), near.log() - NEGLIGIBLE);
    double both = log10Sum(near.log(), far.log());
    double nearOdd = cumulants.oddErrorAt(sign * near.t());
    double farOdd = cumulants.oddErrorAt(-sign * far.t());
    double nearMost = near.log() + near.error();
    double farMost = far.log() + far.error();
    // Beyond the edge of the carriers' range, a lesser tilt may give a surer bound.
    for (double t = far.t() / 2; farOdd + far.error() > 1 && t * stride > 1; t /= 2) {
      double bound = cumulants.at(-sign * t).value() - t * distance + cumulants.errorAt(-sign * t);
      farMost = Math.min(farMost, bound + cumulants.oddErrorAt(-sign * t) - farOdd);
    }
    double most =
        Math.max(
            log10Sum(nearMost + nearOdd, farMost - farOdd),
            log10Sum(nearMost - nearOdd, farMost + farOdd));
    return new Tails(
        Math.min(0, both), Math.abs(most - both) + near.t() * step.error() / 2 / PValues.LN_10);
  }

  private static double start(double score, double step) {
    return Math.max(Math.abs(score) - step / 2, Math.abs(score) / 2);
  }

  /**
   * A tail that falls steeply from step to step is x / sinh x of the smooth one that starts half a
   * step nearer, where x is the tilt times half a step.
   */
  private static double logOfSteps(double x) {
    return x > 0 ? -x - StrictMath.log(-StrictMath.expm1(-2 * x) / (2 * x)) : 0;
  }

  private static double log10Sum(double a, double b) {
    return (Math.max(a, b) + StrictMath.log1p(StrictMath.exp(-Math.abs(a - b)))) / PValues.LN_10;
  }

  /** Solves K′(t) = u by Newton's method, within the bounds that earlier steps found. */
  private Tail tail(double sign, double score, double step, double floor) {
    double u = start(score, step);
    double low = 0;
    double high = Double.POSITIVE_INFINITY;
    double t = StrictMath.log1p(stride * u / variance) / stride;
    double lastMove = Double.POSITIVE_INFINITY;
    for (int steps = 0; ; steps++) {
      Point point = cumulants.at(sign * t);
      double curvature = point.curvature();
      double gap = u - sign * point.slope();
      // Chernoff's bound holds at any t. At the edge of the score's range it is the exact chance.
      double bound = point.value() - t * u;
      if (!(bound >= floor)) {
        return new Tail(bound, cumulants.errorAt(sign * t), t);
      }
      if (steps == MAX_STEPS) {
        return new Tail(bound, cumulants.errorAt(sign * t) == 0 ? 0 : Double.NaN, t);
      }
      if (gap * gap < 1e-7 * curvature && Math.abs(gap) < 1e-4 * u) {
        double w = Math.sqrt(-2 * bound);
        double z = w + StrictMath.log(t * Math.sqrt(curvature) / w) / w;
        double tail =
            z > 0
                ? PValues.logNormalTail(z)
                : StrictMath.log1p(-StrictMath.exp(PValues.logNormalTail(-z)));
        double half = Math.abs(score) - u;
        // The steps' factor follows the tilt, and so shares its errors.
        double growth = 1 + Math.min(1, t * half / 3) * half / u;
        return new Tail(
            Math.min(bound, tail + logOfSteps(t * half)), growth * cumulants.errorAt(sign * t), t);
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
}

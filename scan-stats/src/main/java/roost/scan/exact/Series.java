package roost.scan.exact;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleFunction;

/**
 * A cumulant function and its derivatives. Newton's later steps are short, so most come from the
 * Taylor series at a point that has been summed.
 */
public final class Series {
  /** Within so much of |ta|, what the series leaves out of the curvature is under 1e-5 of it. */
  private static final double NEAR = 0.12;

  @SuppressWarnings("ArrayRecordComponent")
  private record Point(double t, double[] derivatives) {}

  private final DoubleFunction<double[]> sums;
  private final double reach;
  private final List<Point> points = new ArrayList<>();

  /** Takes what {@link Tilts} gives, and the largest |a|. */
  public Series(DoubleFunction<double[]> sums, double reach) {
    this.sums = sums;
    this.reach = reach;
  }

  public double[] at(double t) {
    for (Point point : points) {
      if (Math.abs(t - point.t()) * reach <= NEAR) {
        return expand(point.derivatives(), t - point.t());
      }
    }
    points.addFirst(new Point(t, sums.apply(t)));
    return points.getFirst().derivatives();
  }

  private static double[] expand(double[] known, double distance) {
    double[] found = new double[known.length];
    for (int order = 0; order < known.length; order++) {
      for (int i = known.length - 1; i >= order; i--) {
        found[order] = known[i] + found[order] * distance / (i - order + 1);
      }
    }
    return found;
  }

  /**
   * Firth's fit of the effect alone, with the log odds moving along the adjusted genotype.
   *
   * @param scale what the weights are multiplied by
   * @param start where to begin
   * @param precision in standard errors
   * @return NaN if it is not found
   */
  public double effect(double score, double scale, double start, double precision) {
    double effect = start;
    for (int steps = 0; steps < 30; steps++) {
      double[] k = at(effect);
      double skew = k[3] / k[2];
      double curvature = scale * k[2] + Math.max(0, skew * skew - k[4] / k[2]) / 2;
      double step = (score - scale * k[1] + skew / 2) / curvature;
      // Those who hold V move by about 1 at most. Where they have tiny dosages, that goes far.
      double longest = 1 / Math.min(1, Math.max(Math.abs(skew), Math.sqrt(Math.abs(k[4] / k[2]))));
      effect += Math.max(-longest, Math.min(longest, step));
      if (!(step * step * k[2] > precision * precision)) {
        return effect;
      }
    }
    return Double.NaN;
  }
}

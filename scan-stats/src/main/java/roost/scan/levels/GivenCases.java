package roost.scan.levels;

import java.util.Arrays;
import roost.scan.stats.Exponential;
import roost.scan.stats.Lattice;
import roost.scan.stats.LogSum;
import roost.scan.stats.Saddlepoint;
import roost.scan.stats.Saddlepoint.Point;
import roost.scan.stats.Stride;

/**
 * The cumulant function of the cases' sum of a column, given each level's number of cases. A small
 * level's is exact. In a large one the outcomes count as independent, with the same variance.
 */
final class GivenCases implements Saddlepoint.Cumulants {
  /** A level costs its size times its cases. */
  private static final int LARGEST_EXACT = 32;

  /** Log odds beyond which an outcome is certain. */
  private static final double SURE = 100;

  private final Chances chances;
  private final Levels levels;
  private final double[] logOdds;
  private final double[] adjusted;

  /** By sample: the log odds of its less likely outcome. */
  private final double[] depths;

  private final double stride;

  /** Before the mean is taken away. */
  private final Point origin;

  private final double[] sorted = new double[LARGEST_EXACT];

  // For each number of cases among a level's first samples, while it is summed.
  private final double[] ratios = new double[LARGEST_EXACT + 1];
  private final double[] means = new double[LARGEST_EXACT + 1];
  private final double[] variances = new double[LARGEST_EXACT + 1];

  /** Takes values by sample: the log odds but for any intercepts, g and g̃. */
  GivenCases(Chances chances, double[] logOdds, double[] copies, double[] adjusted) {
    this.chances = chances;
    levels = chances.levels;
    this.logOdds = logOdds;
    this.adjusted = adjusted;
    depths = Arrays.stream(chances.odds).map(odds -> -Math.abs(StrictMath.log(odds))).toArray();
    origin = uncentredAt(0);
    double odd = 0;
    double largest = 0;
    for (int i = 0; i < copies.length; i++) {
      odd += Stride.isOdd(copies[i]) ? chances.weight(i) : 0;
      largest = Math.max(largest, copies[i]);
    }
    stride = Math.min(largest, Stride.longest(odd, origin.curvature()));
  }

  double variance() {
    return origin.curvature();
  }

  /** The cases' sum, less its mean. */
  double scoreOf(boolean[] isCase) {
    double sum = 0;
    for (int i = 0; i < isCase.length; i++) {
      double expected = isExact(levels.levelOf(i)) ? 0 : chances.chance(i);
      sum += adjusted[i] * ((isCase[i] ? 1 : 0) - expected);
    }
    return sum - origin.slope();
  }

  private boolean isExact(int level) {
    return levels.size(level) <= LARGEST_EXACT;
  }

  @Override
  public Point at(double t) {
    Point point = uncentredAt(t);
    return new Point(
        point.value() - origin.value() - t * origin.slope(),
        point.slope() - origin.slope(),
        point.curvature());
  }

  private Point uncentredAt(double t) {
    double value = 0;
    double slope = 0;
    double curvature = 0;
    for (int level = 0; level < levels.count(); level++) {
      Point own = isExact(level) ? exactly(level, t) : independently(level, t);
      value += own.value();
      slope += own.slope();
      curvature += own.curvature();
    }
    return new Point(value, slope, curvature);
  }

  /**
   * Sums over all choices of the cases, a sample at a time. It holds the ratios of the sums for
   * neighbouring numbers of cases, which no tilt makes overflow.
   */
  private Point exactly(int level, double t) {
    int from = levels.start(level);
    int cases = chances.cases[level];
    int size = levels.size(level);
    for (int i = 0; i < size; i++) {
      sorted[i] = logOdds[from + i] + t * adjusted[from + i];
    }
    Arrays.sort(sorted, 0, size);
    // Far above the least likely of the likeliest cases, a sample surely is one.
    double edge = sorted[size - cases];
    double value = cases * edge;
    Arrays.fill(ratios, 1, cases + 1, 0);
    ratios[0] = Double.POSITIVE_INFINITY;
    for (int i = from; i < levels.end(level); i++) {
      double above = logOdds[i] + t * adjusted[i] - edge;
      double odds = Exponential.of(Math.min(above, SURE));
      value += Math.max(0, above - SURE);
      for (int count = Math.min(cases, i - from + 1); count > 0; count--) {
        double chosen = odds / (ratios[count] + odds);
        double gap = means[count - 1] + adjusted[i] - means[count];
        variances[count] =
            chosen * variances[count - 1] + (1 - chosen) * (variances[count] + chosen * gap * gap);
        means[count] += chosen * gap;
        ratios[count] = (ratios[count] + odds) / (1 + odds / ratios[count - 1]);
      }
    }
    for (int count = 1; count <= cases; count++) {
      value += StrictMath.log(ratios[count]);
    }
    return new Point(value, means[cases], variances[cases]);
  }

  private Point independently(int level, double t) {
    double root = Math.sqrt(chances.factors[level]);
    LogSum logs = new LogSum();
    double value = 0;
    double slope = 0;
    double curvature = 0;
    for (int i = levels.start(level); i < levels.end(level); i++) {
      // Each term is seen from its likelier outcome, so that tiny chances keep their digits.
      boolean isLikelyCase = chances.odds[i] > 1;
      double a = (isLikelyCase ? -root : root) * adjusted[i];
      double before = isLikelyCase ? 1 / chances.odds[i] : chances.odds[i];
      double chance = before / (1 + before);
      double tilted = depths[i] + t * a;
      double odds = Exponential.of(Math.min(tilted, SURE));
      double ifNot = 1 / (1 + odds);
      logs.addLogOf((1 + odds) * (1 - chance));
      value += Math.max(0, tilted - SURE) - t * a * chance;
      slope += a * (odds * ifNot - chance);
      curvature += a * a * odds * ifNot * ifNot;
    }
    return new Point(value + logs.value(), slope, curvature);
  }

  @Override
  public double errorAt(double t) {
    return 0;
  }

  @Override
  public double stride() {
    return stride;
  }

  /** Dosages keep the whole step, which can only raise P. */
  @Override
  public Lattice.Step stepAt(double t) {
    return new Lattice.Step(stride, 0);
  }
}

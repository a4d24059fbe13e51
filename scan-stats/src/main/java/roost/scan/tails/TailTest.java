package roost.scan.tails;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scan.stats.LinearRow;
import roost.scan.stats.PValues;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.support.DoubleStore;

/**
 * Raises a linear row's P where Student's is too small, in the cheapest way that the row's own
 * figures allow: from a bound that needs no genotypes, from its carriers in each stratum, or from
 * all of its samples. The {@link GatheredTest} may raise it further. Errors are in the natural
 * logarithm of P. Not thread-safe.
 */
public final class TailTest {
  /** Student's P stands while the drawn one is at most 1.4 times it. */
  private static final double KEPT = 0.34;

  /** What the counts by stratum may do to P at worst. */
  private static final double COUNTED = 0.35;

  /** Each also allows this share of the logarithm itself. */
  private static final double KEPT_SHARE = 0.01;

  private static final double COUNTED_SHARE = 0.02;

  private final DoubleStore.Buffer buffer = new DoubleStore.Buffer();
  private final CopyCounts counts = new CopyCounts();
  private final Weights weights = new Weights();
  private final GatheredTest gathered = new GatheredTest();
  private @Nullable Shape shape;
  private @Nullable Strata strata;
  private boolean sharesSamples;

  /** Goes to a block of variants. It may keep so many bytes of what their phenotypes share. */
  public void startBlock(long bytes) {
    gathered.startBlock(bytes);
  }

  /** Goes to a phenotype. Without a shape, Student's P stands. */
  public void take(@Nullable Shape shape) {
    this.shape = shape;
    strata = null;
    sharesSamples = false;
    gathered.forget();
  }

  /** The same for rows that all have the same samples, as a set's columns do. */
  public void takeForOneSet(@Nullable Shape shape) {
    take(shape);
    sharesSamples = true;
  }

  /** Whether a row with this T could change. */
  public boolean concerns(double statistic) {
    return shape != null && !Reporting.isNormal(statistic);
  }

  /** Takes a result with Student's P. */
  public void correct(LinearRow row, Result result) {
    if (shape != null && concerns(result.statistic())) {
      double student = result.log10P() * PValues.LN_10;
      double byStrata = shape.isNormal() ? student : logP(shape, row, student);
      double drawn =
          Math.max(
              byStrata,
              gathered.logP(shape, row, student, byStrata, () -> varianceRatio(() -> row)));
      if (drawn - student > allowed(student)) {
        result.raiseP(drawn / PValues.LN_10);
      }
    }
  }

  static double allowed(double student) {
    return KEPT - KEPT_SHARE * student;
  }

  /** The score's variance, as a multiple of what least squares takes it to be. */
  public double varianceRatio(Supplier<LinearRow> row) {
    if (shape == null || shape.pools.count() == 1) {
      return 1;
    }
    count(shape, row.get());
    return weights.size() == 0
        ? 1
        : weights.meanOf(shape.pools.variances) / counts.meanOf(shape.pools.variances);
  }

  private double logP(Shape shape, LinearRow row, double student) {
    LinearRow.Sums sums = row.sums();
    double tilt = Math.abs(sums.score()) / (sums.squares() * sums.variance());
    double anyShape = shape.excessAt(tilt * sums.mostCopies());
    double anyRatio = shape.mostVariance / shape.variance;
    if (holds(student, anyShape * anyRatio + mismatch(sums, shape.variance))) {
      return student;
    }

    count(shape, row);
    double expected = counts.meanOf(shape.pools.variances);
    double variance = weights.meanOf(shape.pools.variances);
    // The share of the genotype that covariates explain and strata don't may be anywhere.
    double misplaced = Math.abs(weights.squares() / sums.squares() - 1);
    double ofVariance = mismatch(sums, expected) + misplaced * (1 - shape.leastVariance / variance);
    double ofShape = misplaced * Math.min(1, anyShape - 1);
    double ownShape = shape.excessAt(tilt * weights.largest());
    if (holds(student, ownShape * variance / expected + ofVariance + ofShape)) {
      return student;
    }

    double score = sums.score() * Math.sqrt(weights.squares() / sums.squares());
    double drawn = DrawnScore.logTails(weights, shape.pools, score, student);
    double size = -Math.max(drawn, student);
    return mayBeCounted(size, ofVariance + ofShape) ? drawn : fromSamples(shape, row, student);
  }

  /** Whether counts will do that may be wrong by this share of a logarithm of this size. */
  static boolean mayBeCounted(double size, double error) {
    return size * error <= COUNTED + COUNTED_SHARE * size;
  }

  /** Whether Student's P stands, if the cumulants are at most this many times a normal score's. */
  private static boolean holds(double student, double excess) {
    return -student * (excess - 1) <= allowed(student);
  }

  /** A row's samples may be unlike their pools, as when one batch has all the wild values. */
  static double mismatch(LinearRow.Sums sums, double expected) {
    return Math.abs(sums.variance() - expected) / Math.min(sums.variance(), expected);
  }

  private void count(Shape shape, LinearRow row) {
    if (strata == null || !sharesSamples) {
      var _ = strataOf(shape);
      counts.setCalled(row.sums().samples(), row::calledSlots);
    }
    counts.clearCarriers();
    row.addCarriers(counts);
    weights.clear();
    counts.centre(weights);
  }

  private Strata strataOf(Shape shape) {
    if (strata == null) {
      strata = shape.strata(buffer);
      counts.take(strata, shape.pools.sizes);
    }
    return strata;
  }

  /** With g̃ itself, and with pools of the row's own residuals. */
  private double fromSamples(Shape shape, LinearRow row, double student) {
    LinearRow.Samples samples = row.samples();
    Strata all = strataOf(shape);
    if (all.count() == 1 && Normality.holds(samples.residuals())) {
      return student;
    }
    return DrawnScore.logTails(row.sums(), samples, all::of, all.count(), student);
  }
}

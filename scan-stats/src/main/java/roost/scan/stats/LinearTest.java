package roost.scan.stats;

import java.util.Arrays;
import roost.scan.stats.Result.Outcome;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.FloatError;
import roost.scan.sums.Layout;

/**
 * Least squares on a variant's called samples: from their sums where the worst that rounding can
 * have done to those doesn't show, first with floats and then with doubles, and otherwise from the
 * table's own values. Not thread-safe.
 */
public final class LinearTest {
  /** The relative error that a sum of squares may have at worst. */
  private static final double TOLERANCE = 1e-6;

  /** The error that T may have at worst, relative to itself or to 1. */
  private static final double T_TOLERANCE = 5e-6;

  /** The same for T, BETA and SE, with all that floats may add. */
  private static final double FLOAT_TOLERANCE = 8e-6;

  /** A fit is perfect if it leaves less than this share of the phenotype's spread, squared. */
  private static final double PERFECT = 1e-22;

  /** The same for its values, which were rounded when they were read. */
  private static final double ROUNDED = 1e-30;

  private final RawCovariates covariates;
  private final Runnable progress;
  private final Adjusted adjusted;
  private final FloatError noFloats;
  private final double[] coefficients;
  private final CarrierLister lister = new CarrierLister();

  /** What the equations were last made from. */
  private final double[] factored;

  private double factoredNoise = Double.NaN;

  /** The last row's Σg̃², and whether it came from its sums. */
  private double squares;

  private boolean summed;

  /** Takes what to call between passes over the samples. */
  public LinearTest(RawCovariates covariates, Runnable progress) {
    this.covariates = covariates;
    this.progress = progress;
    adjusted = new Adjusted(covariates.design);
    noFloats = new FloatError(covariates.design.layout());
    factored = Layout.allocate(covariates.design.layout().sampleSums());
    coefficients = adjusted.equations.newVector();
  }

  /**
   * Tests one row.
   *
   * @param floats describes the subject's sums over its samples
   * @param sumInDoubles makes those again
   */
  public Outcome test(Subject subject, FloatError floats, Runnable sumInDoubles, Result result) {
    if (subject.count() < 3) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    if (subject.isPlainlyMonomorphic()) {
      return Outcome.MONOMORPHIC;
    }
    if (fromSums(subject, floats, result)) {
      return Outcome.TESTED;
    }
    sumInDoubles.run();
    if (fromSums(subject, noFloats, result)) {
      return Outcome.TESTED;
    }
    Called called = new Called(subject, covariates.lists, lister);
    return covariates.onSlots(
        called.slots, progress, raw -> fromSamples(subject.trait(), called, raw.basis(), result));
  }

  /** The row that was tested last. It is valid until the next. */
  public LinearRow row(Subject subject, Result result) {
    double beta = result.beta / subject.trait().unit();
    double error = result.standardError / subject.trait().unit();
    int freedom = subject.count() - result.rank;
    double variance = squares * (error * error * (freedom - 1) + beta * beta) / freedom;
    return new VariantRow(
        new LinearRow.Sums(beta * squares, squares, variance, subject.count(), result.rank, 2),
        subject,
        summed ? adjusted : null,
        covariates,
        progress);
  }

  /** Returns whether it set the result. */
  private boolean fromSums(Subject subject, FloatError floats, Result result) {
    Equations equations = adjusted.equations;
    factor(subject.samples(), floats);
    adjusted.set(subject);
    int freedom = subject.count() - equations.rank() - 1;
    double altSquares =
        adjusted.secondMoment
            + (subject.calls().countsRef() ? 4 * (subject.count() - subject.copies()) : 0);
    if (freedom < 1
        || !equations.isSound()
        || !(adjusted.variance > 2 * Called.MONOMORPHIC * altSquares)) {
      return false;
    }
    double beta = adjusted.score / adjusted.variance;
    double left =
        subject.samples()[Layout.OUTCOME] - adjusted.explainedSquares - beta * adjusted.score;
    // The residuals' squares add up to the slots.
    double ofY = equations.roundingOf(adjusted.residual, covariates.design.slots());
    double ofG = equations.roundingOf(adjusted.genotype, adjusted.secondMoment);
    double ofLeft = ofY + Math.abs(beta) * ofG;
    double scale =
        Math.max(Math.sqrt(left / freedom * adjusted.variance), Math.abs(adjusted.score));
    double ofDoubles = ofG * ofY / scale + ofG * ofG / adjusted.variance + ofLeft * ofLeft / left;
    if (!(ofG * ofG <= TOLERANCE * adjusted.variance
        && ofLeft * ofLeft <= TOLERANCE * left
        && ofG * ofY <= T_TOLERANCE * scale
        && ofDoubles + ofFloats(subject, floats, Math.abs(beta), left, scale) <= FLOAT_TOLERANCE
        && covariates.spannedBy(equations, subject, progress))) {
      return false;
    }
    squares = adjusted.variance;
    summed = true;
    result.rank = equations.rank();
    double unit = subject.trait().unit();
    result.setStudents(unit * beta, unit * Math.sqrt(left / freedom / adjusted.variance), freedom);
    return true;
  }

  /** Where no call is missing, one phenotype's rows mostly have the same sums. */
  private void factor(double[] sums, FloatError floats) {
    if (floats.ofOneProduct() != factoredNoise || !Arrays.equals(sums, factored)) {
      adjusted.equations.factorUnweighted(sums, floats);
      System.arraycopy(sums, 0, factored, 0, factored.length);
      factoredNoise = floats.ofOneProduct();
    }
  }

  /** The errors in U, V and what the fit leaves, each as a share of its size, added up. */
  private double ofFloats(
      Subject subject, FloatError floats, double beta, double left, double scale) {
    if (floats.isNone()) {
      return 0;
    }
    Equations equations = adjusted.equations;
    double share = equations.shareOf(floats, subject.samples());
    equations.solve(adjusted.genotype, coefficients);
    FloatError.Reach g = floats.reach(coefficients);
    equations.solve(adjusted.residual, coefficients);
    FloatError.Reach y = floats.reach(coefficients);
    double inScore = floats.ofProducts(g, y, share) + floats.ofResiduals(g, share);
    double inVariance = floats.ofProducts(g, g, share);
    double inLeft =
        floats.ofOutcome()
            + floats.ofProducts(y, y, share)
            + 2 * floats.ofResiduals(y, share)
            + beta * (2 * inScore + beta * inVariance);
    return inScore / scale + inVariance / adjusted.variance + inLeft / (2 * left);
  }

  private Outcome fromSamples(Trait trait, Called called, Basis basis, Result result) {
    result.rank = basis.rank();
    int freedom = called.slots.length - result.rank - 1;
    if (freedom < 1) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    double[] g = called.copies;
    double variance = basis.residuals(g);
    if (called.isMonomorphic(variance)) {
      return Outcome.MONOMORPHIC;
    }
    double[] y = Arrays.stream(called.slots).mapToDouble(trait.values()).toArray();
    double least = ROUNDED * Vectors.dot(y, y) + PERFECT * basis.shift(y);
    basis.residuals(y);
    double beta = Vectors.dot(g, y) / variance;
    Vectors.addScaled(y, -beta, g);
    // What rounding did to beta is left in the residuals of a perfect fit.
    Vectors.addScaled(y, -Vectors.dot(g, y) / variance, g);
    double left = Vectors.dot(y, y);
    if (!(left > least)) {
      return Outcome.PERFECT_FIT;
    }
    squares = variance;
    summed = false;
    double error = Math.sqrt(left / freedom / variance);
    result.setStudents(called.sign * beta, error, freedom);
    return Outcome.TESTED;
  }
}

package roost.scan.stats;

import java.util.Arrays;
import roost.scan.stats.Result.Outcome;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Layout;

/**
 * Least squares on a variant's called samples: from their sums where the worst that rounding can
 * have done to those doesn't show, and otherwise from the table's own values. Not thread-safe.
 */
public final class LinearTest {
  /** The relative error that a sum of squares may have at worst. */
  private static final double TOLERANCE = 1e-6;

  /** The error that T may have at worst, relative to itself or to 1. */
  private static final double T_TOLERANCE = 5e-6;

  /** A fit is perfect if it leaves less than this share of the phenotype's spread, squared. */
  private static final double PERFECT = 1e-22;

  /** The same for its values, which were rounded when they were read. */
  private static final double ROUNDED = 1e-30;

  private final RawCovariates covariates;
  private final Runnable progress;
  private final Adjusted adjusted;
  private final CarrierLister lister = new CarrierLister();

  /** Takes what to call between passes over the samples. */
  public LinearTest(RawCovariates covariates, Runnable progress) {
    this.covariates = covariates;
    this.progress = progress;
    adjusted = new Adjusted(covariates.design);
  }

  public Outcome test(Subject subject, Result result) {
    if (subject.count() < 3) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    if (subject.isPlainlyMonomorphic()) {
      return Outcome.MONOMORPHIC;
    }
    if (fromSums(subject, result)) {
      return Outcome.TESTED;
    }
    Called called = new Called(subject, covariates.lists, lister);
    return covariates.onSlots(
        called.slots, progress, raw -> fromSamples(subject.trait(), called, raw.basis(), result));
  }

  /** Returns whether it set the result. */
  private boolean fromSums(Subject subject, Result result) {
    Equations equations = adjusted.equations;
    equations.factorUnweighted(subject.samples());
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
    double scoreError = Math.sqrt(left / freedom * adjusted.variance);
    if (!(ofG * ofG <= TOLERANCE * adjusted.variance
        && ofLeft * ofLeft <= TOLERANCE * left
        && ofG * ofY <= T_TOLERANCE * Math.max(scoreError, Math.abs(adjusted.score))
        && covariates.spannedBy(equations, subject, progress))) {
      return false;
    }
    result.rank = equations.rank();
    set(result, beta, Math.sqrt(left / freedom / adjusted.variance), freedom);
    return true;
  }

  private static Outcome fromSamples(Trait trait, Called called, Basis basis, Result result) {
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
    double error = Math.sqrt(left / freedom / variance);
    set(result, called.sign * beta / trait.unit(), error / trait.unit(), freedom);
    return Outcome.TESTED;
  }

  private static void set(Result result, double beta, double error, int freedom) {
    result.beta = beta;
    result.standardError = error;
    result.statistic = beta / error;
    result.log10P = PValues.log10StudentT(result.statistic, freedom);
  }
}

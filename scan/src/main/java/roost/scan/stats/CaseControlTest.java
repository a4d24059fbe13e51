package roost.scan.stats;

import roost.scan.stats.Result.Outcome;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Layout;

/**
 * The score test on a variant's called samples, with a saddlepoint or exact P in the tails, and
 * Firth's effect. Not thread-safe.
 */
public final class CaseControlTest {
  private final RawCovariates covariates;
  private final Runnable progress;
  private final CarrierLister lister = new CarrierLister();

  /** Takes what to call between passes over the samples. */
  public CaseControlTest(RawCovariates covariates, Runnable progress) {
    this.covariates = covariates;
    this.progress = progress;
  }

  /** Tests a subject whose residuals are from the fit on all of the phenotype's samples. */
  public Outcome test(Subject subject, Result result) {
    double cases = subject.samples()[Layout.OUTCOME];
    if (cases == 0 || cases == subject.count()) {
      return Outcome.NO_CASE_OR_CONTROL;
    }
    if (subject.isPlainlyMonomorphic()) {
      return Outcome.MONOMORPHIC;
    }
    Called called = new Called(subject, covariates.lists, lister);
    return new FullTest(subject, called, result).run(covariates, progress);
  }
}

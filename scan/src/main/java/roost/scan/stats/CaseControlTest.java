package roost.scan.stats;

import roost.scan.stats.Result.Outcome;
import roost.scan.sums.CarrierLister;

/**
 * The score test on a variant's called samples, with a saddlepoint or exact P and Firth's effect in
 * the tails. Not thread-safe.
 */
public final class CaseControlTest {
  private final RawCovariates covariates;
  private final double maxLog10P;
  private final Runnable progress;
  private final CarrierLister lister = new CarrierLister();

  /**
   * @param maxLog10P above it a row is not written, and gets no effect
   * @param progress to call between passes over the samples
   */
  public CaseControlTest(RawCovariates covariates, double maxLog10P, Runnable progress) {
    this.maxLog10P = maxLog10P;
    this.covariates = covariates;
    this.progress = progress;
  }

  /** Tests a subject whose residuals are from the fit on all of the phenotype's samples. */
  public Outcome test(Subject subject, Result result) {
    Called called = new Called(subject, covariates.lists, lister);
    boolean[] cases = new boolean[called.slots.length];
    int count = 0;
    for (int i = 0; i < cases.length; i++) {
      cases[i] = subject.residual(called.slots[i]) > 0;
      count += cases[i] ? 1 : 0;
    }
    result.cases = count;
    result.caseCopies = called.altCopies(cases, subject.calls().countsRef());
    if (count == 0 || count == cases.length) {
      return Outcome.NO_CASE_OR_CONTROL;
    }
    if (subject.isPlainlyMonomorphic()) {
      return Outcome.MONOMORPHIC;
    }
    return new FullTest(subject, called, cases, maxLog10P, result).run(covariates, progress);
  }
}

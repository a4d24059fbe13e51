package roost.scan.stats;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;
import static roost.scan.stats.Score.FEW_SAMPLES;

import roost.scan.stats.Result.Outcome;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;

/**
 * The score test on a variant's called samples, with a saddlepoint or exact P and Firth's effect in
 * the tails. Each row takes the cheapest way that is accurate enough for it: from its sums alone,
 * from its carriers, or from all of its samples. See journal/case-control.md. Not thread-safe.
 */
public final class CaseControlTest {
  /** From here on P is not the normal one. */
  static final double TAIL = 2;

  /** A model with less weight than this predicts every sample for certain. */
  private static final double SEPARATED = 1e-3;

  /** Below this log10 P, with a margin for its printing, the effect must be close to Firth's. */
  private static final double SIGNIFICANT = -1.999;

  private final Design design;
  private final CarrierLister lister = new CarrierLister();
  private final Score score;
  private final FarSamples far;
  private final Refits refits;
  private final Saddlepoint saddlepoint;
  private final OffsetFirth firth;

  public CaseControlTest(Design design, SampleLists lists, long cacheBytes) {
    this.design = design;
    score = new Score(design, lister);
    far = new FarSamples(design, lists, lister, score.adjusted);
    refits = new Refits(design, lists, lister, cacheBytes);
    saddlepoint = new Saddlepoint(score.terms);
    firth = new OffsetFirth(score.terms);
  }

  /**
   * Tests a subject whose residuals are from the fit on all of the phenotype's samples.
   *
   * @param phenotype tells it from the others, for the cache of fits
   * @param usable how many samples those are
   */
  public Outcome test(int phenotype, int usable, Subject subject, Result result) {
    double samples = subject.samples()[Layout.COUNT];
    double cases = subject.samples()[Layout.OUTCOME];
    if (cases == 0 || cases == samples) {
      return Outcome.NO_CASE_OR_CONTROL;
    }
    boolean near = score.set(subject);
    result.rank = score.adjusted.equations.rank();
    if (samples - result.rank < 2) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    if (subject.carriers()[Layout.COPIES] == 0) {
      return Outcome.MONOMORPHIC;
    }
    if (untestable() != Outcome.TESTED) {
      return untestable();
    }
    near = near && far.allowOneStep(subject);
    if (near && approximate(subject, result)) {
      return Outcome.TESTED;
    }
    boolean lacksLists = samples + subject.calls().missing().size() < usable;
    if (!near && lacksLists) {
      Subject nearer = refits.onLists(phenotype, subject);
      if (score.set(nearer)
          && untestable() == Outcome.TESTED
          && far.allowOneStep(nearer)
          && approximate(nearer, result)) {
        return Outcome.TESTED;
      }
    }
    return testInFull(subject, result);
  }

  /**
   * Why the score has no test, or TESTED. A poor model can have little weight too, but has a step.
   */
  private Outcome untestable() {
    if (score.adjusted.equations.weight() + score.adjusted.explainedSquares < SEPARATED) {
      return Outcome.PERFECT_FIT;
    }
    return score.adjusted.isMonomorphic() ? Outcome.MONOMORPHIC : Outcome.TESTED;
  }

  /** Returns whether it set the result, which takes no pass over all samples. */
  private boolean approximate(Subject subject, Result result) {
    if (score.correctFromSums()) {
      if (isCentral()) {
        setCentral(result);
        return true;
      }
      if (score.poolByCopies()) {
        result.log10P = log10P(score.value());
        return setEffect(result);
      }
    }
    if (!score.correctFromCarriers(subject)) {
      return false;
    }
    if (isCentral()) {
      setCentral(result);
      return true;
    }
    double samples = subject.samples()[Layout.COUNT];
    double otherCopies = 2 * samples - subject.carriers()[Layout.COPIES] / UNITS_PER_COPY;
    boolean restIsNormal =
        score.terms.normalVariance <= 0.1 * score.variance() || score.carrierWeight() >= 50;
    if (samples <= FEW_SAMPLES || otherCopies <= FEW_SAMPLES || !restIsNormal) {
      return false;
    }
    result.log10P = log10PFromCarriers();
    return setEffect(result);
  }

  /** Whether P is normal, and U / V is within a standard error of Firth's effect. */
  private boolean isCentral() {
    double limit = score.carrierWeight() >= 2 ? TAIL : score.isFractional() ? 0.4 : 1.2;
    return Math.abs(score.z()) < limit;
  }

  private void setCentral(Result result) {
    result.statistic = score.z();
    result.log10P = PValues.log10Normal(result.statistic);
    result.beta = score.value() / score.variance();
    result.standardError = 1 / Math.sqrt(score.variance());
  }

  private double log10PFromCarriers() {
    return Math.abs(score.z()) >= TAIL && score.few.canEnumerate()
        ? score.few.log10P()
        : log10P(score.few.corrected(score.value()));
  }

  private double log10P(double from) {
    return Math.abs(score.z()) < TAIL
        ? PValues.log10Normal(score.z())
        : saddlepoint.log10P(from, score.variance());
  }

  /** Returns whether the covariates would move too little in Firth's fit to matter. */
  private boolean setEffect(Result result) {
    if (!firth.fit(score.value(), score.variance())) {
      return false;
    }
    result.statistic = score.z();
    result.beta = firth.beta();
    result.standardError = 1 / Math.sqrt(firth.variance());
    double weight = score.adjusted.equations.weight();
    double drift = Math.abs(score.value() / score.variance() - result.beta) * score.confounding();
    double reweighted = Math.abs(firth.variance() / score.variance() - 1) * score.confounding();
    // Where nearly all carriers are cases they have little weight left, but explain the more.
    double largerVariance = Math.max(firth.variance(), 3 * score.variance());
    if (drift <= result.standardError / 6
        && reweighted <= 0.06
        && result.beta * result.beta * largerVariance <= 0.3 * weight
        && score.adjusted.equations.rank() <= 0.25 * weight
        && !(score.hasWeightlessCarrier() && firth.variance() < 10)) {
      return true;
    }
    // Elsewhere the score's error may be given, and the effect need only be within it.
    result.standardError = 1 / Math.sqrt(score.variance());
    return result.log10P > SIGNIFICANT
        && drift + score.adjusted.equations.rank() / weight <= result.standardError / 3;
  }

  private Outcome testInFull(Subject subject, Result result) {
    int[] called = refits.called(subject);
    Subject fitted = refits.onCalled(subject, called);
    score.set(fitted);
    result.rank = score.adjusted.equations.rank();
    if (untestable() != Outcome.TESTED) {
      return untestable();
    }
    setCentral(result);
    if (isCentral() && called.length > FEW_SAMPLES) {
      return Outcome.TESTED;
    }
    double[] copies = copiesOf(called, lister.of(subject.calls().carriers()));
    score.listAll(fitted, called, copies);
    result.log10P = log10PFromCarriers();
    if (called.length <= FEW_SAMPLES || !setEffect(result)) {
      new FullFirth(design, called, copies).fit(fitted.panel().residuals(), result);
    }
    return Outcome.TESTED;
  }

  private static double[] copiesOf(int[] called, Listed carriers) {
    double[] copies = new double[called.length];
    int[] slots = carriers.slots();
    for (int i = 0, carrier = carriers.from(); i < called.length; i++) {
      while (carrier < carriers.to() && slots[carrier] < called[i]) {
        carrier++;
      }
      if (carrier < carriers.to() && slots[carrier] == called[i]) {
        copies[i] = (double) carriers.units()[carrier] / UNITS_PER_COPY;
      }
    }
    return copies;
  }
}

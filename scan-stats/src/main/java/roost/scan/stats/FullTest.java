package roost.scan.stats;

import java.util.BitSet;
import java.util.function.Predicate;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.SummedRegression.DigitsLost;

/** One case/control row, from fits on all of its called samples. It approximates nothing. */
final class FullTest {
  /** A model whose residuals add up to less than this predicts every sample for certain. */
  private static final double SEPARATED = 1e-3;

  /** Where less of Σwg² is left, the rounding that sound equations allow could show in V. */
  private static final double LEAST_SUMMED_SHARE = 1e-3;

  /** Where less is left, it is rounding in any regression. */
  private static final double LEAST_SHARE = 1e-22;

  private final FittedDisease disease;
  private final Called called;
  private final double maxLog10P;
  private final Result result;
  private final LogisticModel model;
  private boolean settled;
  private double variance;

  /** Σwg². */
  private double squares;

  FullTest(FittedDisease disease, Called called, double maxLog10P, Result result) {
    this.maxLog10P = maxLog10P;
    this.disease = disease;
    this.called = called;
    this.result = result;
    model = new LogisticModel(called.slots, disease::isCase, disease.offsets());
  }

  Outcome run(BitSet lists, RawCovariates covariates, Runnable progress) {
    Predicate<Equations> spans = found -> covariates.spannedBy(found, disease, lists, progress);
    try {
      return run(new SummedRegression(covariates.design, called.slots, spans, progress));
    } catch (DigitsLost _) {
      return covariates.onSlots(called.slots, progress, this::run);
    }
  }

  private Outcome run(SummedRegression regression) {
    double[] adjusted = fitNull(regression);
    // No weight is over a quarter.
    if (called.slots.length - regression.rank() < 2
        || called.isMonomorphic(4 * variance)
        || variance < LEAST_SUMMED_SHARE * squares) {
      throw new DigitsLost();
    }
    return test(adjusted, regression);
  }

  private Outcome run(RawRegression regression) {
    if (called.slots.length - regression.rank() < 2) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    if (called.isMonomorphic(regression.basis().residuals(called.copies.clone()))) {
      return Outcome.MONOMORPHIC;
    }
    return test(fitNull(regression), regression);
  }

  /** Returns the genotype less its weighted regression on the covariates. */
  private double[] fitNull(Regression regression) {
    model.startFrom(disease::logOdds);
    settled = LogisticFit.fit(model, regression);
    double[] adjusted = called.copies.clone();
    double[] weighted = new double[adjusted.length];
    double[] fitted = new double[adjusted.length];
    squares = Vectors.dot(model.weights, adjusted, adjusted);
    variance = squares;
    // The regression has the weights of a step ago, which shows where it explains much of g.
    for (double before = Double.POSITIVE_INFINITY; variance < before / 2; ) {
      before = variance;
      Vectors.multiply(model.weights, adjusted, weighted);
      regression.fit(weighted, fitted);
      Vectors.addScaled(adjusted, -1, fitted);
      variance = Vectors.dot(model.weights, adjusted, adjusted);
    }
    return adjusted;
  }

  private Outcome test(double[] adjusted, Regression regression) {
    double missed = 0;
    for (double residual : model.residuals) {
      missed += Math.abs(residual);
    }
    if (missed < SEPARATED) {
      return Outcome.PERFECT_FIT;
    }
    // They can't vary. Left in, they would make the tails depend on where the fit stopped.
    model.certain.stream().forEach(sample -> adjusted[sample] = 0);
    double score = Vectors.dot(adjusted, model.residuals);
    double z = variance > LEAST_SHARE * squares ? score / Math.sqrt(variance) : 0;
    result.rank = regression.rank();
    result.statistic = called.sign * z;
    if (Reporting.isNormal(z)) {
      Reporting.setNormal(Math.max(variance, LEAST_SHARE * squares), result);
      return Outcome.TESTED;
    }
    result.log10P =
        FewCarriers.log10P(called.copies, model, variance)
            .orElseGet(
                () ->
                    new Saddlepoint(
                            new ExactCumulants(called.copies, adjusted, model.logOdds), variance)
                        .tails(score)
                        .log10P());
    if (Reporting.needsEffect(result.log10P, maxLog10P)) {
      setEffect(regression);
      Reporting.widenError(score, result);
    }
    return Outcome.TESTED;
  }

  private void setEffect(Regression regression) {
    if (!settled) {
      model.startLevel();
    }
    new Firth(model, regression, called.copies).fit(result);
    result.beta *= called.sign;
  }
}

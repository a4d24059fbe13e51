package roost.scan.genes;

import org.jspecify.annotations.Nullable;
import roost.scan.stats.Result.Outcome;

/**
 * One gene and one phenotype.
 *
 * @param values those of the model, by slot
 */
@SuppressWarnings("ArrayRecordComponent")
record Subject(Gene gene, NullFit model, float[] values, SetFit fit) {
  Model withoutGene() {
    return new Model(model, values);
  }

  /** Null if a column that varies can be tested. */
  @Nullable Outcome whyUntestable() {
    if (!model.linear && (fit.cases == 0 || fit.cases == fit.samples)) {
      return Outcome.NO_CASE_OR_CONTROL;
    }
    if (freedom() < 2) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    return model.isPerfect(fit) ? Outcome.PERFECT_FIT : null;
  }

  /** Of the null model. */
  int freedom() {
    return fit.samples - fit.equations.rank();
  }

  /** Of a linear null model's residuals. */
  double variance() {
    return fit.squares / freedom();
  }
}

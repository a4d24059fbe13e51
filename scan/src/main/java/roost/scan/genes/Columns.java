package roost.scan.genes;

import org.jspecify.annotations.Nullable;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;

/** One subject's columns under a null model. They are named by their places in the gene. */
interface Columns {
  /**
   * A column with its P, and if it was asked for its effect.
   *
   * @param variance that of the score
   * @param kept for a linear phenotype, the share of Σg² that the covariates leave. Otherwise 0
   */
  record Tested(Outcome outcome, Result result, double score, double variance, double kept) {}

  /** Null if a column that varies can be tested. */
  @Nullable Outcome whyUntestable();

  boolean varies(int place);

  Tested test(int place, boolean withEffect);

  /** Null if normal scores will do. */
  @Nullable Draws drawsOf(Gene.Row row);
}

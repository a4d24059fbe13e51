package roost.scan.rows;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.DoubleConsumer;
import java.util.function.IntToDoubleFunction;
import roost.scan.stats.PValues;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;

/**
 * A tested row, whose P may be too small for something that the files show and the covariates lack:
 * {@link SpreadOnX} and {@link TinyBatches}. Its BETA and its T or Z stay.
 */
final class GuardedRow {
  /** In standard errors. Chance must not change the rows of a sound phenotype. */
  static final double CLEAR = 4.5;

  /** The natural logarithm of P may be too small by so much, as for any skewed row. */
  static final double KEPT = 0.34;

  /** Tests the row again with more covariates, by slot. The groups may differ in their spread. */
  @FunctionalInterface
  interface Refit {
    Outcome test(List<float[]> covariates, List<BitSet> groups, Result into);
  }

  private final Study study;
  private final Trait trait;
  private final Variant variant;
  private final Result result;
  private final IntToDoubleFunction residuals;
  private final Refit refit;
  private final long[] usable;

  /** Takes the residuals of the phenotype's model on all of its samples. */
  GuardedRow(
      Study study,
      Trait trait,
      Variant variant,
      Result result,
      IntToDoubleFunction residuals,
      Refit refit) {
    this.study = study;
    this.trait = trait;
    this.variant = variant;
    this.result = result;
    this.residuals = residuals;
    this.refit = refit;
    usable = study.usableSlots(trait);
  }

  static boolean mayChange(Study study, Variant variant, Result result) {
    return !Reporting.isNormal(result.statistic())
        && (study.tinyBatches() != null || SpreadOnX.concerns(study, variant));
  }

  /** Hands on a log₁₀ P that is to replace the row's. */
  void guard(DoubleConsumer raise) {
    DoubleConsumer ifLarger =
        log10P -> {
          if ((log10P - result.log10P()) * PValues.LN_10 > KEPT) {
            raise.accept(log10P);
          }
        };
    if (SpreadOnX.concerns(study, variant)) {
      SpreadOnX.log10P(this).ifPresent(ifLarger);
    }
    TinyBatches tiny = study.tinyBatches();
    if (tiny != null) {
      tiny.log10P(this).ifPresent(ifLarger);
    }
  }

  Variant variant() {
    return variant;
  }

  double statistic() {
    return result.statistic();
  }

  double log10P() {
    return result.log10P();
  }

  /** The samples that have the phenotype. */
  int usable() {
    return trait.usable();
  }

  boolean isUsable(int slot) {
    return (usable[slot >>> 6] >>> slot & 1) != 0;
  }

  /** Those of them that have a call, in a new set. */
  BitSet used() {
    BitSet used = variant.calls().calledSlots(study.lists());
    used.and(BitSet.valueOf(usable));
    return used;
  }

  double residual(int slot) {
    return residuals.applyAsDouble(slot);
  }

  int slots() {
    return study.design().slots();
  }

  /** It is 0 if the covariates leave nothing of the genotype, and empty if they leave no test. */
  OptionalDouble log10PBeside(List<float[]> covariates, List<BitSet> groups) {
    Result own = new Result();
    return switch (refit.test(covariates, groups, own)) {
      case TESTED -> OptionalDouble.of(own.log10P());
      case MONOMORPHIC -> OptionalDouble.of(0);
      default -> OptionalDouble.empty();
    };
  }
}

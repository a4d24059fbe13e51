package roost.scan.rows;

import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.DiseaseFit;
import roost.scan.levels.ConditionalFit;
import roost.scan.levels.LevelFit;
import roost.scan.levels.Levels;
import roost.scan.levels.SmallLevels;
import roost.scan.stats.Exponential;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;
import roost.scan.sums.Calls;
import roost.scan.support.DoubleStore;

/**
 * Makes a case/control row conditional on each level's number of cases, if its carriers' levels are
 * so small that this matters. The same fit allows for the {@link SexesOnX}. Not thread-safe.
 */
final class ConditionalRows {
  /** Up to this shortfall of V, raising V comes near the conditional test. */
  private static final double MILD = 0.1;

  private static final double LOG10_FAR_FROM_A_HIT = -3;

  /** A variant that so many of the usable samples have starts from the fit on all. */
  private static final double NEARLY_ALL = 0.8;

  /** The present disease. Its fit on all of its samples is made on first use. */
  private final class Disease {
    final Trait trait;
    final SmallLevels levels;
    private @Nullable DiseaseFit plain;
    private @Nullable ConditionalFit whole;

    Disease(Trait trait) {
      this.trait = trait;
      levels = task.models().smallLevels(trait);
    }

    ConditionalFit fitOn(Calls calls, int called, List<float[]> more) {
      IntStream slots = calls.calledSlots(study.lists()).stream();
      if (called < NEARLY_ALL * trait.usable() || !more.isEmpty()) {
        return fit(slots, more, plain().offsets());
      }
      if (whole == null) {
        whole = fit(IntStream.range(0, study.design().slots()), List.of(), plain().offsets());
      }
      return called == trait.usable() ? whole : fit(slots, more, whole::logOddsOf);
    }

    /** y − μ. A sample that could have had no other outcome has no log odds. */
    double residualOf(int slot) {
      double chance = 1 / (1 + Exponential.of(-plain().logOdds(slot)));
      return Double.isNaN(chance) ? 0 : (plain().isCase(slot) ? 1 : 0) - chance;
    }

    private DiseaseFit plain() {
      if (plain == null) {
        plain = task.models().disease(trait, buffer);
      }
      return plain;
    }

    private ConditionalFit fit(IntStream among, List<float[]> more, IntToDoubleFunction start) {
      DiseaseFit own = plain();
      Levels all = Levels.of(among.filter(own::has).toArray(), study.design());
      return new ConditionalFit(study.design(), more, all, own::isCase, start, task.progress());
    }
  }

  private final Study study;
  private final Core.Task task;
  private final ShareClock clock;
  private final DoubleStore.Buffer buffer = new DoubleStore.Buffer();
  private @Nullable Disease disease;

  ConditionalRows(Study study, Core.Task task, ShareClock clock) {
    this.clock = clock;
    this.study = study;
    this.task = task;
  }

  /** Takes a row that the plain model has tested. */
  Outcome correct(Block.Entry entry, Trait trait, Alleles alleles, Result result) {
    if (disease == null || disease.trait.index() != trait.index()) {
      disease = new Disease(trait);
    }
    SexesOnX sexes = entry.variant.sexes();
    if (sexes != null) {
      return sexes.areTooVague()
          ? Outcome.UNKNOWN_SEX
          : refit(disease, entry, alleles, sexes.covariates(study.design().slots()), result);
    }
    Disease own = disease;
    allowForLevels(own, entry, alleles, result);
    if (GuardedRow.mayChange(study, entry.variant, result)) {
      new GuardedRow(
              study,
              trait,
              entry.variant,
              result,
              own::residualOf,
              (more, _, into) -> refit(own, entry, alleles, more, into))
          .guard(result::weakenTo);
    }
    return Outcome.TESTED;
  }

  private void allowForLevels(Disease disease, Block.Entry entry, Alleles alleles, Result result) {
    Calls calls = entry.variant.calls();
    Trait trait = disease.trait;
    double shortfall =
        disease.levels.shortfall(
            calls.carriers(),
            alleles.counted(),
            (double) alleles.samples() / trait.usable(),
            () -> study.usableSlots(trait),
            () -> calls.calledSlots(study.lists()));
    if (shortfall <= SmallLevels.SLIGHT) {
      return;
    }
    // A fit of its own is for rows that matter, and for studies of matched sets, which are small.
    boolean matters =
        !Reporting.isNormal(result.statistic()) || disease.levels.meanShortfall() > MILD;
    if (result.log10P() > LOG10_FAR_FROM_A_HIT && (shortfall <= MILD || !matters)) {
      result.allowForVariance(1 + shortfall);
      return;
    }
    // Carriers in levels with one outcome keep the plain row, which says nothing either.
    var _ = refit(disease, entry, alleles, List.of(), result);
  }

  private Outcome refit(
      Disease of, Block.Entry entry, Alleles alleles, List<float[]> more, Result result) {
    long start = System.nanoTime();
    Calls calls = entry.variant.calls();
    Outcome outcome = test(of.fitOn(calls, alleles.samples(), more), calls, result);
    clock.charge(entry, RowPath.SMALL_LEVELS, start);
    return outcome;
  }

  private Outcome test(ConditionalFit fit, Calls calls, Result result) {
    LevelFit.Genotype genotype = LevelFit.Genotype.of(calls.carriers());
    LevelFit.Score score = fit.fit().scoreOf(genotype);
    if (!score.varies()) {
      return Outcome.MONOMORPHIC;
    }
    int rank = result.rank();
    fit.test(genotype, score, study.effectsUpTo(task.filters()), result);
    result.setRank(rank);
    result.setTier(Result.Tier.FULL);
    return Outcome.TESTED;
  }
}

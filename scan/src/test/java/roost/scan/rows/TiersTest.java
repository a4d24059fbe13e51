package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import roost.api.BadInputException;
import roost.scan.casecontrol.Disease;
import roost.scan.casecontrol.DiseaseTester;
import roost.scan.casecontrol.Diseases;
import roost.scan.casecontrol.Samples;
import roost.scan.exact.ExactRow;
import roost.scan.exact.ExactTester;
import roost.scan.exact.Tiles;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Result;
import roost.scan.support.DoubleStore;

/**
 * Holds the quick case/control rows to the full fits. Try other random designs with -Dseed,
 * -Ddesigns, -Dsamples and -Dvariants.
 */
class TiersTest {
  private static final long SEED = Long.getLong("seed", 1);
  private static final int SAMPLES = 20_000;
  private static final int VARIANTS = 40;

  enum Hardship {
    NONE,
    ONLY_WOMEN_ASKED,
    MEN_AS_CONTROLS,
    SITES_WITHOUT_CASES,
    A_CLINIC,
    AN_OUTLIER,
    A_SITE_THAT_MAY_BE_ABSENT,
    MOST_CASES_UNCALLED,
    ONLY_MEN_CALLED,
    MANY_SMALL_SITES
  }

  @TempDir Path folder;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("designs", 10))
        .map(design -> 1_000_000 * SEED + design);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void randomDesigns(long seed) throws IOException {
    try {
      check(
          new RandomDesign(
                  seed,
                  Integer.getInteger("samples", 12_000),
                  Integer.getInteger("variants", 30),
                  seed % 2 == 1)
              .cohort,
          folder);
    } catch (BadInputException e) {
      assertThat(e).hasMessageContaining("collinear");
      abort("The table is refused");
    }
  }

  /**
   * In turn: a hidden outlier, a wild start, a revived outlier, a flat peak, a perfect fit and a
   * ridge.
   */
  @ParameterizedTest
  @CsvSource({
    "1149, 20000, 49",
    "1288, 20000, 26",
    "21592, 8000, 90",
    "21070, 8000, 36",
    "21361, 8000, 35",
    "40382, 8000, 0"
  })
  void rowsThatAnErrorFigureOnceMissed(long seed, int samples, int variant) throws IOException {
    Cohort cohort = new RandomDesign(seed, samples, variant + 1).cohort;
    cohort.variants.subList(0, variant).clear();
    check(cohort, folder);
  }

  @ParameterizedTest
  @EnumSource
  void mostRowsNeedOnlyADraw(Hardship hardship) throws IOException {
    TierCheck check = check(cohort(hardship), folder);
    assertThat(check.inDoubles).isZero();
    assertThat(check.quickRows()).isGreaterThanOrEqualTo(VARIANTS / 2);
  }

  @Test
  void aHugeOutlierInAGroupWithoutCalledCases() throws IOException {
    Cohort cohort = new Cohort(SAMPLES, 1);
    double[] load = cohort.covariate("LOAD", i -> i == 0 ? 3e7 : cohort.random.nextGaussian());
    double[] clinic = cohort.covariate("CLINIC", i -> i >= SAMPLES - 300 ? 1 : 0);
    cohort.phenotype("CASE", i -> i < 150 ? 0 : cohort.isCase(clinic[i] == 1 ? load[i] : -3));
    cohort.batches(SAMPLES);
    for (int variant = 0; variant < 10; variant++) {
      cohort.variant(
          i -> i < 150 || clinic[i] == 1 ? cohort.call(load[i] > 0 ? 0.4 : 0.2) : Double.NaN);
    }
    check(cohort, folder);
  }

  /** With this seed, one of the 88 sites has no member in the first draw that is large enough. */
  @Test
  void allelesOfASiteWhoseControlsAreMostlyUncalled() throws IOException {
    Cohort cohort = new Cohort(SAMPLES, 12);
    double[] site =
        cohort.category("SITE", _ -> Math.floor(Math.pow(cohort.random.nextDouble(0.106, 1), -2)));
    double[] y = cohort.phenotype("CASE", _ -> cohort.isCase(-0.8));
    cohort.batches(SAMPLES);
    for (int home : IntStream.rangeClosed(5, 34).toArray()) {
      cohort.variant(
          i -> site[i] == home ? cohort.sometimesMissing(0.8 * (1 - y[i]), cohort.call(0.2)) : 0);
    }
    check(cohort, folder);
  }

  /** With this seed, a draw that lists only the men can have none of the women who are carriers. */
  @Test
  void aStrongEffectOnXWithTooManyCarriersToList() throws IOException {
    Cohort cohort = new Cohort(100_000, 1);
    double[] male = cohort.covariate("SEX", _ -> cohort.random.nextInt(2));
    double[] y = cohort.phenotype("CASE", _ -> cohort.isCase(-1.4));
    double[] frequency = cohort.draw(i -> 0.0085 * (1 + 3 * y[i]));
    IntToDoubleFunction haploid = i -> cohort.random.nextDouble() < frequency[i] ? 2 : 0;
    checkVariants(
        cohort, 2, i -> male[i] == 1 ? haploid.applyAsDouble(i) : cohort.call(frequency[i]));
  }

  /** With this seed, the first draw does not stand for the cluster, whose weights are tiny. */
  @Test
  void allelesOfAMostlyUncalledClusterNearSeparation() throws IOException {
    Cohort cohort = new Cohort(12_000, 6);
    double[] cluster = cohort.draw(_ -> cohort.random.nextInt(100) == 0 ? 1 : 0);
    cohort.covariate("PC", i -> cluster[i] + 0.01 * cohort.random.nextGaussian());
    double[] lab = cohort.covariate("LAB", _ -> cohort.random.nextGaussian());
    cohort.phenotype("CASE", i -> cohort.isCase(9 * lab[i] + 1.5 * cluster[i] - 26));
    checkVariants(
        cohort, 12, i -> cohort.sometimesMissing(0.7 * cluster[i], cohort.call(0.3 * cluster[i])));
  }

  /** The outlier has nearly all of the site's weight, until Firth's fit flattens its slope. */
  @Test
  void carriersBesideAnOutlierAtASiteWithoutCases() throws IOException {
    Cohort cohort = new Cohort(6000, 12);
    double[] site = cohort.category("SITE", i -> i % 5);
    double[] lab = cohort.covariate("LAB", i -> i == 0 ? 100 : cohort.random.nextGaussian());
    double[] y = cohort.phenotype("CASE", i -> site[i] == 0 ? 0 : cohort.isCase(0.15 * lab[i] - 3));
    checkVariants(cohort, 6, i -> cohort.call(site[i] == 0 || y[i] == 1 ? 0.008 : 0.0001));
  }

  @Test
  void strongEffectsBesideManyLevelsWithoutCases() throws IOException {
    Cohort cohort = new Cohort(8000, 1);
    cohort.category("PLATE", i -> i % 40);
    double[] y = cohort.phenotype("CASE", i -> i < 80 && i % 40 < 25 ? 1 : 0);
    cohort.batches(cohort.samples);
    cohort.variant(i -> cohort.call(y[i] == 1 ? 0.08 : 0.01));
    assertThat(check(cohort, folder).inDoubles).isZero();
  }

  @Test
  void anOrdinaryRowTakesFewPassesOverAllSamples() throws IOException {
    assertThat(passesForAVariantThatCasesHave(0.1)).isLessThanOrEqualTo(3);
  }

  /** The controls' frequency is 0.1. A fit reports progress at each pass. */
  private int passesForAVariantThatCasesHave(double frequency) throws IOException {
    Cohort cohort = new Cohort(SAMPLES, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(0.3 * age[i] - 3));
    cohort.batches(cohort.samples);
    cohort.variant(i -> cohort.call(y[i] == 1 ? frequency : 0.1));
    Reduction reduction = new Reduction(cohort, folder).run();
    double[] outcomes = reduction.bySlot(y);
    Diseases diseases =
        Diseases.fit(
            List.of(new Disease(0, "CASE", 2, () -> outcomes, () -> _ -> 0)),
            new Samples(reduction.study().covariates(), Integer::toString),
            new DoubleStore(folder, 0),
            () -> {});
    AtomicInteger passes = new AtomicInteger();
    new DiseaseTester(diseases, 1 << 28, 0, passes::incrementAndGet)
        .test(
            reduction.calls(),
            (_, _, _, _, test) -> {
              if (test.run(new Result()) instanceof ExactRow row) {
                new ExactTester(new Tiles(reduction.study().covariates()), passes::incrementAndGet)
                    .test(List.of(row));
              }
            });
    return passes.get();
  }

  @Test
  void everyTierKeepsTheOffsets() throws IOException {
    Cohort cohort = cohort(Hardship.NONE);
    cohort.covariates.remove("AGE");
    Reduction reduction = new Reduction(cohort, folder).run();
    double[] outcomes = reduction.bySlot(cohort.columns.get("CASE"));
    double[] age = reduction.bySlot(cohort.columns.get("AGE"));
    IntToDoubleFunction offsets = slot -> age[slot];
    RawCovariates covariates = reduction.study().covariates();
    Diseases diseases =
        Diseases.fit(
            List.of(new Disease(0, "CASE", 3, () -> outcomes, () -> offsets)),
            new Samples(covariates, Integer::toString),
            new DoubleStore(folder, 0),
            () -> {});

    assertThat(new TierCheck(diseases, covariates, outcomes, offsets, reduction.calls()).differing)
        .isEmpty();
    assertThat(new TierCheck(diseases, covariates, outcomes, _ -> 0, reduction.calls()).differing)
        .hasSizeGreaterThan(VARIANTS / 2);
  }

  private void checkVariants(Cohort cohort, int count, IntToDoubleFunction copies)
      throws IOException {
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < count; variant++) {
      cohort.variant(copies);
    }
    assertThat(check(cohort, folder).tiers).isNotEmpty();
  }

  /** Every other variant is absent from half of the batches. */
  static Cohort cohort(Hardship hardship) {
    Cohort cohort = new Cohort(SAMPLES, SEED);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] male = cohort.covariate("SEX", _ -> cohort.random.nextInt(2));
    cohort.covariate(
        "PC", i -> hardship == Hardship.AN_OUTLIER && i == 5 ? 1000 : cohort.random.nextGaussian());
    double[] site = cohort.draw(_ -> cohort.random.nextInt(30));
    if (hardship == Hardship.SITES_WITHOUT_CASES) {
      cohort.category("SITE", i -> site[i]);
    }
    if (hardship == Hardship.MANY_SMALL_SITES) {
      cohort.category("SITE", _ -> cohort.random.nextInt(80));
    }
    if (hardship == Hardship.A_SITE_THAT_MAY_BE_ABSENT) {
      cohort.category("SITE", i -> i < 500 ? 1 : 0);
    }
    double ofCases = hardship == Hardship.MOST_CASES_UNCALLED ? 0.6 : 0.02;
    IntToDoubleFunction extraRisk =
        switch (hardship) {
          case MEN_AS_CONTROLS -> i -> -100 * male[i];
          case SITES_WITHOUT_CASES -> i -> site[i] < 2 ? -100 : 0;
          case A_CLINIC -> i -> i < 500 ? 2 : 0;
          case MANY_SMALL_SITES -> _ -> -1.5;
          case NONE,
              ONLY_MEN_CALLED,
              ONLY_WOMEN_ASKED,
              AN_OUTLIER,
              A_SITE_THAT_MAY_BE_ABSENT,
              MOST_CASES_UNCALLED ->
              _ -> 0;
        };
    double[] y =
        cohort.phenotype(
            "CASE",
            i ->
                cohort.sometimesMissing(
                    hardship == Hardship.ONLY_WOMEN_ASKED ? male[i] : 0.03,
                    cohort.isCase(0.7 * age[i] - 2 + extraRisk.applyAsDouble(i))));
    cohort.batches(IntStream.rangeClosed(1, SAMPLES / 500).map(batch -> 500 * batch).toArray());
    for (int variant = 0; variant < VARIANTS; variant++) {
      long absent = variant % 2 * cohort.random.nextLong();
      double frequency = cohort.logUniform(3.0 / SAMPLES, 0.5);
      double enrichment = variant % 3 == 0 ? 1 + 0.05 / Math.sqrt(frequency) : 1;
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  (absent >> (i / 500) & 1)
                      + (y[i] == 1 ? ofCases : 0.02)
                      + (hardship == Hardship.ONLY_MEN_CALLED ? 1 - male[i] : 0),
                  cohort.call(frequency * (y[i] == 1 ? enrichment : 1))));
    }
    return cohort;
  }

  /** A row may differ by finding another of Firth's peaks, so the judge has the last word. */
  static TierCheck check(Cohort cohort, Path folder) throws IOException {
    Reduction reduction = new Reduction(cohort, folder);
    reduction.phenotypes = List.of("CASE");
    reduction.conditional = false;
    reduction.reducers = 0; // Printed rows are needed only where the tiers differ.
    Study study = reduction.run().study();
    double[] outcomes = reduction.bySlot(cohort.columns.get("CASE"));
    TierCheck check =
        new TierCheck(
            study.models(0, new MemoryTask(folder, () -> {}).context(0)).models().diseases(),
            study.covariates(),
            outcomes,
            _ -> 0,
            reduction.calls());
    if (check.differing.isEmpty()) {
      return check;
    }
    reduction.reducers = 1;
    List<Reduction.Row> rows = reduction.run().rows("CASE");
    assertThat(
            new CaseControlJudge(cohort, "CASE")
                .misses(check.differing.stream().map(rows::get).toList()))
        .isEmpty();
    return check;
  }
}

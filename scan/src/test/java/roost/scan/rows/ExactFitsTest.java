package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import roost.api.BadInputException;
import roost.scan.casecontrol.Diseases;
import roost.scan.exact.ExactRow;
import roost.scan.exact.ExactTester;
import roost.scan.exact.Tiles;
import roost.scan.exact.VariantGenotypes;
import roost.scan.stats.CaseControlTest;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.sums.Calls;

/**
 * Gives every row an exact fit in floats, whatever its P, and holds it to the fit in doubles. Try
 * other random designs with -Dseed, -Ddesigns and -Dsamples.
 */
class ExactFitsTest {
  /** The rows that floats settled, how far each is from doubles, and the passes that all took. */
  record Fits(int rows, List<Double> differences, List<Result> results, int passes) {}

  @TempDir Path folder;

  static LongStream seeds() {
    long first = 1_000_000 * Long.getLong("seed", 1) + 500_000;
    int most = Integer.getInteger("samples", 8000);
    return LongStream.iterate(first, seed -> seed + 1)
        .filter(seed -> RandomDesign.samples(seed, most) >= 1024)
        .limit(Long.getLong("designs", 12));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void randomDesigns(long seed) throws IOException {
    Cohort cohort =
        new RandomDesign(seed, Integer.getInteger("samples", 8000), 20, seed % 2 == 1).cohort;
    try {
      assertThat(fit(cohort, 4, folder).differences())
          .allMatch(difference -> difference <= TierCheck.EXACT_SHARE);
    } catch (BadInputException e) {
      assertThat(e).hasMessageContaining("collinear");
      abort("The table is refused");
    }
  }

  @ParameterizedTest
  @EnumSource
  void hardDesignsStayInFloats(TiersTest.Hardship hardship) throws IOException {
    Cohort cohort = TiersTest.cohort(hardship);
    cohort.variants.subList(12, cohort.variants.size()).clear();
    Fits fits = fit(cohort, 4, folder);
    assertThat(fits.differences())
        .hasSize(fits.rows())
        .allMatch(difference -> difference <= TierCheck.EXACT_SHARE);
  }

  @Test
  void aHitTakesFewPassesAndHasFourRightDigits() throws IOException {
    Fits fits = fit(hits(), 1, folder);
    assertThat(fits.results()).allMatch(result -> result.log10P() < -5);
    assertThat(fits.differences()).hasSize(fits.rows()).allMatch(difference -> difference < 0.005);
    assertThat(fits.passes()).isLessThanOrEqualTo(5 * fits.rows());
  }

  /** Firth's penalty moves them far more than others, which the first pass must know. */
  @Test
  void farAncestriesCostAHitNoFurtherPass() throws IOException {
    Cohort cohort = new Cohort(30_000, 1);
    for (int group = 0; group < 6; group++) {
      int own = group;
      cohort.covariate(
          "PC" + own, i -> (i % 100 == own ? 1 : 0) + cohort.random.nextGaussian() / 30);
    }
    double[] y = cohort.phenotype("CASE", _ -> cohort.isCase(-3.5));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 8; variant++) {
      cohort.variant(i -> cohort.call(y[i] == 1 ? 0.37 : 0.3));
    }
    Fits fits = fit(cohort, 1, folder);
    assertThat(fits.differences()).hasSize(8).allMatch(difference -> difference < 0.005);
    assertThat(fits.passes()).isLessThanOrEqualTo(4 * fits.rows());
  }

  /** Their effect is about −10 and flat, which takes the doubles hundreds of rounds. */
  @Test
  void tinyDosagesOfTheCasesStayInFloats() throws IOException {
    Cohort cohort = new Cohort(12_000, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(0.5 * age[i] - 2.5));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 8; variant++) {
      cohort.variant(
          i ->
              y[i] == 0 && cohort.random.nextInt(80) == 0
                  ? Math.rint(cohort.logUniform(10, 100)) / 100
                  : cohort.random.nextInt(50) == 0 ? 0.01 : 0);
    }
    Fits fits = fit(cohort, 4, folder);
    assertThat(fits.results()).anyMatch(result -> result.beta() < -8);
    assertThat(fits.differences())
        .hasSize(fits.rows())
        .allMatch(difference -> difference <= TierCheck.EXACT_SHARE);
  }

  /** Where only slight dosages hold V, a peak may be very flat, and lie beyond ±100. */
  @Test
  void poorlyImputedVariantsStayInFloats() throws IOException {
    Cohort cohort = new Cohort(12_000, 1);
    double[] y = cohort.phenotype("CASE", _ -> cohort.isCase(-4));
    cohort.covariate("AGE", i -> cohort.random.nextGaussian() + y[i] / 2);
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 40; variant++) {
      double clear = cohort.logUniform(1, 200) / cohort.samples;
      double doubt = Math.rint(cohort.logUniform(4, 30)) / 1000;
      double inDoubt = cohort.logUniform(0.01, 0.4);
      double ratio = cohort.logUniform(0.2, 8);
      cohort.variant(
          i ->
              y[i] == 0 && cohort.random.nextDouble() < clear
                  ? Math.rint(cohort.logUniform(10, 100)) / 100
                  : cohort.random.nextDouble() < inDoubt * (y[i] == 1 ? ratio : 1) ? doubt : 0);
    }
    Fits fits = fit(cohort, 4, folder);
    assertThat(fits.results()).anyMatch(result -> Math.abs(result.beta()) > 100);
    assertThat(fits.differences())
        .hasSize(fits.rows())
        .allMatch(difference -> difference <= TierCheck.EXACT_SHARE);
  }

  /** A carrier who is a level's only case has so much leverage that no sum shows a peak. */
  @Test
  void carriersInSmallLevelsStayInFloats() throws IOException {
    Cohort cohort = new Cohort(6000, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    cohort.category("PLATE", i -> i % 100);
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(0.5 * age[i] - 4));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 8; variant++) {
      cohort.variant(i -> cohort.call(y[i] == 1 ? 0.02 : 0.001));
    }
    Fits fits = fit(cohort, 4, folder);
    assertThat(fits.differences())
        .hasSize(fits.rows())
        .allMatch(difference -> difference <= TierCheck.EXACT_SHARE);
  }

  @Test
  void noRowDependsOnTheOthersOfItsBatch() throws IOException {
    assertThat(fit(hits(), 5, folder).results())
        .usingRecursiveComparison()
        .isEqualTo(fit(hits(), 1, folder).results());
  }

  /** Some batches have no case, and others lose their only one at a variant. */
  @Test
  void batchesThatIndicatorsMarkStayInFloats() throws IOException {
    Cohort cohort = new Cohort(8000, 1);
    cohort.category("SITE", i -> i % 11); // With more levels, it leaves the batches as columns.
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    IntStream.range(0, 8).forEach(j -> cohort.covariate("B" + j, i -> i / 100 == j ? 1 : 0));
    double[] y =
        cohort.phenotype(
            "CASE",
            i -> i >= 800 ? cohort.isCase(0.5 * age[i] - 3) : i > 200 && i % 100 == 1 ? 1 : 0);
    cohort.batches(cohort.samples);
    for (int lost : new int[] {0, 201, 701}) {
      cohort.variant(i -> i == lost ? Double.NaN : cohort.call(y[i] == 1 ? 0.3 : 0.2));
    }
    Fits fits = fit(cohort, 2, folder);
    assertThat(fits.differences())
        .hasSize(3)
        .allMatch(difference -> difference <= TierCheck.EXACT_SHARE);
  }

  private static Cohort hits() {
    Cohort cohort = new Cohort(30_011, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    IntStream.range(0, 6)
        .forEach(j -> cohort.covariate("PC" + j, _ -> cohort.random.nextGaussian()));
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(0.5 * age[i] - 2));
    cohort.batches(cohort.samples);
    for (double frequency : new double[] {0.002, 0.01, 0.05, 0.3}) {
      double[] own = cohort.draw(i -> frequency * (1 + y[i] * 0.12 / Math.sqrt(frequency)));
      cohort.variant(i -> cohort.sometimesMissing(0.015, cohort.call(own[i])));
      cohort.variant(i -> cohort.imputed(own[i], 0.9));
    }
    return cohort;
  }

  static Fits fit(Cohort cohort, int together, Path folder) throws IOException {
    Reduction reduction = new Reduction(cohort, folder);
    reduction.phenotypes = List.of("CASE");
    reduction.reducers = 0;
    Study study = reduction.run().study();
    Diseases diseases =
        study.models(0, new MemoryTask(folder, () -> {}).context(0)).models().diseases();
    double[] outcomes = reduction.bySlot(cohort.columns.get("CASE"));
    TierCheck.Unfitted unfitted =
        new TierCheck.Unfitted(diseases.traits().getFirst(), outcomes, _ -> 0);
    List<Calls> all = reduction.calls();
    List<Calls> variants = all.stream().filter(calls -> hasBoth(study, calls, outcomes)).toList();
    List<Result> results = variants.stream().map(_ -> new Result()).toList();
    List<ExactRow> rows = new ArrayList<>();
    for (int i = 0; i < variants.size(); i++) {
      rows.add(
          new ExactRow(
              buffer -> diseases.fetch(0, buffer),
              new VariantGenotypes(variants.get(i), study.lists()),
              0,
              results.get(i)));
    }
    int[] passes = {0};
    ExactTester tester = new ExactTester(new Tiles(study.covariates()), () -> passes[0]++);
    for (int from = 0; from < rows.size(); from += together) {
      tester.test(rows.subList(from, Math.min(rows.size(), from + together)));
    }
    CaseControlTest doubles = new CaseControlTest(study.covariates(), 0, () -> {});
    List<Double> differences = new ArrayList<>();
    int tested = 0;
    for (int i = 0; i < rows.size(); i++) {
      tested += rows.get(i).outcome() == Outcome.TESTED ? 1 : 0;
      if (!rows.get(i).isInDoubles()) {
        Result full = new Result();
        assertThat(doubles.test(unfitted, variants.get(i), full)).isEqualTo(Outcome.TESTED);
        assertThat(results.get(i).rank()).isEqualTo(full.rank());
        double difference = TierCheck.difference(results.get(i), full);
        if (difference > TierCheck.EXACT_SHARE && !Reporting.isNormal(full.statistic())) {
          double[] copies = cohort.variants.get(all.indexOf(variants.get(i)));
          LogisticOracle truth = new LogisticOracle(new Regression(cohort, "CASE", copies));
          Result again = new Result();
          var _ = doubles.test(unfitted, variants.get(i), again);
          difference =
              Math.max(
                  fromNearestPeak(again, full, truth),
                  fromNearestPeak(results.get(i), full, truth));
        }
        differences.add(difference);
      }
    }
    return new Fits(tested, differences, results, passes[0]);
  }

  /** The two fits may differ only by each being at one. Z and P are still held to the doubles'. */
  private static double fromNearestPeak(Result found, Result full, LogisticOracle truth) {
    double sign = Math.signum(full.statistic() * truth.z());
    return truth
        .firth(sign * found.beta())
        .mapToDouble(
            peak -> {
              full.setEffect(sign * peak.beta(), peak.error(), sign * truth.score);
              return TierCheck.difference(found, full);
            })
        .min()
        .orElseThrow();
  }

  private static boolean hasBoth(Study study, Calls calls, double[] outcomes) {
    return calls.calledSlots(study.lists()).stream()
            .mapToDouble(slot -> outcomes[slot])
            .filter(outcome -> !Double.isNaN(outcome))
            .distinct()
            .count()
        == 2;
  }
}

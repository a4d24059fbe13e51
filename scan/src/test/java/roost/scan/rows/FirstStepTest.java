package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.scan.stats.Result.Tier;

/**
 * Holds the rows that take one step to the full fits, with samples enough for the dense products.
 * Try other designs with -Dseed, -Ddesigns, -Dsamples and -Dvariants.
 */
class FirstStepTest {
  private static final int SAMPLES = Integer.getInteger("samples", 24_000);
  private static final int VARIANTS = Integer.getInteger("variants", 40);

  @TempDir Path folder;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("designs", 3))
        .map(design -> 1_000_000 * Long.getLong("seed", 1) + design);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void designsNearTheLimits(long seed) throws IOException {
    Cohort cohort = new NearlyWholeDesign(seed, SAMPLES, VARIANTS).cohort;
    TierCheck check = TiersTest.check(cohort, folder);
    report(seed, check);
    assertThat(check.worstStep).isLessThanOrEqualTo(1);
  }

  /** Half of the batches list only what they carry, so most rows need the second step. */
  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void rareVariantsThatManyBatchesLack(long seed) throws IOException {
    Cohort cohort = new Cohort(SAMPLES, new Random(seed).nextLong());
    int size = SAMPLES / 100;
    cohort.batches(IntStream.rangeClosed(1, 100).map(batch -> batch * size).toArray());
    double ofOwnSites = cohort.random.nextGaussian() / 10;
    double level = Math.log(cohort.logUniform(1000.0 / SAMPLES, 1));
    double[] risk = cohort.draw(i -> level + ofOwnSites * (i / size % 2));
    for (int j = cohort.random.nextInt(2, 8); j > 0; j--) {
      boolean skewed = cohort.random.nextInt(4) == 0;
      double[] x =
          cohort.covariate(
              "C" + j,
              _ -> skewed ? cohort.random.nextExponential() - 1 : cohort.random.nextGaussian());
      double slope = cohort.random.nextGaussian() / 3;
      Arrays.setAll(risk, i -> risk[i] + slope * x[i]);
    }
    double[] y =
        cohort.phenotype("CASE", i -> cohort.sometimesMissing(0.03, cohort.isCase(risk[i])));
    for (int variant = 0; variant < VARIANTS; variant++) {
      double frequency = cohort.logUniform(3, 60) / SAMPLES;
      double ofCases = cohort.logUniform(1, 3);
      double[] calls = cohort.draw(i -> cohort.call(frequency * (y[i] == 1 ? ofCases : 1)));
      double missing = cohort.logUniform(0.003, 0.05);
      boolean[] lists = new boolean[100];
      IntStream.range(0, 100 * size)
          .forEach(i -> lists[i / size] |= calls[i] > 0 || i / size % 2 == 0);
      cohort.variant(
          i ->
              i < 100 * size && lists[i / size]
                  ? cohort.sometimesMissing(y[i] == 1 ? ofCases * missing : missing, calls[i])
                  : Double.NaN);
    }
    TierCheck check = TiersTest.check(cohort, folder);
    report(seed, check);
    assertThat(check.tiers).containsKey(Tier.STEP);
    assertThat(check.worstStep).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void allelesOfFarAncestriesWithCallsMissingByStatus(long seed) throws IOException {
    TierCheck check =
        TiersTest.check(new ClusteredDesign(seed, SAMPLES, 1, VARIANTS).cohort, folder);
    report(seed, check);
    assertThat(check.tiers).containsKey(Tier.STEP);
    assertThat(check.worstStep).isLessThanOrEqualTo(1);
  }

  /** The uncalled samples' leverages add up to nearly 1 here, and many a first draw misses. */
  @Test
  void mostOfThoseNeedNoSecondTier() throws IOException {
    TierCheck check = TiersTest.check(new ClusteredDesign(1, 24_000, 1, 60).cohort, folder);
    assertThat(check.tiers.get(Tier.STEP)).isGreaterThanOrEqualTo(48);
  }

  /** That ancestry's odds all fall together, and the covariates explain much of each variant. */
  @Test
  void commonAllelesOfASmallAncestryWithAFewCasesUncalled() throws IOException {
    Cohort cohort = new Cohort(64_000, 4);
    double[] far = cohort.draw(i -> i % 40 == 0 ? 1 : 0);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextDouble(-1.5, 1.5));
    cohort.covariate("PC", i -> cohort.random.nextGaussian() + 40 * far[i]);
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(0.3 * age[i] - 3.9));
    cohort.batches(cohort.samples);
    int[] cases = IntStream.range(0, cohort.samples).filter(i -> far[i] * y[i] == 1).toArray();
    for (int variant = 0; variant < 60; variant++) {
      int lastUncalled = cases[variant % 4];
      double frequency = cohort.random.nextDouble(0.1, 0.9);
      cohort.variant(
          i ->
              far[i] * y[i] == 1 && i <= lastUncalled
                  ? Double.NaN
                  : cohort.call(frequency * far[i]));
    }
    TierCheck check = TiersTest.check(cohort, folder);
    assertThat(check.tiers).containsKey(Tier.STEP);
    assertThat(check.worstStep).isLessThanOrEqualTo(1);
  }

  private static void report(long seed, TierCheck check) {
    if (Long.getLong("designs") != null) {
      System.out.printf(
          "Design %d: %s, worst step %.3f, worst %.3f%n",
          seed, check.tiers, check.worstStep, check.worst);
    }
  }

  @Test
  void usualCallsAndDosagesNeedNoMore() throws IOException {
    Cohort cohort = new Cohort(SAMPLES, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] pc = cohort.covariate("PC", _ -> cohort.random.nextInt(6) == 0 ? 1 : 0);
    cohort.phenotype("CASE", i -> cohort.sometimesMissing(0.03, cohort.isCase(age[i] / 2 - 3)));
    cohort.batches(SAMPLES);
    for (int variant = 0; variant < 20; variant++) {
      double frequency = cohort.logUniform(0.001, 0.3);
      cohort.variant(i -> cohort.sometimesMissing(0.015, cohort.call(frequency * (1 + pc[i]))));
      cohort.variant(i -> cohort.imputed(frequency * (1 + pc[i]), 0.8));
    }
    TierCheck check = TiersTest.check(cohort, folder);
    assertThat(check.tiers.get(Tier.STEP)).isGreaterThanOrEqualTo(34);
    assertThat(check.worstStep).isLessThan(0.2);
  }

  /** Only the weighted regression explains these, so two products a sample would overstate V. */
  @Test
  void dosagesThatFollowTheCovariatesOnlyWhereTheWeightIs() throws IOException {
    Cohort cohort = new Cohort(SAMPLES, 2);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] pc = cohort.covariate("PC", _ -> cohort.random.nextInt(2));
    cohort.phenotype("CASE", i -> cohort.isCase(2 * age[i] - 5));
    cohort.batches(SAMPLES);
    for (int variant = 0; variant < 10; variant++) {
      cohort.variant(i -> cohort.imputed((pc[i] == 1) == (age[i] > 0) ? 0.5 : 0.1, 0.9));
    }
    assertThat(TiersTest.check(cohort, folder).differing).isEmpty();
  }

  @Test
  void dosagesBesideABatchWithoutCasesNeedNoFullFit() throws IOException {
    Cohort cohort = new Cohort(6000, 3);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] batch = cohort.covariate("BATCH", i -> i < 300 ? 1 : 0);
    cohort.phenotype("CASE", i -> batch[i] == 1 ? 0 : cohort.isCase(age[i] / 2 - 2));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 6; variant++) {
      cohort.variant(_ -> cohort.imputed(0.2, 0.8));
    }
    assertThat(TiersTest.check(cohort, folder).tiers).doesNotContainKey(Tier.FULL);
  }
}

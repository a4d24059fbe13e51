package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static roost.scan.rows.Regression.dot;
import static roost.scan.rows.Regression.residual;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.math3.special.Erf;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.BadInputException;
import roost.scan.rows.Reduction.Row;
import roost.testing.KnownBug;

/** Holds the rows of skewed phenotypes to references that share no code with the scan. */
class SkewedRowsTest {
  private static final int SAMPLES = 8000;

  private final Cohort cohort = new Cohort(SAMPLES, Long.getLong("seed", 1));

  @TempDir Path folder;

  private List<Row> rows(boolean studentP) throws IOException {
    cohort.studentP = studentP;
    return new Reduction(cohort, folder).run().rows("Y");
  }

  private static double log10Normal(double z) {
    return Math.log10(Erf.erfc(Math.abs(z) / Math.sqrt(2)));
  }

  /** Variants of 1 to 30 carriers among the first samples, who tend to have far values. */
  private void plantAmong(int first, double[] y) {
    double median = Arrays.stream(y, 0, first).sorted().toArray()[first / 2];
    int[] farthest =
        IntStream.range(0, first)
            .boxed()
            .sorted((a, b) -> Double.compare(Math.abs(y[b] - median), Math.abs(y[a] - median)))
            .mapToInt(i -> i)
            .toArray();
    for (int variant = 0; variant < 300; variant++) {
      double[] g = new double[SAMPLES];
      double bias = cohort.logUniform(1, 6);
      for (int left = (int) cohort.logUniform(1, 30); left > 0; left--) {
        g[farthest[(int) (first * Math.pow(cohort.random.nextDouble(), bias))]] = 1;
      }
      cohort.variant(i -> g[i]);
    }
  }

  /** The accuracy that docs/statistics.md states, with all carriers among the first samples. */
  private void assertCloseToConvolution(int first) throws IOException {
    List<Row> plain = rows(true);
    List<Row> rows = rows(false);
    Regression data = new Regression(cohort, "Y", cohort.variants.getFirst());
    double[] r = residual(data.y, data.x);
    Convolution exact = new Convolution(Arrays.copyOf(r, first));
    for (Row row : rows) {
      Row student = plain.get(row.variant());
      assertDiffersOnlyInP(row, student);
      if (Math.abs(row.statistic()) >= 1.95) {
        int carriers = (int) row.minorCount();
        double score = Math.abs(dot(cohort.variants.get(row.variant()), r));
        score /= Math.sqrt(1 - (double) carriers / first);
        double least = Math.max(student.log10P(), exact.log10Tails(carriers, 1.02 * score));
        double most = Math.max(student.log10P(), exact.log10Tails(carriers, 0.95 * score));
        assertThat(row.log10P()).as("%s", row).isBetween(1.01 * least - 0.15, 0.97 * most + 0.15);
      }
    }
    assertThat(rows).filteredOn(row -> row.note().equals("SKEWED")).hasSizeGreaterThan(50);
  }

  private static void assertDiffersOnlyInP(Row row, Row student) {
    if (!row.note().equals("SKEWED")) {
      assertThat(row).isEqualTo(student);
      return;
    }
    assertThat(row.beta()).isEqualTo(student.beta());
    assertThat(row.statistic()).isEqualTo(student.statistic());
    assertThat(Math.abs(row.statistic())).isGreaterThanOrEqualTo(1.95);
    assertThat(row.log10P()).isGreaterThan(student.log10P());
    assertThat(log10Normal(row.beta() / row.error()))
        .isCloseTo(row.log10P(), withinPercentage(0.01));
  }

  @ParameterizedTest
  @EnumSource(
      names = {"LOG_NORMAL", "MOSTLY_ZERO", "STEPS", "LONG_TAILED", "A_FEW_.*"},
      mode = EnumSource.Mode.MATCH_ANY)
  void aRareVariantHasTheTailOfItsCarriersSum(UglyTrait trait) throws IOException {
    cohort.batches(SAMPLES);
    plantAmong(SAMPLES, cohort.phenotype("Y", _ -> trait.draw(cohort.random, 0, false)));
    assertCloseToConvolution(SAMPLES);
  }

  @ParameterizedTest
  @EnumSource(names = ".*_IN_A_GROUP", mode = EnumSource.Mode.MATCH_ANY)
  void oneThatIsPrivateToAGroupHasThatOfTheGroups(UglyTrait trait) throws IOException {
    int group = SAMPLES / 4;
    cohort.covariate("GROUP", i -> i < group ? 1 : 0);
    cohort.batches(SAMPLES);
    plantAmong(group, cohort.phenotype("Y", i -> trait.draw(cohort.random, 0, i < group)));
    assertCloseToConvolution(group);
  }

  @Test
  void oneThatOnlyABatchListsHasThatOfTheBatchs() throws IOException {
    int batch = SAMPLES / 4;
    cohort.batches(batch, SAMPLES);
    double[] y =
        cohort.phenotype("Y", i -> UglyTrait.WILD_IN_A_GROUP.draw(cohort.random, 0, i < batch));
    plantAmong(batch, y);
    cohort.variants.forEach(g -> Arrays.fill(g, batch, SAMPLES, Double.NaN));
    List<Row> rows = rows(false);
    cohort.regroup(batch);
    cohort.batchesOf.replaceAll(_ -> List.copyOf(cohort.batches));
    List<Row> alone = rows(false);
    assertThat(alone).filteredOn(row -> row.note().equals("SKEWED")).hasSizeGreaterThan(50);
    for (Row row : rows) {
      double wanted = alone.get(row.variant()).log10P();
      assertThat(row.log10P()).isCloseTo(wanted, within(0.15 - 0.02 * wanted));
    }
  }

  @Test
  void aCommonVariantHasTheVarianceOfThoseAmongWhomItVaries() throws IOException {
    double[] site = cohort.category("SITE", i -> i % 8);
    cohort.batches(SAMPLES);
    double[] y = cohort.phenotype("Y", i -> cohort.random.nextGaussian() * (site[i] == 5 ? 3 : 1));
    for (int variant = 0; variant < 60; variant++) {
      double effect = cohort.random.nextDouble(0.03);
      cohort.variant(
          i -> {
            double frequency = site[i] == 5 ? 0.4 + effect * y[i] : 0.05;
            return cohort.sometimesMissing(i < SAMPLES / 2 ? 0.2 : 0, cohort.call(frequency));
          });
    }
    List<Row> rows = rows(false).stream().filter(row -> Math.abs(row.statistic()) > 2).toList();
    assertThat(rows).hasSizeGreaterThan(30);
    for (Row row : rows) {
      Regression data = new Regression(cohort, "Y", cohort.variants.get(row.variant()));
      double[] g = residual(data.g, data.x);
      double[] r = residual(data.y, data.x);
      double[] copies = cohort.variants.get(row.variant());
      int[] called = IntStream.range(0, SAMPLES).filter(i -> !Double.isNaN(copies[i])).toArray();
      double[][] sums = new double[8][3];
      for (int i = 0; i < called.length; i++) {
        double[] own = sums[called[i] % 8];
        own[0]++;
        own[1] += g[i] * g[i];
        own[2] += r[i] * r[i];
      }
      double variance = Arrays.stream(sums).mapToDouble(own -> own[1] * own[2] / own[0]).sum();
      double wanted = log10Normal(dot(g, r) / Math.sqrt(variance));
      assertThat(row.log10P()).as("%s", row).isCloseTo(wanted, within(0.15 - 0.05 * wanted));
    }
  }

  /** Its residuals have 1.45 times the others' spread, which no test of the whole trait finds. */
  @Test
  void aSingletonInASmallWideGroupOfANormalTraitHasThatOfTheGroup() throws IOException {
    int group = 30;
    cohort.covariate("GROUP", i -> i < group ? 1 : 0);
    cohort.batches(SAMPLES);
    cohort.phenotype(
        "Y",
        i -> i >= group ? cohort.random.nextGaussian() : (i < 2 ? 3.6 : 1.13) * (1 - 2 * (i % 2)));
    cohort.variant(i -> i == 0 ? 1 : 0);

    assertThat(rows(true).getFirst().log10P()).isLessThan(-3);
    assertThat(rows(false).getFirst().log10P()).isBetween(-1.6, -1.0);
  }

  @Test
  @KnownBug("One carrier shows no group, and a normal trait's group of 30 can look as wide")
  void singletonsInASmallGroupThatSpreadsALittleMoreKeepTheirLevel() throws IOException {
    int group = 30;
    cohort.category("SITE", i -> i < group ? 0 : 1 + cohort.random.nextInt(40));
    cohort.batches(SAMPLES);
    for (int trait = 0; trait < 60; trait++) {
      cohort.phenotype("Y" + trait, i -> cohort.random.nextGaussian() * (i < group ? 1.5 : 1));
    }
    IntStream.range(0, group).forEach(carrier -> cohort.variant(i -> i == carrier ? 1 : 0));
    Reduction done = new Reduction(cohort, folder).run();
    List<Double> log10Ps = new ArrayList<>();
    for (String name : cohort.phenotypes) {
      done.rows(name).forEach(row -> log10Ps.add(row.log10P()));
    }
    assertThat(Levels.excess(log10Ps)).isEmpty();
  }

  @Test
  void trueEffectsAreStillFound() throws IOException {
    cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    cohort.batches(SAMPLES);
    double[] frequencies = {0.002, 0.02, 0.1, 0.5, 0.9};
    double[] effects = {5, 1.6, 0.7, 0.4, 0.7};
    Arrays.stream(frequencies).forEach(frequency -> cohort.variant(_ -> cohort.call(frequency)));
    cohort.phenotype(
        "Y",
        i ->
            Math.exp(cohort.random.nextGaussian())
                + IntStream.range(0, effects.length)
                    .mapToDouble(j -> effects[j] * cohort.variants.get(j)[i])
                    .sum());
    assertThat(rows(false)).allMatch(row -> row.log10P() < Math.log10(5e-8));
  }

  /** These have far outliers among the covariates, tiny groups, dosages and uneven calls. */
  @ParameterizedTest
  @ValueSource(ints = {40, 150, 1500})
  void inHardDesignsOnlyPAndItsErrorChange(int samples) throws IOException {
    List<UglyTrait> traits = List.of(UglyTrait.values());
    int skewed = 0;
    for (int seed = 0; seed < Integer.getInteger("designs", 15); seed++) {
      Cohort hard = new RandomDesign(seed, samples, 30).cohort;
      double[] level = hard.columns.get("LEVEL");
      UglyTrait trait = traits.get(seed % traits.size());
      hard.phenotypes.clear();
      hard.phenotype("Y", i -> level[i] / 100 + trait.draw(hard.random, Math.sin(i), i % 5 == 0));
      try {
        List<Row> rows = new Reduction(hard, folder).run().rows("Y");
        hard.studentP = true;
        List<Row> plain = new Reduction(hard, folder).run().rows("Y");
        rows.forEach(row -> assertDiffersOnlyInP(row, plain.get(row.variant())));
        skewed += rows.stream().anyMatch(row -> row.note().equals("SKEWED")) ? 1 : 0;
      } catch (BadInputException e) {
        assertThat(e).hasMessageContaining("is collinear");
      }
    }
    assertThat(skewed).isPositive();
  }

  private void addVariants(int count) {
    for (int variant = 0; variant < count; variant++) {
      double frequency = cohort.logUniform(0.0001, 0.5);
      boolean imputed = variant % 5 == 0;
      cohort.variant(
          _ ->
              cohort.sometimesMissing(
                  0.05, imputed ? cohort.imputed(frequency, 0.8) : cohort.call(frequency)));
    }
  }

  @Test
  void normalTraitsKeepTheirBytes() throws IOException {
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] sex = cohort.covariate("SEX", _ -> cohort.random.nextInt(2));
    double[] dose = cohort.covariate("DOSE", _ -> Math.exp(cohort.random.nextGaussian()));
    cohort.category("SITE", _ -> cohort.random.nextInt(30));
    for (int i = 0; i < 60; i++) {
      double missing = i / 61.0;
      cohort.phenotype(
          "Y" + i,
          j ->
              cohort.sometimesMissing(
                  missing, age[j] + 3 * sex[j] + 2 * dose[j] + cohort.random.nextGaussian()));
    }
    cohort.batches(SAMPLES);
    addVariants(200);
    Reduction usual = new Reduction(cohort, folder).run();
    cohort.studentP = true;
    Reduction plain = new Reduction(cohort, folder).run();
    for (String name : cohort.phenotypes) {
      assertThat(usual.text(name)).isEqualTo(plain.text(name));
    }
  }

  @Test
  void noBitDependsOnMemoryTasksOrOtherPhenotypes() throws IOException {
    double[] x = cohort.covariate("X", _ -> cohort.random.nextGaussian());
    cohort.covariate("GROUP", i -> i % 10 == 0 ? 1 : 0);
    for (UglyTrait trait : UglyTrait.values()) {
      cohort.phenotype(trait.name(), i -> trait.draw(cohort.random, x[i], i % 10 == 0));
    }
    cohort.batches(3000, SAMPLES);
    addVariants(300);
    Reduction all = new Reduction(cohort, folder);
    all.format = new ExactRows();
    all.run();
    Reduction two = new Reduction(cohort, folder);
    two.format = new ExactRows();
    two.phenotypes = List.of("HIGHER_IN_A_GROUP", "GROWING_WITH_A_COVARIATE");
    two.memory = 2 << 20;
    two.reducers = 3;
    two.seed = 2;
    two.run();
    for (String name : two.phenotypes) {
      assertThat(two.text(name)).contains("SKEWED").isEqualTo(all.text(name));
    }
  }
}

package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static roost.scan.rows.Regression.dot;
import static roost.scan.rows.Regression.residual;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.apache.commons.math3.special.Beta;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.rows.Reduction.Row;

/** Compares each row with least squares on its called samples. */
class LinearRowsTest {
  private static final String REDUNDANT = "Rows with redundant covariates left out";

  private final Cohort cohort = new Cohort(1500, 1);

  @TempDir Path folder;

  private void phenotypes(double... missingShares) {
    for (double share : missingShares) {
      cohort.phenotype(
          "Y" + cohort.phenotypes.size(),
          i -> cohort.sometimesMissing(share, 1e6 + i / 1000.0 + cohort.random.nextGaussian()));
    }
  }

  private void variants(int count, IntPredicate listed) {
    for (int variant = 0; variant < count; variant++) {
      double rare = cohort.logUniform(0.0005, 0.5);
      double frequency = variant % 4 == 0 ? 1 - rare : rare;
      int steps = variant % 5 == 0 ? 1000 : 1;
      cohort.variant(
          i -> {
            double g = cohort.call(frequency) * (steps - cohort.random.nextInt(steps)) / steps;
            return listed.test(i) ? cohort.sometimesMissing(0.02, g) : Double.NaN;
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 10, 27})
  void anyNumberOfCovariatesAndMissingValues(int covariates) throws IOException {
    for (int j = 0; j < covariates; j++) {
      cohort.covariate("C" + j, _ -> cohort.sometimesMissing(0.002, cohort.random.nextGaussian()));
    }
    phenotypes(0, 0.03, 0.03, 0.1, 0.3, 0.9);
    cohort.batches(100, 700, 1400);
    variants(15, _ -> true);
    variants(5, i -> i < 100 || i >= 700);
    assertThat(assertRowsMatch().counts("Y1")).doesNotContainKey(REDUNDANT);
  }

  @Test
  void theSameSamplesInSeveralOrdersAndGroupings() throws IOException {
    cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    phenotypes(0.03);
    cohort.batches(600, 1500);
    variants(10, _ -> true);
    cohort.regroup(600, 1500);
    variants(10, _ -> true);
    cohort.regroup(100, 700, 1200);
    variants(10, _ -> true);
    assertRowsMatch();
  }

  @Test
  void aYearAndItsSquare() throws IOException {
    double[] year = cohort.covariate("YEAR", _ -> 1940 + cohort.random.nextInt(30));
    cohort.covariate("SQUARE", i -> year[i] * year[i]);
    phenotypes(0.03);
    cohort.batches(1500);
    variants(20, _ -> true);
    assertRowsMatch();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 150})
  void levelsThatTheCalledSamplesLackAreLeftOutAndCounted(int levels) throws IOException {
    cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    cohort.category("SITE", i -> Math.floorDiv(i * levels, 1500));
    cohort.category("ARRAY", _ -> cohort.random.nextInt(3));
    phenotypes(0, 0.03, 0.03);
    cohort.batches(500, 1000, 1500);
    variants(5, _ -> true);
    for (int variant = 0; variant < 4; variant++) {
      cohort.variant(i -> i < 500 ? Double.NaN : cohort.call(0.2));
    }
    Reduction reduction = assertRowsMatch();
    assertThat(reduction.counts("Y1")).containsEntry(REDUNDANT, 4L);
    assertThat(reduction.rows("Y1").getLast().note()).isEqualTo("REDUNDANT_COVARIATE");
  }

  @Test
  void aCovariateThatIsConstantAmongTheCalledOrTheGenotyped() throws IOException {
    double[] sex = cohort.covariate("SEX", _ -> cohort.random.nextInt(2));
    cohort.covariate("WITHDRAWN", i -> i >= 1200 ? 0.1 : 0.7);
    phenotypes(0.03);
    cohort.phenotype("WOMEN", i -> sex[i] == 0 ? cohort.random.nextGaussian() : Double.NaN);
    cohort.batches(1200);
    cohort.variant(_ -> cohort.call(0.3));
    cohort.variant(i -> sex[i] == 0 ? cohort.call(0.3) : Double.NaN);
    assertThat(assertRowsMatch().counts("Y0")).containsEntry(REDUNDANT, 2L);
  }

  @Test
  void anExtremeCovariateOfASampleWithoutThePhenotypeChangesNothing() throws IOException {
    double[] age = cohort.covariate("AGE", i -> i == 7 ? 1e12 : cohort.random.nextGaussian());
    for (String name : List.of("A", "B", "C")) {
      cohort.phenotype(name, i -> i == 7 ? Double.NaN : age[i] + cohort.random.nextGaussian());
    }
    cohort.batches(1500);
    variants(10, _ -> true);
    assertThat(assertRowsMatch().counts("A")).doesNotContainKey(REDUNDANT);
  }

  @Test
  void anExtremeCovariateOfAnUncalledSampleIsAdjustedFor() throws IOException {
    double[] sex = cohort.covariate("SEX", _ -> cohort.random.nextInt(2));
    cohort.covariate("PC1", i -> i == 7 ? 999_999 : 0.01 * cohort.random.nextGaussian());
    cohort.phenotype("OTHERS", i -> i == 7 ? Double.NaN : cohort.random.nextGaussian());
    cohort.batches(1500);
    cohort.variant(i -> sex[i] == sex[7] ? cohort.call(0.3) : Double.NaN);
    assertThat(assertRowsMatch().counts("OTHERS")).containsEntry(REDUNDANT, 1L);

    cohort.variants.set(0, cohort.draw(_ -> cohort.call(0.3)));
    cohort.phenotype("ALL", _ -> cohort.random.nextGaussian());
    assertRowsMatch();

    cohort.variant(i -> i == 7 ? Double.NaN : cohort.call(0.3));
    assertThat(assertRowsMatch().counts("ALL")).doesNotContainKey(REDUNDANT);
  }

  @ParameterizedTest
  @ValueSource(doubles = {99_999, 999_999, 1e12})
  void aHugeCodeInABatchThatLacksTheVariant(double code) throws IOException {
    double[] smoker = cohort.covariate("SMOKER", i -> i >= 1000 ? code : i % 10 == 0 ? 1 : 0);
    cohort.phenotype("Y", i -> (smoker[i] == 1 ? 2 : 0) + cohort.random.nextGaussian());
    cohort.batches(1000, 1500);
    variants(10, i -> i < 1000);
    assertThat(assertRowsMatch().counts("Y")).doesNotContainKey(REDUNDANT);
  }

  @Test
  void theSquareOfAnAgeThatHardlyVariesAmongTheCalled() throws IOException {
    double[] age =
        cohort.covariate("AGE", i -> i < 500 ? cohort.random.nextDouble(7.49, 7.51) : 20 + i % 60);
    cohort.covariate("SQUARE", i -> age[i] * age[i]);
    phenotypes(0.03);
    cohort.batches(500, 1500);
    variants(10, i -> i < 500);
    assertThat(assertRowsMatch().counts("Y0")).doesNotContainKey(REDUNDANT);
  }

  @Test
  void aHugePhenotypeOfAnUncalledSampleAndANearlyPerfectFit() throws IOException {
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    cohort.phenotype("HUGE", i -> i == 0 ? 1e12 : cohort.random.nextGaussian());
    cohort.phenotype("NEARLY", i -> age[i] + 1e-7 * cohort.random.nextGaussian());
    cohort.batches(1500);
    variants(10, i -> i != 0);
    assertRowsMatch();
  }

  @Test
  void aFitThatIsPerfectButForTheTablesDigits() throws IOException {
    double[] age = cohort.covariate("AGE", _ -> 400 + cohort.random.nextInt(300));
    cohort.batches(1500);
    cohort.variant(_ -> cohort.call(0.3));
    cohort.phenotype("Y", i -> 1e6 + age[i] / 10 + 0.3 * cohort.variants.getFirst()[i]);
    assertThat(new Reduction(cohort, folder).run().rows("Y").getFirst().note())
        .isEqualTo("PERFECT_FIT");
  }

  @Test
  void manyPhenotypesOfABirthCohortNeedNoMemoryOfTheirOwn() throws IOException {
    double[] age = cohort.covariate("AGE", i -> i < 60 ? 45 + i % 3 / 10.0 : 40 + i % 30);
    cohort.covariate("SQUARE", i -> age[i] * age[i]);
    for (int lab = 0; lab < 40; lab++) {
      cohort.phenotype("LAB" + lab, i -> i < 60 ? cohort.random.nextGaussian() : Double.NaN);
    }
    cohort.batches(60, 1500);
    variants(4, _ -> true);
    Reduction reduction = new Reduction(cohort, folder);
    reduction.memory = 1 << 20;
    assertRowsMatch(reduction.run());
  }

  private Reduction assertRowsMatch() throws IOException {
    return assertRowsMatch(new Reduction(cohort, folder).run());
  }

  private Reduction assertRowsMatch(Reduction reduction) {
    for (String phenotype : cohort.phenotypes) {
      assertRowsMatch(cohort, phenotype, reduction.rows(phenotype));
    }
    return reduction;
  }

  static void assertRowsMatch(Cohort cohort, String phenotype, List<Row> rows) {
    assertThat(rows).hasSameSizeAs(cohort.variants);
    for (Row row : rows) {
      assertMatches(row, new Regression(cohort, phenotype, cohort.variants.get(row.variant())));
    }
  }

  private static void assertMatches(Row row, Regression data) {
    double copies = Arrays.stream(data.g).sum();
    assertThat(row.samples()).isEqualTo(data.g.length);
    if (data.g.length - data.x.size() < 2) {
      assertThat(row.note()).isEqualTo("TOO_FEW_SAMPLES");
      return;
    }
    assertClose(row, row.frequency(), copies / 2 / data.g.length, 1e-6);
    assertClose(row, row.minorCount(), Math.min(copies, 2 * data.g.length - copies), 1e-3);
    if (data.isMonomorphic()) {
      assertThat(row.note()).isEqualTo("MONOMORPHIC");
      return;
    }
    double[] g = residual(data.g, data.x);
    double[] y = residual(residual(data.y, data.x), data.x);
    double beta = dot(g, y) / dot(g, g);
    double df = g.length - data.x.size() - 1;
    double error = Math.sqrt((dot(y, y) - beta * dot(g, y)) / df / dot(g, g));
    double t = beta / error;
    assertClose(row, row.beta(), beta, error);
    assertClose(row, row.error(), error, 0);
    assertClose(row, row.statistic(), t, 1);
    assertClose(
        row, row.log10P(), Math.log10(Beta.regularizedBeta(df / (df + t * t), df / 2, 0.5)), 1);
  }

  private static void assertClose(Row row, double found, double expected, double leastScale) {
    assertThat(found)
        .as("%s", row)
        .isCloseTo(expected, within(6e-6 * Math.max(Math.abs(expected), leastScale)));
  }
}

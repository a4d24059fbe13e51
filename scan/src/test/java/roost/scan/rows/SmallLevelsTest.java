package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.rows.Reduction.Row;

/** A disease's rows where a categorical covariate has levels of a few samples. */
class SmallLevelsTest {
  private static final int SETS = 200;

  @TempDir Path folder;

  private List<Row> scan(Cohort cohort) throws IOException {
    return new Reduction(cohort, folder).run().rows("CASE");
  }

  /** The first of each set is its case. Any further samples are two large levels. */
  private static Cohort matched(int size, int others) {
    Cohort cohort = new Cohort(SETS * size + others, 1);
    cohort.category("SET", i -> i < SETS * size ? i / size : SETS + i / 4 % 2);
    cohort.phenotype("CASE", i -> i % size == 0 ? 1 : 0);
    cohort.batches(cohort.samples);
    return cohort;
  }

  /** Only the sets with one carrier count, and there the case is that one by a binomial chance. */
  @ParameterizedTest
  @CsvSource({"2, 30, 30", "2, 60, 45", "2, 8, 8", "4, 10, 10", "4, 40, 22", "10, 3, 3"})
  void zAndPAreThoseOfTheExactTest(int size, int carriers, int cases) throws IOException {
    Cohort cohort = matched(size, 0);
    cohort.variant(i -> i / size < carriers && i % size == (i / size < cases ? 0 : 1) ? 1 : 0);
    Row row = scan(cohort).getFirst();
    double chance = 1.0 / size;
    double excess = cases - carriers * chance;
    assertThat(row.statistic())
        .isCloseTo(excess / Math.sqrt(carriers * chance * (1 - chance)), withinPercentage(0.1));
    BinomialDistribution counts = new BinomialDistribution(null, carriers, chance);
    double exact =
        IntStream.rangeClosed(0, carriers)
            .filter(count -> Math.abs(count - carriers * chance) > excess - 1e-9)
            .mapToDouble(counts::probability)
            .sum();
    assertThat(row.log10P()).isCloseTo(Math.log10(exact), within(0.15 - 0.03 * Math.log10(exact)));
  }

  @ParameterizedTest
  @CsvSource({"2, 0", "4, 0", "2, 0.1"})
  void nullRowsHaveAChiSquareOfOne(int size, double missing) throws IOException {
    Cohort cohort = matched(size, 0);
    double[] age =
        cohort.covariate("AGE", i -> cohort.random.nextGaussian() + (i % size == 0 ? 1 : 0));
    for (int left = 1500; left > 0; left--) {
      cohort.variant(i -> cohort.sometimesMissing(missing, cohort.call(0.3 + 0.05 * age[i])));
    }
    List<Row> rows = scan(cohort);
    assertThat(meanChiSquare(rows)).isBetween(0.85, 1.15);
    assertThat(Levels.excess(rows.stream().map(Row::log10P).toList())).isEmpty();
  }

  private static double meanChiSquare(List<Row> rows) {
    return rows.stream().mapToDouble(row -> row.statistic() * row.statistic()).average().orElse(0);
  }

  @Test
  void soHaveThosePrivateToAFewPairsOfALargeCohort() throws IOException {
    Cohort cohort = matched(2, 24_000);
    for (int left = 300; left > 0; left--) {
      cohort.variant(i -> i < 2 * SETS ? cohort.call(0.2) : 0);
    }
    assertThat(meanChiSquare(scan(cohort))).isBetween(0.7, 1.3);
  }

  @Test
  void andThoseOfABatchThatHasTwoSamplesOfEachLargeLevel() throws IOException {
    Cohort cohort = new Cohort(120 * SETS, 1);
    cohort.category("SET", i -> i / 2 % SETS);
    cohort.phenotype("CASE", i -> i % 2);
    cohort.batches(2 * SETS, cohort.samples);
    for (int left = 300; left > 0; left--) {
      cohort.variant(i -> i < 2 * SETS ? cohort.call(0.2) : Double.NaN);
    }
    cohort.variant(_ -> cohort.call(0.2));
    assertThat(meanChiSquare(scan(cohort))).isBetween(0.7, 1.3);
  }

  /** Each sample's genotype is drawn as it is among cases or controls at that odds ratio. */
  @ParameterizedTest
  @CsvSource({"2, 0.7", "2, 1.5", "4, 0.7", "4, 1.5", "40, 1"})
  void betaIsTheLogOddsRatio(int size, double effect) throws IOException {
    Cohort cohort = matched(size, 0);
    double ofCases = 1 / (1 + 4 * Math.exp(-effect));
    for (int left = 60; left > 0; left--) {
      cohort.variant(i -> cohort.call(i % size == 0 ? ofCases : 0.2));
    }
    assertThat(scan(cohort).stream().mapToDouble(Row::beta).average().orElseThrow())
        .isCloseTo(effect, withinPercentage(10));
  }

  /** With one case a set, the conditional likelihood is that of a choice by the softmax. */
  @ParameterizedTest
  @CsvSource({"2, 0", "3, 0.1", "6, 0", "6, 0.1", "30, 0"})
  void zIsThatOfConditionalLogisticRegression(int size, double missing) throws IOException {
    Cohort cohort = matched(size, 0);
    double[] age =
        cohort.covariate("AGE", i -> cohort.random.nextGaussian() + (i % size == 0 ? 1 : 0));
    for (int left = 30; left > 0; left--) {
      double effect = left * 0.005;
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  missing, cohort.call(0.2 + 0.04 * age[i] + (i % size == 0 ? effect : 0))));
    }
    for (Row row : scan(cohort)) {
      double z = conditionalZ(size, age, cohort.variants.get(row.variant()));
      assertThat(row.statistic()).as("%s", row).isCloseTo(z, within(0.1 + 0.03 * Math.abs(z)));
    }
  }

  private static double conditionalZ(int size, double[] x, double[] g) {
    double slope = 0;
    for (int steps = 0; ; steps++) {
      double[] scores = new double[2];
      double[][] information = new double[2][2];
      for (int first = 0; first < x.length; first += size) {
        if (!Double.isNaN(g[first])) {
          int[] set = IntStream.range(first, first + size).filter(i -> g[i] >= 0).toArray();
          addSet(set, slope, new double[][] {x, g}, scores, information);
        }
      }
      if (steps == 20) {
        double explained = information[0][1] * information[0][1] / information[0][0];
        return scores[1] / Math.sqrt(information[1][1] - explained);
      }
      slope += scores[0] / information[0][0];
    }
  }

  private static void addSet(
      int[] set, double slope, double[][] columns, double[] scores, double[][] information) {
    double total = IntStream.of(set).mapToDouble(i -> Math.exp(slope * columns[0][i])).sum();
    ToDoubleFunction<IntToDoubleFunction> mean =
        value ->
            IntStream.of(set)
                .mapToDouble(i -> Math.exp(slope * columns[0][i]) / total * value.applyAsDouble(i))
                .sum();
    for (int j = 0; j < 2; j++) {
      double[] one = columns[j];
      double ofOne = mean.applyAsDouble(i -> one[i]);
      scores[j] += one[set[0]] - ofOne;
      for (int k = 0; k < 2; k++) {
        double[] other = columns[k];
        information[j][k] += mean.applyAsDouble(i -> (one[i] - ofOne) * other[i]);
      }
    }
  }

  @Test
  void noRowDependsOnTheReducers() throws IOException {
    Cohort cohort = matched(3, 0);
    cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    for (int left = 40; left > 0; left--) {
      double missing = left % 2 * 0.05;
      cohort.variant(_ -> cohort.sometimesMissing(missing, cohort.call(0.1)));
    }
    Reduction split = new Reduction(cohort, folder);
    split.reducers = 7;
    split.seed = 5;
    assertThat(split.run().rows("CASE")).isEqualTo(scan(cohort));
  }
}

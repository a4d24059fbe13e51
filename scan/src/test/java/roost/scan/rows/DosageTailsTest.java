package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.rows.Reduction.Row;
import roost.scan.stats.Result.Tier;
import roost.testing.KnownBug;

/** Holds case/control P for dosages, from vague to whole, to an exact convolution of U. */
class DosageTailsTest {
  private static final int SAMPLES = 2000;
  private static final double FREQUENCY = 0.008;

  /** Of the convolution's grid. */
  private static final int POINTS_PER_COPY = 500;

  private static final int MOST_COPIES = 15;

  @TempDir Path folder;

  /**
   * @param clarity how many standard deviations tell the alleles apart, in the imputation
   * @param slack how much nearer 0 the tail may start, since U still moves in steps
   */
  @ParameterizedTest
  @CsvSource({
    "1.5, 100, 0",
    "2, 100, 0",
    "3, 100, 0",
    "4, 100, 0",
    "3, 600, 0",
    "3, 8, 0.5",
    "5, 8, 1",
    "5, 100, 0.25",
    "7, 100, 1",
    "20, 100, 1"
  })
  void pIsNearTheExactTail(double clarity, int cases, double slack) throws IOException {
    Cohort cohort = new Cohort(SAMPLES, 7);
    double[] y = cohort.phenotype("CASE", i -> i < cases ? 1 : 0);
    cohort.batches(SAMPLES);
    for (int variant = 0; variant < 16; variant++) {
      double amongCases = FREQUENCY + (1 + variant % 4) * Math.min(0.7 / cases + 0.006, 0.06);
      cohort.variant(i -> dosage(cohort, i < cases ? amongCases : FREQUENCY, clarity));
    }
    List<Row> rows =
        new Reduction(cohort, folder)
            .run().rows("CASE").stream().filter(row -> Math.abs(row.statistic()) >= 1.95).toList();
    assertThat(rows).hasSizeGreaterThan(4);
    rows.parallelStream()
        .forEach(
            row -> {
              DoubleUnaryOperator exact = log10Tails(cohort.variants.get(row.variant()), y);
              assertThat(row.log10P())
                  .as("%s", row)
                  .isBetween(
                      1.03 * exact.applyAsDouble(0) - 0.15,
                      0.97 * exact.applyAsDouble(slack) + 0.15);
            });
  }

  @Test
  @KnownBug("The exact tail falls across each lump of U, which the saddlepoint can't follow")
  void soItIsWithoutSlackForNearlyWholeDosages() throws IOException {
    pIsNearTheExactTail(7, 100, 0);
  }

  /** Beside a group without cases, every row takes a draw. */
  @ParameterizedTest
  @CsvSource({"0, STEP", "300, DRAWN"})
  void quickRowsAgreeWithTheFullFits(int withoutCases, Tier tier) throws IOException {
    Cohort cohort = new Cohort(30_000, 8);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    if (withoutCases > 0) {
      cohort.covariate("GROUP", i -> i < withoutCases ? 1 : 0);
    }
    double[] y =
        cohort.phenotype("CASE", i -> i < withoutCases ? 0 : cohort.isCase(age[i] / 2 - 4.5));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 60; variant++) {
      double clarity = cohort.logUniform(1.5, 12);
      cohort.variant(i -> dosage(cohort, (1 + y[i]) * FREQUENCY, clarity));
    }
    assertThat(TiersTest.check(cohort, folder).tails.get(tier)).isGreaterThan(10);
  }

  /** The chances of two alleles, each given a noisy sign of it, in hundredths. */
  private static double dosage(Cohort cohort, double frequency, double clarity) {
    double sum = 0;
    for (int allele = 0; allele < 2; allele++) {
      double truth = cohort.random.nextDouble() < frequency ? 0.5 : -0.5;
      double evidence = clarity * (clarity * truth + cohort.random.nextGaussian());
      sum += 1 / (1 + (1 - FREQUENCY) / FREQUENCY * Math.exp(-evidence));
    }
    return Math.rint(100 * sum) / 100;
  }

  /** Of U = Σ(g − mean)(Y − μ), by how much nearer 0 than the observed U they start. */
  private static DoubleUnaryOperator log10Tails(double[] g, double[] y) {
    double mean = Arrays.stream(g).average().orElseThrow();
    double chance = Arrays.stream(y).average().orElseThrow();
    int zero = MOST_COPIES * POINTS_PER_COPY;
    double[] chances = new double[4 * zero];
    chances[zero] = 1;
    double[] next = new double[chances.length];
    double expected = 0;
    double observed = 0;
    for (int i = 0; i < g.length; i++) {
      int move = (int) Math.rint((g[i] - mean) * POINTS_PER_COPY);
      expected += move * chance;
      observed += move * y[i];
      for (int at = 2 * POINTS_PER_COPY; at < chances.length - POINTS_PER_COPY; at++) {
        // The floor keeps clear of subnormal numbers, which are slow.
        next[at] = (1 - chance) * chances[at] + chance * chances[at - move] + 1e-200;
      }
      System.arraycopy(next, 0, chances, 0, chances.length);
    }
    double centre = zero + expected;
    double distance = Math.abs(observed - expected) - 0.5;
    return nearer -> {
      double sum = 0;
      for (int at = 0; at < chances.length; at++) {
        sum += Math.abs(at - centre) >= distance - nearer * POINTS_PER_COPY ? chances[at] : 0;
      }
      return Math.log10(sum);
    };
  }
}

package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import roost.api.BadInputException;

/**
 * Holds every row of random designs to its accuracy. Try others with -Dseed, -Ddesigns, -Dsamples.
 */
class RandomDesignsTest {
  @TempDir Path folder;

  static LongStream seeds() {
    long first = 100_000 * Long.getLong("seed", 1);
    return LongStream.range(first, first + Long.getLong("designs", 40));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void everyRowIsThatOfAFullFit(long seed) throws IOException {
    assertRowsMatch(seed, Integer.getInteger("samples", 2500));
  }

  /** The steps lead to a saddle, which only rounding would make them leave. */
  @Test
  void firthsFitGoesOnPastASaddle() throws IOException {
    assertRowsMatch(501_943, 1500);
  }

  @Test
  void firthsFitDoesNotStopWhereItsStepsOnlyShrinkForAWhile() throws IOException {
    assertRowsMatch(600_466, 400);
  }

  @Test
  void tinyDosagesInASmallStudy() throws IOException {
    assertRowsMatch(601_959, 400);
    assertRowsMatch(605_006, 400);
  }

  @Test
  void strongEffectsInASmallStudy() throws IOException {
    assertRowsMatch(603_181, 400);
    assertRowsMatch(604_329, 400);
  }

  /**
   * With 50 digits, it has peaks at −0.2891931 and 19.252205. The oracle once saw only the second.
   */
  @Test
  void firthsLikelihoodMayHaveTwoPeaks() throws IOException {
    assertRowsMatch(100_146, 100);
    assertThat(plain(new RandomDesign(100_146, 100, 30).cohort).run().rows("CASE"))
        .anySatisfy(row -> assertThat(row.beta()).isCloseTo(-0.2891931, withinPercentage(0.1)));
  }

  /** The exact P is 0.0117. With 50 digits, a whole step of one copy gives 0.0184707. */
  @Test
  void vagueHaploidDosagesDoNotMoveInTwos() throws IOException {
    Cohort cohort = new RandomDesign(100_261, 100, 30).cohort;
    assertThat(new Reduction(cohort, folder).run().rows("CASE").get(6).log10P())
        .isBetween(Math.log10(0.0117), Math.log10(0.0184707));
    assertRowsMatch(100_261, 100);
  }

  /** Each Z is from Newton's method with 60 digits. The oracle once stopped short here. */
  @ParameterizedTest
  @CsvSource({"20913, 22, -10.160489", "21135, 3, -5.425555"})
  void farOutliersOfAStrongCovariate(long seed, int variant, double z) throws IOException {
    Cohort cohort = new RandomDesign(seed, 8000, variant + 1).cohort;
    assertThat(new Reduction(cohort, folder).run().rows("CASE").getLast().statistic())
        .isCloseTo(z, withinPercentage(1));
    assertThat(new LogisticOracle(new Regression(cohort, "CASE", cohort.variants.getLast())).z())
        .isCloseTo(z, withinPercentage(0.01));
  }

  /** These designs may have small levels, for which the oracle doesn't allow. */
  private Reduction plain(Cohort cohort) {
    Reduction reduction = new Reduction(cohort, folder);
    reduction.conditional = false;
    return reduction;
  }

  private void assertRowsMatch(long seed, int samples) throws IOException {
    Cohort cohort = new RandomDesign(seed, samples, 30).cohort;
    cohort.studentP = true;
    Reduction reduction = plain(cohort);
    try {
      reduction.run();
    } catch (BadInputException e) {
      assertThat(e).hasMessageContaining("is collinear");
      abort("The table is refused");
    }
    assertThat(reduction.rows("CASE")).hasSameSizeAs(cohort.variants);
    assertThat(new CaseControlJudge(cohort, "CASE").misses(reduction.rows("CASE")))
        .as("Design %d", seed)
        .isEmpty();
    LinearRowsTest.assertRowsMatch(cohort, "LEVEL", reduction.rows("LEVEL"));
  }
}

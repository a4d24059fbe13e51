package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import roost.scan.stats.Result.Tier;

/**
 * Holds rows in the tails to the full fits, in studies that are large enough for the first tier.
 * Try others with -Dseed, -Ddesigns, -Dsamples and -Dvariants.
 */
class CarrierTailsTest {
  @TempDir Path folder;

  static LongStream seeds() {
    long first = 1_000_000 * Long.getLong("seed", 1);
    return LongStream.range(first, first + Long.getLong("designs", 3));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("seeds")
  void randomBiobanks(long seed) throws IOException {
    Cohort cohort =
        biobank(seed, Integer.getInteger("samples", 12_000), Integer.getInteger("variants", 30));
    assertThat(TiersTest.check(cohort, folder).tiers).containsKey(Tier.STEP);
  }

  @Test
  void mostTailsNeedNoDraw() throws IOException {
    Cohort cohort = new Cohort(20_000, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(0.5 * age[i] - 3));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 40; variant++) {
      double frequency = cohort.logUniform(0.0006, 0.4);
      double ratio = 1 + 2.8 / Math.sqrt(2 * frequency * 1000);
      double quality = variant % 8 == 0 ? 0.9 : 1;
      cohort.variant(i -> cohort.imputed(frequency * (y[i] == 1 ? ratio : 1), quality));
    }
    TierCheck check = TiersTest.check(cohort, folder);
    assertThat(check.differing).isEmpty();
    assertThat(check.tails.getOrDefault(Tier.STEP, 0)).isGreaterThanOrEqualTo(20);
    assertThat(check.inDoubles).isZero();
  }

  /** Their spreads are many times the mean, and so are the plain bounds on Firth's penalty. */
  @Test
  void farAncestriesKeepARareDiseasesTailsFromTheDraw() throws IOException {
    Cohort cohort = new Cohort(20_000, 1);
    for (int group = 0; group < 6; group++) {
      int own = group;
      cohort.covariate("PC" + own, i -> (i % 30 == own ? 1 : 0) + cohort.random.nextGaussian() / 9);
    }
    double[] y = cohort.phenotype("CASE", _ -> cohort.isCase(-4.2));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 40; variant++) {
      double frequency = cohort.logUniform(0.001, 0.02);
      double ratio = 1 + 2.8 / Math.sqrt(2 * frequency * 300);
      double ofFirst = variant % 3 == 0 ? 6 : 1;
      double quality = variant % 2 == 0 ? 0.9 : 1;
      cohort.variant(
          i ->
              cohort.imputed(
                  frequency * (y[i] == 1 ? ratio : 1) * (i % 30 == 0 ? ofFirst : 1), quality));
    }
    TierCheck check = TiersTest.check(cohort, folder);
    assertThat(check.differing).isEmpty();
    assertThat(check.tails.getOrDefault(Tier.STEP, 0)).isGreaterThanOrEqualTo(24);
  }

  /** A draw leaves their V in doubt by 2%, which is too much where an effect takes most of it. */
  @Test
  void denseDosagesOfARareAlleleGetTheirExactProducts() throws IOException {
    Cohort cohort = new Cohort(20_000, 1);
    double[] age = cohort.covariate("AGE", _ -> cohort.random.nextGaussian());
    double[] y = cohort.phenotype("CASE", i -> cohort.isCase(0.5 * age[i] - 3.2));
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 16; variant++) {
      cohort.variant(
          i ->
              cohort.random.nextDouble() < (y[i] == 1 ? 0.001 : 0.011)
                  ? 0.9
                  : cohort.random.nextInt(5) == 0 ? 0.01 : 0);
    }
    TierCheck check = TiersTest.check(cohort, folder);
    assertThat(check.differing).isEmpty();
    assertThat(check.tails.getOrDefault(Tier.STEP, 0)).isGreaterThanOrEqualTo(3);
  }

  /**
   * With so many cases, the uncalled samples' Σμ is far from their Σw. They come in matched pairs,
   * so the first step is short enough.
   */
  @ParameterizedTest(name = "one in {0} missing, {1} of the spread")
  @CsvSource({"5, 0.15", "5, 0.45", "3, 1"})
  void missingCallsOfACommonDisease(int period, double spread) throws IOException {
    Cohort cohort = new Cohort(10_000, 4);
    cohort.covariate("AGE", i -> (i >> 1) % 31);
    double[] y = cohort.phenotype("CASE", i -> i % 2);
    cohort.batches(cohort.samples);
    for (int variant = 0; variant < 12; variant++) {
      double gap = (2.5 + 0.35 * variant) * Math.sqrt(0.15 / cohort.samples);
      cohort.variant(
          i -> {
            double copies = 0.9 + spread * (cohort.call(0.45 + (2 * y[i] - 1) * gap) - 0.9);
            return (i >> 1) % period == 0 ? Double.NaN : Math.rint(1000 * copies) / 1000;
          });
    }
    TierCheck check = TiersTest.check(cohort, folder);
    assertThat(check.differing).isEmpty();
    assertThat(check.tails.getOrDefault(Tier.STEP, 0)).isPositive();
    assertThat(check.hits).isPositive();
  }

  /** It has a minority with its own risk and alleles, and effects that give |Z| up to about 4. */
  static Cohort biobank(long seed, int samples, int variants) {
    Cohort cohort = new Cohort(samples, new Random(seed).nextLong());
    Random random = cohort.random;
    double share = cohort.logUniform(0.01, 0.4);
    double[] minority = cohort.draw(_ -> random.nextDouble() < share ? 1 : 0);
    cohort.covariate("PC", i -> minority[i] + 0.1 * random.nextGaussian());
    double ofMinority = random.nextGaussian();
    double[] risk = cohort.draw(i -> ofMinority * minority[i]);
    for (int j = random.nextInt(6); j >= 0; j--) {
      double slope = cohort.logUniform(0.05, 1.2);
      boolean skewed = random.nextInt(3) == 0;
      double[] x =
          cohort.covariate("C" + j, _ -> skewed ? random.nextExponential() : random.nextGaussian());
      Arrays.setAll(risk, i -> risk[i] + slope * (skewed ? x[i] / 2 - 0.5 : x[i]));
    }
    if (random.nextInt(3) == 0) {
      cohort.category("SITE", _ -> random.nextInt(6));
    }
    double level = Math.log(cohort.logUniform(200.0 / samples, 2));
    double[] y =
        cohort.phenotype(
            "CASE", i -> cohort.sometimesMissing(0.03, cohort.isCase(level + risk[i])));
    double cases = Arrays.stream(y).filter(outcome -> outcome == 1).count();
    cohort.batches(samples / 3, samples);
    for (int variant = 0; variant < variants; variant++) {
      addVariant(cohort, y, minority, risk, cases * (1 - cases / samples));
    }
    return cohort;
  }

  private static void addVariant(
      Cohort cohort, double[] y, double[] minority, double[] risk, double weight) {
    Random random = cohort.random;
    double usual = cohort.logUniform(2.0 / cohort.samples, 0.5);
    double ofMinority = random.nextInt(3) == 0 ? random.nextDouble(-2, 5) : 0;
    double ofRisk = random.nextInt(5) == 0 ? random.nextDouble(-0.5, 0.5) : 0;
    double size = random.nextDouble(1.5, 4) / Math.sqrt(2 * usual * weight);
    double effect = Math.log1p(size) * (random.nextInt(3) == 0 ? -1 : 1);
    double quality = random.nextInt(3) == 0 ? random.nextDouble(0.3, 1) : 1;
    double missing = quality < 1 || random.nextBoolean() ? 0 : 0.015;
    boolean haploid = random.nextInt(10) == 0;
    cohort.variant(
        i -> {
          double odds =
              usual
                  * Math.exp(
                      ofMinority * minority[i] + ofRisk * risk[i] + (y[i] == 1 ? effect : 0));
          double frequency = odds / (1 - usual + odds);
          return cohort.sometimesMissing(
              missing,
              haploid
                  ? (random.nextDouble() < frequency ? 2 : 0)
                  : cohort.imputed(frequency, quality));
        });
  }
}

package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.apache.commons.math3.stat.correlation.PearsonsCorrelation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.rows.Reduction.Row;
import roost.scan.sums.Layout;

/** Holds each row to the tolerances of docs/statistics.md, against fits on its called samples. */
class CaseControlRowsTest {
  private static final long SEED = Long.getLong("seed", 1);

  @TempDir Path folder;

  private Cohort cohort;
  private double[] ancestry;
  private double[] risk;
  private double[] y;

  private void people(int samples) {
    cohort = new Cohort(samples, SEED);
    double[] age = cohort.covariate("AGE", _ -> Math.rint(cohort.random.nextGaussian(57, 8)));
    double[] sex = cohort.covariate("SEX", _ -> cohort.random.nextInt(2));
    ancestry = cohort.covariate("PC1", _ -> Math.clamp(cohort.random.nextGaussian(), -3, 3));
    risk = cohort.draw(i -> 0.06 * (age[i] - 57) + 0.4 * (sex[i] - 0.5) + 0.4 * ancestry[i]);
  }

  private void disease(IntToDoubleFunction logOdds) {
    y =
        cohort.phenotype(
            "Y",
            i -> cohort.sometimesMissing(0.03, cohort.isCase(logOdds.applyAsDouble(i) + risk[i])));
  }

  /** Of every frequency. Some follow ancestry, some have REF as the rare allele, some an effect. */
  private void variants(int count, double missing, boolean dosages, IntPredicate listed) {
    for (int made = 0; made < count; made++) {
      int variant = cohort.variants.size();
      double frequency = cohort.logUniform(0.5 / cohort.samples, 0.5);
      double gradient = variant % 3 == 0 ? 0.25 : 0;
      double enrichment = variant % 2 == 0 ? 1 : cohort.logUniform(0.3, 1 / Math.sqrt(frequency));
      boolean turned = variant % 7 == 0;
      cohort.variant(
          i -> {
            double g =
                cohort.call(
                    frequency * (1 + gradient * ancestry[i]) * (y[i] == 1 ? enrichment : 1));
            if (dosages) {
              g =
                  Math.rint(100 * Math.abs(g - Math.pow(cohort.random.nextDouble(), 200) / 2))
                      / 100;
            }
            return listed.test(i)
                ? cohort.sometimesMissing(missing, turned ? 2 - g : g)
                : Double.NaN;
          });
    }
  }

  @ParameterizedTest
  @CsvSource({
    "80, 0, 0.05, false",
    "3000, 0, 0.02, false",
    "3000, 2.5, 0.02, false",
    "8000, -4.8, 0.02, false",
    "8000, -4.8, 0.02, true",
    "3000, -1, 0.3, true",
    "12000, -6.4, 0.01, false"
  })
  void scatteredMissingCalls(int samples, double logOdds, double missing, boolean dosages)
      throws IOException {
    people(samples);
    disease(_ -> logOdds);
    cohort.batches(samples / 3, samples);
    variants(120, missing, dosages, _ -> true);
    assertRowsMatch();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0.05, false", "0.05, true"})
  void withoutCovariatesZIsTheTrendTestsToItsLastDigits(double missing, boolean dosages)
      throws IOException {
    people(3000);
    cohort.covariates.clear();
    disease(_ -> -0.5);
    cohort.batches(1000, 3000);
    variants(40, missing, dosages, _ -> true);
    variants(20, missing, dosages, i -> i >= 1000);
    List<Row> rows = new Reduction(cohort, folder).run().rows("Y");
    assertThat(rows)
        .filteredOn(row -> row.note().equals("."))
        .hasSizeGreaterThan(45)
        .allSatisfy(
            row -> {
              Regression data = new Regression(cohort, "Y", cohort.variants.get(row.variant()));
              double z =
                  new PearsonsCorrelation().correlation(data.g, data.y) * Math.sqrt(data.y.length);
              assertThat(row.statistic()).isCloseTo(z, within(1e-5 * Math.abs(z) + 1e-9));
            });
  }

  @Test
  void aBiobanksTableOfWhichMostlyCasesAreGenotyped() throws IOException {
    people(20_000);
    disease(i -> i < 1500 ? 0 : -7);
    cohort.batches(1500);
    variants(120, 0.02, false, _ -> true);
    assertRowsMatch();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void variantsThatOnlyABatchRichInCasesHasOrLacks(boolean siteIsCovariate) throws IOException {
    people(7000);
    disease(i -> i < 1000 ? 0 : -4.6);
    if (siteIsCovariate) {
      cohort.category("SITE", i -> i < 1000 ? 0 : 1);
    }
    cohort.batches(1000, 4000, 7000);
    variants(50, 0.02, false, i -> i < 1000);
    variants(30, 0.02, false, i -> i >= 1000);
    variants(30, 0.02, false, i -> i < 4000);
    assertRowsMatch();
  }

  /** Every variant then has its own null model, a short way from the phenotype's. */
  @ParameterizedTest
  @CsvSource({"-0.5", "-2.5"})
  void eachVariantInOtherBatchesWithManyCovariates(double logOdds) throws IOException {
    people(4000);
    for (int j = 0; j < 6; j++) {
      cohort.covariate("SKEWED" + j, _ -> cohort.random.nextExponential());
    }
    disease(_ -> logOdds);
    cohort.batches(IntStream.rangeClosed(1, 20).map(batch -> 200 * batch).toArray());
    for (int variant = 0; variant < 100; variant++) {
      int listed = cohort.random.nextInt() | (variant % 2 == 0 ? 0 : cohort.random.nextInt());
      variants(1, 0.02, false, i -> (listed >> (i / 200) & 1) == 1);
    }
    assertRowsMatch();
  }

  /** A short step in the slope is a long one for such a sample. */
  @ParameterizedTest
  @CsvSource({"30", "100", "1000"})
  void aControlWhoseCovariateLiesFarOut(double value) throws IOException {
    cohort = new Cohort(6000, SEED);
    ancestry = cohort.draw(_ -> Math.clamp(cohort.random.nextGaussian(), -3, 3));
    cohort.covariate("PC1", i -> i == 7 ? value : ancestry[i]);
    risk = cohort.draw(i -> i == 7 ? -100 : 0.05 * ancestry[i]);
    disease(_ -> -2);
    cohort.batches(IntStream.rangeClosed(1, 12).map(batch -> 500 * batch).toArray());
    for (int variant = 0; variant < 60; variant++) {
      int listed = cohort.random.nextInt();
      double enrichment = variant % 5 == 0 ? 1.3 : 1;
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  (listed >> (i / 500) & 1) + 0.02,
                  cohort.call((0.3 + 0.08 * ancestry[i]) * (y[i] == 1 ? enrichment : 1))));
    }
    assertRowsMatch();
  }

  @Test
  void callsThatAreMissingMoreOftenInCases() throws IOException {
    people(4000);
    disease(_ -> -2);
    cohort.batches(4000);
    for (double share : new double[] {0.03, 0.1, 0.2, 0.6}) {
      variants(30, 0.01, false, i -> y[i] != 1 || cohort.random.nextDouble() > share);
    }
    assertRowsMatch();
  }

  @Test
  void sitesWithFewCasesOrNoneAndAllelesOfOneSite() throws IOException {
    people(3000);
    double[] site = cohort.category("SITE", _ -> (int) cohort.logUniform(1, 13));
    disease(i -> site[i] == 5 ? -100 : site[i] > 8 ? -4 : -2.5);
    cohort.batches(1000, 3000);
    variants(50, 0.02, false, _ -> true);
    for (int variant = 0; variant < 36; variant++) {
      int home = 1 + variant % 12;
      double frequency = cohort.logUniform(0.005, 0.2);
      cohort.variant(
          i ->
              cohort.sometimesMissing(
                  0.02, site[i] == home ? cohort.call(y[i] == 1 ? 3 * frequency : frequency) : 0));
    }
    assertRowsMatch();
  }

  @Test
  void carriersWhoAreNearlyAllCasesBesideStrongCovariates() throws IOException {
    people(1700);
    disease(i -> 0.5 * risk[i]);
    cohort.batches(1700);
    for (int variant = 0; variant < 200; variant++) {
      double ofCases = cohort.logUniform(0.03, 0.15);
      cohort.variant(i -> cohort.call(y[i] == 1 ? ofCases : 0.001));
    }
    assertRowsMatch();
  }

  @Test
  void dosagesWhoseRarerAlleleIsTheCommonerAmongThePhenotypesSamples() throws IOException {
    people(7000);
    y = cohort.phenotype("Y", i -> i < 5000 ? Double.NaN : cohort.isCase(risk[i] / 3 - 1));
    cohort.batches(5000, 7000);
    for (int variant = 0; variant < 20; variant++) {
      cohort.variant(i -> cohort.imputed(i < 5000 ? 0.2 : y[i] == 1 ? 0.85 : 0.82, 0.5));
    }
    assertRowsMatch();
  }

  @Test
  void hitsBesideAClinicOfMostlyCases() throws IOException {
    people(12_000);
    disease(i -> (i < 900 ? 2.2 : -3.2) - 0.7 * risk[i]);
    cohort.category("SITE", i -> i < 900 ? 0 : 1);
    cohort.batches(900, 12_000);
    for (int variant = 0; variant < 10; variant++) {
      cohort.variant(i -> cohort.call((i < 900 ? 0.024 : 0.04) * (y[i] == 1 ? 1.7 : 1)));
    }
    assertRowsMatch();
  }

  /** The code's samples get no weight, and the slope is then that of the others. */
  @ParameterizedTest
  @CsvSource({"1", "300"})
  void aHugeCodeThatOnlyControlsHave(int coded) throws IOException {
    cohort = new Cohort(2000, SEED);
    double[] drug = cohort.covariate("DRUG", i -> i < coded ? 999_999 : cohort.random.nextInt(2));
    y = cohort.phenotype("Y", i -> cohort.isCase(-1.5 * drug[i]));
    cohort.batches(300, 2000);
    for (int variant = 0; variant < 12; variant++) {
      int first = variant % 2 * 300;
      double effect = variant % 3 * 0.05;
      cohort.variant(
          i -> i < first ? Double.NaN : cohort.call((drug[i] == 1 ? 0.4 : 0.2) + effect * y[i]));
    }
    assertRowsMatch();
  }

  @Test
  void aGenotypeThatIsASiteWithoutCasesIsMonomorphic() throws IOException {
    people(600);
    cohort.category("SITE", i -> Math.floorDiv(i, 200));
    disease(i -> i < 200 ? -100 : -1);
    cohort.batches(600);
    cohort.variant(i -> i < 200 ? 1 : 0);
    assertThat(new Reduction(cohort, folder).run().rows("Y").getFirst().note())
        .isEqualTo("MONOMORPHIC");
  }

  @Test
  void carriersWithoutACaseNeverClaimAHarmfulEffect() throws IOException {
    cohort = new Cohort(4000, SEED);
    cohort.phenotype("Y", i -> i < 8 ? 1 : 0);
    cohort.batches(4000);
    IntStream.of(1, 3, 10, 50)
        .forEach(carriers -> cohort.variant(i -> i >= 4000 - carriers ? 1 : 0));
    assertThat(new Reduction(cohort, folder).run().rows("Y"))
        .hasSize(4)
        .allMatch(row -> row.beta() < 0 && row.beta() / row.error() > -0.4);
  }

  /** Without covariates, the chance that so many carriers have so many cases is binomial. */
  @ParameterizedTest
  @CsvSource({"500, 1", "500, 2", "100, 1", "10, 1", "2, 2"})
  void noCountOfCarriersReachesALevelOverTwiceTooOften(int oneCaseIn, int copies)
      throws IOException {
    cohort = new Cohort(5000, SEED);
    int cases = 5000 / oneCaseIn;
    cohort.phenotype("Y", i -> i < cases ? 1 : 0);
    cohort.batches(5000);
    List<Double> chances = new ArrayList<>();
    for (int carriers : IntStream.rangeClosed(1, 60).filter(n -> n < 25 || n % 6 == 0).toArray()) {
      BinomialDistribution binomial = new BinomialDistribution(null, carriers, 1.0 / oneCaseIn);
      int least = binomial.inverseCumulativeProbability(0.98);
      for (int ill = least; ill <= Math.min(carriers, least + 3); ill++) {
        int from = cases - ill;
        cohort.variant(i -> i >= from && i < from + carriers ? copies : 0);
        chances.add(1 - binomial.cumulativeProbability(ill - 1));
      }
    }
    assertThat(new Reduction(cohort, folder).run().rows("Y"))
        .filteredOn(row -> row.log10P() <= -2)
        .hasSizeGreaterThan(30)
        .allMatch(row -> chances.get(row.variant()) <= 2 * Math.pow(10, row.log10P()));
  }

  /** With 300 carriers P is the saddlepoint's, and with 15 it is enumerated. */
  @ParameterizedTest
  @CsvSource({
    "15, 15, 1",
    "15, 0, 2",
    "15, 7, 1",
    "15, 7, 2",
    "40, 2, 2",
    "300, 0, 2",
    "300, 0, 3"
  })
  void fewCasesAmongCarriersGetAboutTheirChance(int carriers, int homozygous, int ill)
      throws IOException {
    cohort = new Cohort(30_000, SEED);
    cohort.phenotype("Y", i -> i < 6 ? 1 : 0);
    cohort.batches(30_000);
    int end = 6 - ill + carriers;
    cohort.variant(i -> i < 6 - ill || i >= end ? 0 : i >= end - homozygous ? 2 : 1);
    int seen = homozygous == carriers ? 2 * ill : ill;
    BinomialDistribution ones = new BinomialDistribution(null, carriers - homozygous, 0.0002);
    BinomialDistribution twos = new BinomialDistribution(null, homozygous, 0.0002);
    double exact =
        Math.log10(
            IntStream.rangeClosed(0, homozygous)
                .mapToDouble(
                    k -> twos.probability(k) * (1 - ones.cumulativeProbability(seen - 2 * k - 1)))
                .sum());
    assertThat(new Reduction(cohort, folder).run().rows("Y").getFirst().log10P())
        .isCloseTo(exact, within(0.1));
  }

  @Test
  void aPenetrantAlleleHasAPBeyondTheLeastDouble() throws IOException {
    cohort = new Cohort(60_000, SEED);
    cohort.phenotype("Y", i -> i < 200 ? 1 : 0);
    cohort.batches(60_000);
    cohort.variant(i -> i < 180 ? 1 : 0);
    assertThat(new Reduction(cohort, folder).run().rows("Y").getFirst().log10P())
        .isCloseTo(180 * Math.log10(200.0 / 60_000), withinPercentage(3));
  }

  /** The last two columns share samples with the others, and so stay columns. */
  @Test
  void indicatorsOfBatchesBecomeLevels() throws IOException {
    people(3000);
    IntStream.range(0, 6).forEach(j -> cohort.covariate("B" + j, i -> i / 300 == j ? 1 : 0));
    cohort.covariate("SMOKES", i -> i % 3 == 0 ? 1 : 0);
    cohort.covariate("DRINKS", i -> i % 3 == 1 ? 1 : 0);
    disease(i -> i < 300 ? -30 : i / 300 % 2 - 2.5);
    cohort.batches(600, 3000);
    variants(20, 0.02, false, _ -> true);
    variants(10, 0.02, false, i -> i >= 600);
    assertRowsMatch();
    Layout layout = new Reduction(cohort, folder).run().study().design().layout();
    assertThat(List.of(layout.slopes(), layout.levels())).containsExactly(5, 7);
  }

  private void assertRowsMatch() throws IOException {
    List<Row> rows = new Reduction(cohort, folder).run().rows("Y");
    assertThat(rows).hasSameSizeAs(cohort.variants);
    assertThat(rows).filteredOn(row -> row.log10P() < -2).hasSizeGreaterThan(2);
    assertThat(new CaseControlJudge(cohort, "Y").misses(rows)).isEmpty();
  }
}

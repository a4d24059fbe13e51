package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scan.rows.LogisticOracle.Effect;
import roost.scan.rows.Reduction.Row;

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

  private void assertRowsMatch() throws IOException {
    List<Row> rows = new Reduction(cohort, folder).run().rows("Y");
    assertThat(rows).hasSameSizeAs(cohort.variants);
    assertThat(rows).filteredOn(row -> row.log10P() < -2).hasSizeGreaterThan(2);
    assertThat(rows.parallelStream().map(this::miss).filter(miss -> !miss.isEmpty())).isEmpty();
  }

  private String miss(Row row) {
    Regression data = new Regression(cohort, "Y", cohort.variants.get(row.variant()));
    if (row.samples() != data.y.length || data.isMonomorphic() != Double.isNaN(row.log10P())) {
      return row + " has the wrong samples or NA";
    }
    if (data.isMonomorphic()) {
      return "";
    }
    LogisticOracle truth = new LogisticOracle(data);
    if (!(Math.abs(row.statistic() - truth.z()) <= 0.02 + 0.01 * Math.abs(truth.z()))) {
      return row + " should have Z " + truth.z();
    }
    if (Math.abs(row.statistic()) < 2) {
      if (!(Math.abs(row.log10P() - LogisticOracle.log10Normal(row.statistic())) < 1e-4)) {
        return row + " should have the normal P";
      }
    } else {
      double[] range = truth.log10PRange();
      if (!(row.log10P() >= 1.03 * range[0] - 0.15 && row.log10P() <= 0.97 * range[1] + 0.15)) {
        return row + " should have a log10 P in " + Arrays.toString(range);
      }
    }
    if (truth.variance < 1e-6) {
      // All carriers are at a site without cases. In the limit, the score's error is infinite.
      return row.error() > 100 ? "" : row + " should have no information";
    }
    Effect nearest = truth.firth(Math.clamp(row.beta(), -4, 8));
    return isNear(row, nearest, truth) || isNear(row, truth.firth(0), truth)
        ? ""
        : row + " should have " + nearest;
  }

  private static boolean isNear(Row row, Effect firth, LogisticOracle truth) {
    boolean tail = row.log10P() < -2;
    double other = tail ? firth.error() : 1 / Math.sqrt(truth.variance);
    double most = Math.max(firth.error(), other);
    double allowed = tail ? Math.max(most / 4, 0.05 * Math.abs(firth.beta())) : most;
    return Math.abs(row.beta() - firth.beta()) <= allowed
        && row.error() >= 0.9 * Math.min(firth.error(), other)
        && row.error() <= 1.1 * most;
  }
}

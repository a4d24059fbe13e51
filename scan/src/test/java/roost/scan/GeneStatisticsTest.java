package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static roost.scan.GeneCohort.CLINIC;
import static roost.scan.GeneCohort.GENES;
import static roost.scan.GeneCohort.SAMPLES;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.TDistribution;
import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.EigenDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.linear.SingularValueDecomposition;
import org.apache.commons.math3.special.Gamma;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

/** Holds gene tests to the scan of single variants, and to plain matrices. -Dseed=N varies it. */
class GeneStatisticsTest extends ScanFixture {
  private static final int BETA = 9;
  private static final int P_BURDEN = 11;
  private static final Plan SPLIT = new Plan(1 << 16, 3, 5);

  private GeneCohort cohort = new GeneCohort(Long.getLong("seed", 1), false);
  private String reading = "";

  @BeforeEach
  void write() throws IOException {
    table = cohort.table();
    file("a.vcf", cohort.vcf(0, CLINIC));
    file("b.vcf", cohort.vcf(CLINIC, SAMPLES));
    Files.writeString(folder.resolve("sets.txt"), cohort.sets());
    Files.writeString(folder.resolve("anno.txt"), "");
    Files.writeString(folder.resolve("masks.txt"), "M NULL");
  }

  private List<List<String>> rowsOf(String phenotype, String more) throws IOException {
    flags =
        "--pheno-name %s %s --sets sets.txt --aaf-bins 0.5%s".formatted(phenotype, more, reading);
    return Scans.rows(run(SPLIT).table("")).stream()
        .filter(row -> row.get(4).equals("0.5"))
        .toList();
  }

  private static double number(List<String> row, int column) {
    return Double.parseDouble(row.get(column));
  }

  @Test
  void aBurdenIsTestedAsTheScanTestsAVariant() throws IOException {
    assertBurdensAreAsVariants();
  }

  private void impute() throws IOException {
    cohort = new GeneCohort(Long.getLong("seed", 1), true);
    reading = " --dosage DS";
    write();
  }

  @Test
  void soIsOneOfDosages() throws IOException {
    impute();
    assertBurdensAreAsVariants();
  }

  private void assertBurdensAreAsVariants() throws IOException {
    // Without SITE, the fit on a gene that the clinic lacks is far from that on all samples.
    for (String design :
        List.of("Y AGE,SITE", "CASE AGE,SITE", "CASE AGE", "Y AGE --loco", "CASE SITE --loco")) {
      files.clear();
      write();
      if (!design.contains("SITE")) {
        // Genes, unlike variants, would be adjusted for two batches.
        files.clear();
        file("a.vcf", cohort.vcf(0, SAMPLES));
      }
      String phenotype = design.split(" ", -1)[0];
      String covariates = "--covar-name " + design.split(" ", 2)[1];
      if (design.endsWith("--loco")) {
        // The fixture has predictions only for Y.
        table = table.replace("IID Y CASE", phenotype.equals("Y") ? "IID Y CASE" : "IID OTHER Y");
        Files.writeString(folder.resolve("Y.loco"), cohort.predictions());
      }
      double slack = phenotype.equals("Y") ? 1e-3 : 1;
      phenotype = design.endsWith("--loco") ? "Y" : phenotype;
      List<List<String>> genes = rowsOf(phenotype, covariates);
      files.clear();
      file("burdens.vcf", cohort.burdens());
      flags = "--pheno-name " + phenotype + " " + covariates + reading;
      List<List<String>> variants = Scans.rows(run(Plan.SIMPLE).table(""));
      assertThat(genes).hasSize(GENES);
      for (int gene = 0; gene < GENES; gene++) {
        assertAlike(genes.get(gene), variants.get(gene), slack);
      }
    }
  }

  @Test
  void roundingIsNoCovariateOfASetThatOneSexLacks() throws IOException {
    // AGE hardly differs between the sexes, so what it leaves of SEX hardly varies within one.
    assertOneBurdenIsAsItsVariant(
        "AGE,SEX",
        i -> i % 2 == 0 ? i % 1994 == 700 : i % 140 > 120,
        i -> "%d %d".formatted(i == 0 ? 41 : 40 + i % 140 / 2, i % 2),
        i -> i % 2 == 1 ? "./." : i % 22 == 0 ? "0/0" : "0/1");
  }

  @Test
  void firthsEffectCountsCarriersInAGroupWithoutCases() throws IOException {
    assertOneBurdenIsAsItsVariant(
        "SEX",
        i -> i % 200 == 0,
        i -> i % 5 == 0 ? "0" : "1",
        i -> i < 10 && i != 5 ? "0/1" : "0/0");
  }

  @ParameterizedTest
  @CsvSource({
    "200, 20, 1, 3, 0",
    "20, 4, 1, 3, 0",
    "20, 20, 1, 3, 0",
    "20, 20, 3, 8, 0",
    "20, 4, 3, 8, 6"
  })
  void alsoInASmallSuchGroupBesideALargeOne(
      int oneIn, int ward, int inWard, int cases, int controls) throws IOException {
    // Only every fifth sample has the sex that can fall ill.
    IntPredicate carries =
        i ->
            i % oneIn == 0
                ? i / oneIn < cases
                : (i % 20 == 5 && i / 20 < inWard) || (i % 20 == 10 && i / 20 < controls);
    assertOneBurdenIsAsItsVariant(
        "SEX,WARD",
        i -> i % oneIn == 0,
        i -> (i % 5 == 0 ? "0 " : "1 ") + (i % 20 == 5 && i / 20 < ward ? "1" : "0"),
        i -> carries.test(i) ? "0/1" : "0/0");
  }

  /** The first of each of 60 sets is its case, and so many of those are carriers. */
  @ParameterizedTest
  @CsvSource({"2, 24", "2, 50", "4, 20", "4, 40", "10, 30"})
  void aBurdenInMatchedSetsIsAsItsVariant(int size, int cases) throws IOException {
    IntPredicate isMatched = i -> i < 60 * size;
    assertOneBurdenIsAsItsVariant(
        "SET,AGE",
        i -> i % (isMatched.test(i) ? size : 50) == 0,
        i -> "s" + Math.min(i / size, 60) + " " + (i % 7 + (i % size == 0 ? 1 : 0)),
        i -> isMatched.test(i) && i % size == (i / size < cases ? 0 : 1) ? "0/1" : "0/0");
  }

  @Test
  void aBurdenThatIsAGroupWithoutCasesIsMonomorphic() throws IOException {
    assertOneBurdenIsAsItsVariant(
        "CLINIC",
        i -> i % 20 == 19 && i > 50,
        i -> i < 50 ? "1" : "0",
        i -> i < 50 ? "0/1" : "0/0");
  }

  @Test
  void farOutValuesOutsideASetCostItNoCovariate() throws IOException {
    // Dates stand for ten ages in the clinic, which lacks some of the sets.
    Arrays.fill(cohort.age, CLINIC, CLINIC + 10, 195_703_120);
    assertBurdensAreAsVariants();
  }

  @Test
  void norDoThoseOfSamplesWithoutThePhenotype() throws IOException {
    Arrays.fill(cohort.age, 0, 10, 195_703_120);
    Arrays.fill(cohort.linear, 0, 10, Double.NaN);
    assertBurdensAreAsVariants();
  }

  private void assertOneBurdenIsAsItsVariant(
      String covariates, IntPredicate isCase, IntFunction<String> cells, IntFunction<String> call)
      throws IOException {
    StringBuilder text = new StringBuilder("IID CASE " + covariates.replace(',', ' ') + "\n");
    StringJoiner names = new StringJoiner(" ");
    StringJoiner calls = new StringJoiner(" ").add("GT");
    for (int i = 0; i < 14_000; i++) {
      text.append("S%d %d %s\n".formatted(i, isCase.test(i) ? 1 : 0, cells.apply(i)));
      names.add("S" + i);
      calls.add(call.apply(i));
    }
    table = text.toString();
    files.clear();
    // A scan without any tested row would fail.
    String other = record(2, "GT" + " 0/1 0/0 0/0 0/0 0/0 0/0 0/0".repeat(2000));
    file("a.vcf", vcf(names.toString(), record(1, calls.toString()), other));
    Files.writeString(folder.resolve("sets.txt"), "G 1 1 1:1:A:C\nH 1 2 1:2:A:C");
    List<String> gene = rowsOf("CASE", "--covar-name " + covariates).getFirst();
    flags = "--pheno-name CASE --covar-name " + covariates;
    assertAlike(gene, Scans.rows(run(Plan.SIMPLE).table("")).getFirst(), 0.3);
  }

  private static void assertAlike(List<String> gene, List<String> variant, double slack) {
    assertThat(gene.get(5)).isEqualTo(variant.get(Scans.OBS_CT));
    assertThat(gene.getLast()).as("%s %s", gene, variant).isEqualTo(variant.get(13));
    if (variant.get(Scans.P).equals("NA")) {
      assertThat(gene.subList(BETA, P_BURDEN + 4)).containsOnly("NA");
    } else if (Math.abs(Math.abs(number(variant, Scans.STATISTIC)) - 1.95) > 0.04) {
      double error = number(variant, Scans.SE);
      double logP = Scans.number(variant, Scans.P);
      assertThat(number(gene, BETA))
          .as("%s %s", gene, variant)
          .isCloseTo(number(variant, Scans.BETA), within(slack * error / 4));
      assertThat(number(gene, BETA + 1))
          .as("%s", gene)
          .isCloseTo(error, within(slack * error / 10));
      assertThat(Math.log10(number(gene, P_BURDEN)))
          .as("%s %s", gene, variant)
          .isCloseTo(logP, within(slack * (0.1 - 0.02 * logP)));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linearRowsAreThoseOfPlainMatrices(boolean imputed) throws IOException {
    if (imputed) {
      impute();
    }
    List<List<String>> rows = rowsOf("Y", "--covar-name AGE,SITE --build-mask sum --student-p");
    for (int gene = 0; gene < GENES; gene++) {
      double[] wanted = new Plain(gene).tests();
      for (int test = 0; test < wanted.length; test++) {
        assertThat(Math.log10(number(rows.get(gene), P_BURDEN + test)))
            .as("test %d of %s", test, rows.get(gene))
            .isCloseTo(Math.log10(wanted[test]), within(0.01 - 0.001 * Math.log10(wanted[test])));
      }
    }
  }

  @Test
  void aPhenotypesBytesDependOnNoOtherAndOnNoPlan() throws IOException {
    flags = "--covar-name AGE,SITE --sets sets.txt --aaf-bins 0.005,0.5 --pheno-name CASE";
    String alone = run(Plan.SIMPLE).table("");
    flags += ",Y";
    assertThat(run(SPLIT).table("CASE/")).isEqualTo(alone);
  }

  /** One gene's tests of Y, with every matrix written out. */
  private final class Plain {
    private final int gene;
    private final int[] used;
    private final long covered;
    private final RealMatrix basis;
    private final RealVector y;
    private final int freedom;

    Plain(int gene) {
      this.gene = gene;
      covered = IntStream.range(0, SAMPLES).filter(i -> cohort.isCovered(gene, i)).count();
      used =
          IntStream.range(0, SAMPLES)
              .filter(i -> cohort.isCovered(gene, i) && !Double.isNaN(cohort.linear[i]))
              .toArray();
      RealMatrix x = new Array2DRowRealMatrix(used.length, 7);
      for (int i = 0; i < used.length; i++) {
        x.setEntry(i, used[i] < CLINIC ? used[i] % 5 : 5, 1);
        x.setEntry(i, 6, cohort.age[used[i]] / 50);
      }
      SingularValueDecomposition found = new SingularValueDecomposition(x);
      basis = found.getU().getSubMatrix(0, used.length - 1, 0, found.getRank() - 1);
      freedom = used.length - found.getRank();
      y = residuals(i -> cohort.linear[i]);
    }

    private RealVector residuals(IntToDoubleFunction ofSample) {
      RealVector values = new ArrayRealVector(Arrays.stream(used).mapToDouble(ofSample).toArray());
      return values.subtract(basis.operate(basis.preMultiply(values)));
    }

    private double p(RealVector g) {
      double cosine = g.cosine(y);
      double t = cosine * Math.sqrt((freedom - 1) / (1 - cosine * cosine));
      return 2 * new TDistribution(null, freedom - 1).cumulativeProbability(-Math.abs(t));
    }

    private List<double[]> columns() {
      List<double[]> columns = new ArrayList<>();
      double[] merged = new double[SAMPLES];
      for (double[] calls : cohort.genes.get(gene)) {
        double[] g = Arrays.stream(calls).map(copies -> Math.max(0, copies)).toArray();
        if (Arrays.stream(g).sum() > 10) {
          columns.add(g);
        } else {
          Arrays.setAll(merged, i -> Math.max(merged[i], g[i]));
        }
      }
      columns.add(merged);
      columns.removeIf(g -> Arrays.stream(used).allMatch(i -> g[i] == 0));
      return columns;
    }

    double[] tests() {
      List<double[]> columns = columns();
      RealMatrix weighted = new Array2DRowRealMatrix(columns.size(), used.length);
      double[] ps = new double[columns.size()];
      double[] shares = new double[ps.length];
      for (int j = 0; j < ps.length; j++) {
        double[] g = columns.get(j);
        double f = Arrays.stream(g).sum() / (2.0 * (double) covered);
        weighted.setRowVector(j, residuals(i -> g[i]).mapMultiply(Math.pow(1 - f, 24)));
        ps[j] = p(weighted.getRowVector(j));
        shares[j] = Math.pow(1 - f, 49) * f;
      }
      double statistic = Math.pow(weighted.operate(y).getNorm() / y.getNorm(), 2) * freedom;
      double[] values =
          new EigenDecomposition(weighted.multiply(weighted.transpose())).getRealEigenvalues();
      double[] three = {
        p(residuals(i -> cohort.burden(gene, i, true))),
        ps.length == 1 ? ps[0] : ruben(statistic, values),
        cauchy(ps, shares)
      };
      return new double[] {three[0], three[1], three[2], cauchy(three, new double[] {1, 1, 1})};
    }
  }

  /** Ruben's series of χ² tails, all of whose terms are positive. */
  private static double ruben(double value, double[] weights) {
    double least = Arrays.stream(weights).min().orElseThrow();
    int terms = (int) (2 * value / least) + 3000;
    double[] powers = new double[terms];
    Arrays.setAll(powers, k -> Arrays.stream(weights).map(w -> Math.pow(1 - least / w, k)).sum());
    double[] shares = new double[terms];
    shares[0] = Math.exp(Arrays.stream(weights).map(w -> Math.log(least / w) / 2).sum());
    double tail = 0;
    for (int k = 0; k < terms; k++) {
      for (int r = 0; r < k; r++) {
        shares[k] += powers[k - r] * shares[r] / (2 * k);
      }
      tail += shares[k] * Gamma.regularizedGammaQ(weights.length / 2.0 + k, value / least / 2);
    }
    return tail;
  }

  private static double cauchy(double[] ps, double[] weights) {
    double sum = 0;
    for (int j = 0; j < ps.length; j++) {
      sum += weights[j] / Math.tan(Math.PI * Math.min(0.9, ps[j]));
    }
    return Math.atan2(1, sum / Arrays.stream(weights).sum()) / Math.PI;
  }
}

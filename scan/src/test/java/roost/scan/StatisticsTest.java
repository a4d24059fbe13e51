package roost.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static roost.scan.Scans.BETA;
import static roost.scan.Scans.OBS_CT;
import static roost.scan.Scans.P;
import static roost.scan.Scans.SE;
import static roost.scan.Scans.STATISTIC;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.DiagonalMatrix;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.QRDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.special.Beta;
import org.apache.commons.math3.special.Erf;
import org.apache.commons.math3.stat.regression.OLSMultipleLinearRegression;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

/** Compares the one-pass sums with fits over the samples themselves, made by another library. */
class StatisticsTest extends ScanFixture {
  private static final Plan PLAN = new Plan(2000, 5, 3);

  private final RandomCohort cohort = new RandomCohort(1);

  @BeforeEach
  void load() {
    table = cohort.table();
    cohort.files().forEach(text -> file(files.size() + ".vcf", text));
  }

  private List<List<String>> scan(String phenotype, int covariates) throws IOException {
    flags = "--pheno-name " + phenotype + RandomCohort.covariateFlag(covariates);
    List<List<String>> rows = Scans.rows(run(PLAN).table(""));
    assertThat(rows).hasSize(RandomCohort.VARIANTS);
    return rows;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, RandomCohort.COVARIATES})
  void linearMatchesLeastSquaresOnTheCalledSamples(int covariates) throws IOException {
    List<List<String>> rows = scan("HEIGHT", covariates);
    for (int variant = 0; variant < rows.size(); variant++) {
      double[] g = cohort.copies[variant];
      int[] called = called(usable(cohort.height, covariates), g);
      RealMatrix x = design(called, covariates);
      x.setColumn(0, pick(g, called)); // The library adds its own intercept.
      OLSMultipleLinearRegression fit = new OLSMultipleLinearRegression();
      fit.newSampleData(pick(cohort.height, called), x.getData());
      double beta = fit.estimateRegressionParameters()[1];
      double error = fit.estimateRegressionParametersStandardErrors()[1];
      double df = called.length - covariates - 2;
      double p = Beta.regularizedBeta(df / (df + beta * beta / error / error), df / 2, 0.5);

      List<String> row = rows.get(variant);
      assertRow(row, called.length, beta, error);
      assertClose(row, P, Math.log10(p));
      assertClose(row, Scans.A1_FREQ, Arrays.stream(pick(g, called)).average().orElseThrow() / 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, RandomCohort.COVARIATES})
  void caseControlMatchesTheScoreTest(int covariates) throws IOException {
    List<List<String>> rows = scan("CASE", covariates);
    int[] usable = usable(cohort.isCase, covariates);
    int withoutP = 0;
    for (int variant = 0; variant < rows.size(); variant++) {
      int[] called = called(usable, cohort.copies[variant]);
      RealVector g = MatrixUtils.createRealVector(pick(cohort.copies[variant], called));
      RealVector y = MatrixUtils.createRealVector(pick(cohort.isCase, called));
      RealMatrix x = design(called, covariates);
      RealVector mu = chances(x, logisticFit(covariates == 0 ? called : usable, covariates));
      RealVector adjusted = g.subtract(x.operate(weightedSolve(x, mu, g.ebeMultiply(weights(mu)))));
      double score = adjusted.dotProduct(y.subtract(mu));
      double variance = adjusted.ebeMultiply(weights(mu)).dotProduct(adjusted);

      List<String> row = rows.get(variant);
      assertRow(row, called.length, score / variance, 1 / Math.sqrt(variance));
      double minor = Math.min(g.getL1Norm(), 2 * called.length - g.getL1Norm());
      if (minor * Math.min(y.getL1Norm(), called.length - y.getL1Norm()) / called.length < 5) {
        assertThat(row.get(P)).isEqualTo("NA");
        withoutP++;
      } else {
        assertClose(row, P, Math.log10(Erf.erfc(Math.abs(score) / Math.sqrt(2 * variance))));
      }
    }
    assertThat(withoutP).isBetween(1, rows.size() / 2);
    assertThat(run(PLAN).summary()).containsPattern("Rows without P.* " + withoutP + "\n");
  }

  @Test
  void aPhenotypeGetsTheSameBytesAloneOrWithOthersUnderAnyPlan() throws IOException {
    flags = "--pheno-name C9,HEIGHT,CASE" + RandomCohort.covariateFlag(4);
    MemoryJob together = run(PLAN);
    for (String name : List.of("HEIGHT", "CASE")) {
      flags = "--pheno-name " + name + RandomCohort.covariateFlag(4);
      assertThat(together.table(name + "/")).isEqualTo(run(Plan.SIMPLE).table(""));
    }
  }

  private static void assertRow(List<String> row, int samples, double beta, double error) {
    assertThat(row.get(OBS_CT)).isEqualTo(Integer.toString(samples));
    assertClose(row, BETA, beta);
    assertClose(row, SE, error);
    assertClose(row, STATISTIC, beta / error);
  }

  private static void assertClose(List<String> row, int column, double expected) {
    double scale = Math.max(Math.abs(expected), column == P ? 1 : 0.01);
    assertThat(Scans.number(row, column)).as("%s", row).isCloseTo(expected, within(1e-5 * scale));
  }

  private int[] usable(double[] y, int covariates) {
    return IntStream.range(0, y.length)
        .filter(i -> !Double.isNaN(y[i] + Arrays.stream(cohort.covariates[i], 0, covariates).sum()))
        .toArray();
  }

  private static int[] called(int[] samples, double[] g) {
    return IntStream.of(samples).filter(i -> !Double.isNaN(g[i])).toArray();
  }

  private static double[] pick(double[] values, int[] samples) {
    return IntStream.of(samples).mapToDouble(i -> values[i]).toArray();
  }

  /** The intercept and the covariates, with the year and its square moved near 0 for accuracy. */
  private RealMatrix design(int[] samples, int covariates) {
    double[][] x = new double[samples.length][covariates + 1];
    for (int i = 0; i < samples.length; i++) {
      double[] values = cohort.covariates[samples[i]];
      for (int j = 0; j <= covariates; j++) {
        x[i][j] = j <= 2 ? Math.pow(values[0] - 1960, j) : values[j - 1];
      }
    }
    return MatrixUtils.createRealMatrix(x);
  }

  private RealVector logisticFit(int[] samples, int covariates) {
    RealMatrix x = design(samples, covariates);
    RealVector y = MatrixUtils.createRealVector(pick(cohort.isCase, samples));
    RealVector coefficients = MatrixUtils.createRealVector(new double[covariates + 1]);
    for (int step = 0; step < 8; step++) {
      RealVector mu = chances(x, coefficients);
      coefficients = coefficients.add(weightedSolve(x, mu, y.subtract(mu)));
    }
    return coefficients;
  }

  /** (XᵀWX)⁻¹Xᵀv. */
  private static RealVector weightedSolve(RealMatrix x, RealVector mu, RealVector v) {
    RealMatrix weighted = new DiagonalMatrix(weights(mu).toArray()).multiply(x);
    return new QRDecomposition(x.transpose().multiply(weighted))
        .getSolver()
        .solve(x.preMultiply(v));
  }

  private static RealVector chances(RealMatrix x, RealVector coefficients) {
    return x.operate(coefficients).map(logOdds -> 1 / (1 + Math.exp(-logOdds)));
  }

  private static RealVector weights(RealVector mu) {
    return mu.map(chance -> chance * (1 - chance));
  }
}

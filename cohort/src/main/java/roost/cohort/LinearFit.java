package roost.cohort;

import java.util.Arrays;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.DecompositionSolver;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.QRDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.special.Beta;

/**
 * Textbook least squares of a phenotype on the intercept, the covariates and one variant together,
 * by inverting the whole normal matrix.
 */
record LinearFit(
    double beta, double error, double log10P, double tolerance, Supplier<SkewedRange> skewed)
    implements Reference {
  private static final double SINGULAR = 1e-7;
  static final double TOLERANCE = 2e-5;

  /** With a model, whose predictions are rounded. */
  static final double PREDICTED_TOLERANCE = 5e-4;

  static Reference of(Called called, double tolerance, boolean oneSpread) {
    int samples = called.size();
    int variant = called.width();
    int trait = variant + 1;
    int freedom = samples - trait;
    if (freedom < 1) {
      return NA;
    }
    double mean = Arrays.stream(called.y()).sum() / samples;
    Products sums = new Products(trait + 1);
    double[] row = new double[trait + 1];
    for (int i = 0; i < samples; i++) {
      System.arraycopy(called.x()[i], 0, row, 0, variant);
      row[variant] = called.g()[i];
      row[trait] = called.y()[i] - mean;
      sums.add(row, 1);
    }
    RealMatrix products = sums.matrix();
    int[] predictors = IntStream.range(0, trait).toArray();
    DecompositionSolver normal =
        new QRDecomposition(products.getSubMatrix(predictors, predictors), SINGULAR).getSolver();
    if (!normal.isNonSingular()) {
      return NA;
    }
    RealMatrix inverse = normal.getInverse();
    RealVector withTrait = products.getColumnVector(trait).getSubVector(0, trait);
    RealVector betas = inverse.operate(withTrait);
    double residual = products.getEntry(trait, trait) - betas.dotProduct(withTrait);
    double beta = betas.getEntry(variant);
    double error = Math.sqrt(residual / freedom * inverse.getEntry(variant, variant));
    return new LinearFit(
        beta,
        error,
        log10P(beta / error, freedom),
        tolerance,
        () -> SkewedRange.of(called, oneSpread));
  }

  /** The standard deviation that the covariates leave. */
  static double spread(Called called) {
    int width = called.width();
    double mean = Arrays.stream(called.y()).average().orElseThrow();
    Products sums = new Products(width + 1);
    for (int i = 0; i < called.size(); i++) {
      double[] row = Arrays.copyOf(called.x()[i], width + 1);
      row[width] = called.y()[i] - mean;
      sums.add(row, 1);
    }
    double residual = 1 / MatrixUtils.inverse(sums.matrix()).getEntry(width, width);
    return Math.sqrt(residual / (called.size() - width));
  }

  static double log10P(double t, int freedom) {
    double x = freedom / (freedom + t * t);
    double a = freedom / 2.0;
    double p = Beta.regularizedBeta(x, a, 0.5);
    if (p > Tails.TINY) {
      return Math.log10(p);
    }
    // The incomplete beta function's power series, with its factor in logarithms.
    double series = 0;
    double term = 1;
    for (int n = 0; term > 1e-15 * series; n++) {
      series += term;
      term *= x * (a + 0.5 + n) / (a + 1 + n);
    }
    double factor = a * Math.log(x) + Math.log1p(-x) / 2 - Math.log(a) - Beta.logBeta(a, 0.5);
    return factor / Math.log(10) + Math.log10(series);
  }

  @Override
  public Optional<String> objection(Row row) {
    boolean right =
        near(row.value("BETA"), beta, error)
            && near(row.statistic(), beta / error, 1)
            && (row.isSkewed()
                ? isRaised(row)
                : near(row.value("SE"), error, 0) && near(row.log10P(), log10P, 1));
    return right ? Optional.empty() : Optional.of(expectation(row));
  }

  private String expectation(Row row) {
    return "BETA %s, SE %s and log10 P %s%s"
        .formatted(beta, error, log10P, row.isSkewed() ? ", raised to " + skewed.get() : "");
  }

  /** A SKEWED row has the P of a draw, which is above Student's, and an SE that goes with it. */
  private boolean isRaised(Row row) {
    double raised = row.log10P();
    SkewedRange range = skewed.get();
    return raised > Math.max(log10P, range.least())
        && raised <= range.greatest()
        && near(row.value("SE"), Math.max(error, Math.abs(beta) / Tails.deviate(raised)), 0);
  }

  @Override
  public double greatestSkewedLog10P() {
    return Math.max(greatestLog10P(), skewed.get().greatest());
  }

  @Override
  public double greatestLog10P() {
    return log10P + tolerance * Math.max(1, -log10P);
  }

  private boolean near(double found, double expected, double leastScale) {
    return Math.abs(found - expected) <= tolerance * Math.max(Math.abs(expected), leastScale);
  }
}

package roost.cohort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.DecompositionSolver;
import org.apache.commons.math3.linear.QRDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.special.Beta;

/**
 * Textbook least squares of the trait on the intercept, the covariates and one variant together, by
 * inverting the whole normal matrix. Thread-safe.
 */
final class ReferenceFit {
  private static final double SINGULAR = 1e-7;

  /** The statistics are NaN where there is no fit. */
  record Result(int samples, double beta, double error, double p) {}

  /**
   * For each sample: 1, the covariates and the trait, less their means. Empty if it has no trait.
   */
  private final double[][] rows;

  private final int width;
  private final double[][] allProducts;

  ReferenceFit(Shape shape, Path table) throws IOException {
    width = shape.covariates() + 2;
    Map<String, double[]> bySample = new HashMap<>();
    double[] sums = new double[width];
    List<String> lines = Files.readAllLines(table);
    for (String line : lines.subList(1, lines.size())) {
      String[] cells = line.split("\t", -1);
      if (!cells[1].equals("NA")) {
        double[] row = new double[width];
        for (int i = 1; i < width; i++) {
          row[i] = Double.parseDouble(cells[i == width - 1 ? 1 : i + 1]);
          sums[i] += row[i];
        }
        row[0] = 1;
        bySample.put(cells[0], row);
      }
    }
    rows = new double[shape.samples()][];
    allProducts = new double[width][width];
    for (int sample = 0; sample < rows.length; sample++) {
      rows[sample] = bySample.getOrDefault(Batch.sampleName(sample), new double[0]);
      for (int i = 0; i < rows[sample].length; i++) {
        rows[sample][i] -= sums[i] / bySample.size();
      }
      addProducts(allProducts, rows[sample], 1);
    }
  }

  Result fit(byte[] calls) {
    // The variant takes the last row and column, after the trait's.
    double[][] products = new double[width + 1][width + 1];
    for (int i = 0; i < width; i++) {
      System.arraycopy(allProducts[i], 0, products[i], 0, width);
    }
    for (int sample = 0; sample < rows.length; sample++) {
      double[] row = rows[sample];
      if (calls[sample] == Genome.MISSING) {
        addProducts(products, row, -1);
      } else if (calls[sample] != 0 && row.length > 0) {
        for (int i = 0; i < width; i++) {
          products[width][i] += calls[sample] * row[i];
          products[i][width] = products[width][i];
        }
        products[width][width] += calls[sample] * calls[sample];
      }
    }
    return solve(new Array2DRowRealMatrix(products, false));
  }

  private Result solve(RealMatrix products) {
    int trait = width - 1;
    int[] predictors = new int[width];
    for (int i = 0; i < width; i++) {
      predictors[i] = i < trait ? i : width;
    }
    int samples = (int) Math.round(products.getEntry(0, 0));
    int freedom = samples - width;
    DecompositionSolver normal =
        new QRDecomposition(products.getSubMatrix(predictors, predictors), SINGULAR).getSolver();
    if (freedom < 1 || !normal.isNonSingular()) {
      return new Result(samples, Double.NaN, Double.NaN, Double.NaN);
    }
    RealMatrix inverse = normal.getInverse();
    RealVector withTrait = products.getSubMatrix(predictors, new int[] {trait}).getColumnVector(0);
    RealVector betas = inverse.operate(withTrait);
    double residual = products.getEntry(trait, trait) - betas.dotProduct(withTrait);
    double beta = betas.getEntry(width - 1);
    double error = Math.sqrt(residual / freedom * inverse.getEntry(width - 1, width - 1));
    double t = beta / error;
    double p = Beta.regularizedBeta(freedom / (freedom + t * t), freedom / 2.0, 0.5);
    return new Result(samples, beta, error, p);
  }

  private static void addProducts(double[][] products, double[] row, int sign) {
    for (int i = 0; i < row.length; i++) {
      double factor = sign * row[i];
      double[] into = products[i];
      for (int j = 0; j < row.length; j++) {
        into[j] += factor * row[j];
      }
    }
  }
}

package roost.scan.stats;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Orthogonal columns that span the intercept and the covariates. A test depends only on that span,
 * and in this form even a year and its square give well-conditioned sums.
 */
public final class Basis {
  /** A column is collinear if less than this share of its length is new. */
  private static final double COLLINEAR = 1e-9;

  private final List<double[]> columns = new ArrayList<>();
  private final double squaredLength;

  /** The first column stays as it is, and the others are scaled to its length. */
  Basis(double[] first) {
    columns.add(first);
    squaredLength = dot(first, first);
  }

  public static Basis ofIntercept(int rows) {
    double[] ones = new double[rows];
    Arrays.fill(ones, 1);
    return new Basis(ones);
  }

  /** Adds what is new in a column, which it takes over. Returns false if nothing is. */
  public boolean add(double[] column) {
    double before = dot(column, column);
    // The second pass takes out what rounding left in the first.
    removeFrom(column);
    removeFrom(column);
    double after = dot(column, column);
    if (!(after > COLLINEAR * COLLINEAR * before)) {
      return false;
    }
    double scale = Math.sqrt(squaredLength / after);
    for (int i = 0; i < column.length; i++) {
      column[i] *= scale;
    }
    columns.add(column);
    return true;
  }

  /** Subtracts from a vector its projection on these columns. */
  void removeFrom(double[] vector) {
    for (double[] column : columns) {
      double coefficient = dot(column, vector) / squaredLength;
      for (int i = 0; i < vector.length; i++) {
        vector[i] -= coefficient * column[i];
      }
    }
  }

  public int size() {
    return columns.size();
  }

  double[] column(int index) {
    return columns.get(index);
  }

  /** The values less their mean. */
  public static double[] centred(double[] values) {
    double sum = 0;
    for (double value : values) {
      sum += value;
    }
    double[] centred = new double[values.length];
    for (int i = 0; i < values.length; i++) {
      centred[i] = values[i] - sum / values.length;
    }
    return centred;
  }

  private static double dot(double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }
}

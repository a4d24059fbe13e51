package roost.cohort;

import org.apache.commons.math3.linear.Array2DRowRealMatrix;
import org.apache.commons.math3.linear.RealMatrix;

/** A weighted sum of rows' outer products. */
final class Products {
  private final double[][] lower;

  Products(int width) {
    lower = new double[width][width];
  }

  void add(double[] row, double weight) {
    for (int i = 0; i < row.length; i++) {
      double factor = weight * row[i];
      double[] into = lower[i];
      for (int j = 0; j <= i; j++) {
        into[j] += factor * row[j];
      }
    }
  }

  RealMatrix matrix() {
    RealMatrix matrix = new Array2DRowRealMatrix(lower);
    for (int i = 0; i < lower.length; i++) {
      for (int j = 0; j < i; j++) {
        matrix.setEntry(j, i, lower[i][j]);
      }
    }
    return matrix;
  }
}

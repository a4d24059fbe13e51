package roost.scan.stats;

/** Symmetric matrices, kept as their lower triangles, row by row. */
final class Triangles {
  private Triangles() {}

  /** Where a row starts. */
  static int triangle(int row) {
    return row * (row + 1) / 2;
  }

  static int diagonal(int row) {
    return triangle(row) + row;
  }

  /** One step of Gaussian elimination. {@code multipliers} is scratch, as long as a side. */
  static void eliminate(double[] matrix, int pivot, double[] multipliers) {
    double size = matrix[diagonal(pivot)];
    for (int i = pivot + 1; i < multipliers.length; i++) {
      int row = triangle(i);
      double entry = matrix[row + pivot];
      multipliers[i] = entry / size;
      for (int j = pivot + 1; j <= i; j++) {
        matrix[row + j] -= entry * multipliers[j];
      }
    }
  }
}

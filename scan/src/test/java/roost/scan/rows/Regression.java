package roost.scan.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One variant's called samples, with every covariate and level as a column. The tests' fits start
 * from this, and share no code with the scan.
 */
final class Regression {
  final double[] y;
  final double[] g;

  /** Orthonormal, by column, without those that are redundant. */
  final List<double[]> x;

  /** Each categorical covariate's values. */
  final List<double[]> factors = new ArrayList<>();

  Regression(Cohort cohort, String phenotype, double[] copies) {
    double[] values = cohort.columns.get(phenotype);
    int[] rows =
        IntStream.range(0, cohort.samples)
            .filter(row -> !Double.isNaN(values[row] + copies[row]))
            .filter(
                row ->
                    cohort.covariates.stream()
                        .noneMatch(name -> Double.isNaN(cohort.columns.get(name)[row])))
            .toArray();
    y = pick(values, rows);
    g = pick(copies, rows);
    List<double[]> columns = new ArrayList<>();
    columns.add(Arrays.stream(y).map(_ -> 1).toArray());
    for (String name : cohort.covariates) {
      double[] column = pick(cohort.columns.get(name), rows);
      if (cohort.categorical.contains(name)) {
        factors.add(column);
        for (double level : Arrays.stream(column).distinct().toArray()) {
          columns.add(Arrays.stream(column).map(value -> value == level ? 1 : 0).toArray());
        }
      } else {
        columns.add(column);
      }
    }
    x = orthonormal(columns);
  }

  private static double[] pick(double[] values, int[] rows) {
    return Arrays.stream(rows).mapToDouble(row -> values[row]).toArray();
  }

  static List<double[]> orthonormal(List<double[]> columns) {
    List<double[]> basis = new ArrayList<>();
    for (double[] column : columns) {
      double[] rest = residual(residual(column, basis), basis);
      double length = Math.sqrt(dot(rest, rest));
      if (length > 1e-11 * Math.sqrt(dot(column, column))) {
        basis.add(Arrays.stream(rest).map(value -> value / length).toArray());
      }
    }
    return basis;
  }

  static double[] residual(double[] vector, List<double[]> basis) {
    double[] rest = vector.clone();
    for (double[] unit : basis) {
      double along = dot(unit, rest);
      for (int i = 0; i < rest.length; i++) {
        rest[i] -= along * unit[i];
      }
    }
    return rest;
  }

  static double dot(double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }

  boolean isMonomorphic() {
    double[] rest = residual(g, x);
    return dot(rest, rest) <= 1e-9 * dot(g, g);
  }
}

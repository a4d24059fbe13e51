package roost.scan.table;

import java.util.Arrays;
import roost.scan.table.Covariates.Covariate;

/** The χ² of the regression of some values on one covariate. */
record Explained(double chiSquare, int freedom) {
  /** Chance gives such a normal deviate once in 10,000 times. */
  private static final double CLEAR = 3.7;

  /** Takes values whose mean is 0, for rows that have the covariate. */
  static Explained of(Covariate covariate, int[] rows, double[] values) {
    double variance = Arrays.stream(values).map(value -> value * value).average().orElse(0);
    double[] own = covariate.values().get(rows);
    return covariate.levels().isEmpty()
        ? byNumber(own, values, variance)
        : byLevels(own, covariate.levels().size(), values, variance);
  }

  private static Explained byNumber(double[] numbers, double[] values, double variance) {
    double mean = Arrays.stream(numbers).map(number -> number - numbers[0]).average().orElse(0);
    double products = 0;
    double squares = 0;
    for (int i = 0; i < values.length; i++) {
      double centred = numbers[i] - numbers[0] - mean;
      products += centred * values[i];
      squares += centred * centred;
    }
    return new Explained(products * products / squares / variance, 1);
  }

  private static Explained byLevels(double[] levels, int count, double[] values, double variance) {
    double[] sums = new double[count];
    int[] sizes = new int[count];
    for (int i = 0; i < values.length; i++) {
      sums[(int) levels[i]] += values[i];
      sizes[(int) levels[i]]++;
    }
    double squares = 0;
    int present = 0;
    for (int level = 0; level < count; level++) {
      squares += sums[level] * sums[level] / Math.max(1, sizes[level]);
      present += Math.min(1, sizes[level]);
    }
    return new Explained(squares / variance, present - 1);
  }

  /** By Wilson and Hilferty's deviate. Nothing constant is. */
  boolean isClear() {
    double variance = 2.0 / (9 * freedom);
    return StrictMath.cbrt(chiSquare / freedom) - 1 + variance > CLEAR * Math.sqrt(variance);
  }
}

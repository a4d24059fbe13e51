package roost.scan.table;

import static roost.scan.table.Adjustment.dot;

import roost.scan.support.Indexes;
import roost.scan.table.Covariates.Covariate;

/** The χ² of the regression of some values on one covariate. */
record Explained(double chiSquare, int freedom, double variance, int samples) {
  /** Chance gives such a normal deviate once in 300,000 times. */
  private static final double CLEAR = 4.5;

  /** Among those of some rows that have the covariate. */
  static Explained of(Covariate covariate, int[] rows, double[] given) {
    double[] all = covariate.values().get(rows);
    int[] present = Indexes.below(all.length, i -> !Double.isNaN(all[i]));
    double[] own = Indexes.pick(all, present);
    double[] values = centred(Indexes.pick(given, present));
    double variance = dot(values, values) / values.length;
    return covariate.levels().isEmpty()
        ? byNumber(own, values, variance)
        : byLevels(own, covariate.levels().size(), values, variance);
  }

  private static Explained byNumber(double[] numbers, double[] values, double variance) {
    double[] own = centred(numbers);
    double products = dot(own, values);
    return new Explained(
        products * products / dot(own, own) / variance, 1, variance, values.length);
  }

  /** In place. A constant becomes exactly 0. */
  private static double[] centred(double[] values) {
    double origin = values.length == 0 ? 0 : values[0];
    double sum = 0;
    for (double value : values) {
      sum += value - origin;
    }
    for (int i = 0; i < values.length; i++) {
      values[i] = values[i] - origin - sum / values.length;
    }
    return values;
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
    return new Explained(squares / variance, present - 1, variance, values.length);
  }

  /** The part of the values' variance. */
  double explained() {
    return chiSquare * variance / samples;
  }

  /** By Wilson and Hilferty's deviate. Nothing constant is. */
  boolean isClear() {
    double ofRoot = 2.0 / (9 * freedom);
    return StrictMath.cbrt(chiSquare / freedom) - 1 + ofRoot > CLEAR * Math.sqrt(ofRoot);
  }
}

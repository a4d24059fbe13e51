package roost.scan.fit;

import roost.scan.stats.Vectors;
import roost.scan.support.Indexes;
import roost.scan.table.Distribution;

/**
 * How predictions rise with a phenotype's ranks, which no recoding changes that keeps the order.
 *
 * @param samples those that have both
 */
public record Agreement(int samples, double correlation) {
  private static final double ERRORS_IN_ANY_SAMPLES = 4;

  static Agreement of(double[] values, double[] predictions) {
    int[] both = Indexes.below(values.length, i -> !Double.isNaN(predictions[i] + values[i]));
    double[] ranks = centred(Distribution.rankNormal(Indexes.pick(values, both)));
    double[] predicted = centred(Indexes.pick(predictions, both));
    double spread = Math.sqrt(Vectors.dot(ranks, ranks) * Vectors.dot(predicted, predicted));
    return new Agreement(both.length, spread > 0 ? Vectors.dot(ranks, predicted) / spread : 0);
  }

  /** In place. Equal values all become 0. */
  private static double[] centred(double[] values) {
    double first = values.length == 0 ? 0 : values[0];
    double mean = first + Extent.sumOfPowers(values, first, 1) / values.length;
    for (int i = 0; i < values.length; i++) {
      values[i] -= mean;
    }
    return values;
  }

  /** How far it lies above another correlation, in standard errors. */
  double errorsAbove(double other) {
    return (correlation - other) * Math.sqrt(samples);
  }

  boolean isAboveZero() {
    return errorsAbove(0) > ERRORS_IN_ANY_SAMPLES;
  }

  /** Beyond doubt. Samples without relatives may honestly be predicted no better than 0. */
  boolean isBelowZero() {
    return errorsAbove(0) < -ERRORS_IN_ANY_SAMPLES;
  }
}

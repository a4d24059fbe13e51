package roost.scan.fit;

import java.util.Arrays;
import java.util.stream.IntStream;
import roost.scan.stats.Vectors;
import roost.scan.table.Distribution;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/**
 * How predictions rise with a phenotype's ranks, which no recoding changes that keeps the order.
 *
 * @param samples those that have both
 */
public record Agreement(int samples, double correlation) {
  /**
   * @param rows the table's row for each of the first predictions, or {@link Table#NO_ROW}
   */
  static Agreement of(Phenotype phenotype, int[] rows, double[] predictions) {
    int[] both =
        IntStream.range(0, rows.length)
            .filter(i -> rows[i] != Table.NO_ROW)
            .filter(i -> !Double.isNaN(predictions[i] + phenotype.value(rows[i])))
            .toArray();
    double[] ranks =
        centred(
            Distribution.rankNormal(
                phenotype.values(Arrays.stream(both).map(i -> rows[i]).toArray())));
    double[] predicted = centred(Arrays.stream(both).mapToDouble(i -> predictions[i]).toArray());
    double spread = Math.sqrt(Vectors.dot(ranks, ranks) * Vectors.dot(predicted, predicted));
    return new Agreement(both.length, spread > 0 ? Vectors.dot(ranks, predicted) / spread : 0);
  }

  private static double[] centred(double[] values) {
    double mean = Arrays.stream(values).average().orElse(0);
    return Arrays.stream(values).map(value -> value - mean).toArray();
  }

  /** How far it lies above another correlation, in standard errors. */
  double errorsAbove(double other) {
    return (correlation - other) * Math.sqrt(samples);
  }
}

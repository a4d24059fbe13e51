package roost.scan.fit;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import roost.scan.support.Indexes;

/**
 * Where a column's values lie. Outliers are pulled in, so that correcting one changes little.
 *
 * @param low what lies below counts as this
 * @param reach at least twice as far from the mean as any value
 */
record Extent(double low, double high, double mean, double deviation, double reach) {
  /** The share at each end that may be outliers. */
  private static final double TAIL = 0.025;

  static Extent of(double[] column) {
    double[] sorted = presentValues(column);
    Arrays.sort(sorted);
    if (sorted.length == 0) {
      return new Extent(0, 0, 0, 1, Double.POSITIVE_INFINITY);
    }
    int tail = (int) (TAIL * sorted.length);
    double bulk = sorted[sorted.length - 1 - tail] - sorted[tail];
    double margin = bulk > 0 ? bulk / 2 : Double.POSITIVE_INFINITY;
    double low = sorted[tail] - margin;
    double high = sorted[tail] + bulk + margin;
    double[] pulled = new Extent(low, high, 0, 1, 0).standard(sorted);
    double mean = sumOfPowers(pulled, pulled[0], 1) / pulled.length + pulled[0];
    double squares = sumOfPowers(pulled, mean, 2);
    double deviation = squares > 0 ? Math.sqrt(squares / pulled.length) : 1;
    double furthest = Math.max(mean - sorted[0], sorted[sorted.length - 1] - mean);
    return new Extent(
        low, high, mean, deviation, 2 * deviation * Math.floor(1.5 + furthest / deviation));
  }

  /** A new array with the values that are present. */
  static double[] presentValues(double[] column) {
    return Indexes.pick(column, Indexes.below(column.length, i -> !Double.isNaN(column[i])));
  }

  static DoubleStream present(double[] column) {
    return Arrays.stream(column).filter(value -> !Double.isNaN(value));
  }

  /** Of the values that are present. A stream would take ten times as long. */
  static int count(double[] column) {
    int count = 0;
    for (double value : column) {
      count += Double.isNaN(value) ? 0 : 1;
    }
    return count;
  }

  /** Of their distances from a centre, to the power 1, 2 or 4. */
  static double sumOfPowers(double[] column, double centre, int power) {
    double sum = 0;
    for (double value : column) {
      double term = Double.isNaN(value) ? 0 : value - centre;
      term = power > 1 ? term * term : term;
      sum += power > 2 ? term * term : term;
    }
    return sum;
  }

  /** In standard deviations from the mean. NaN stays. */
  double[] standard(double[] column) {
    double[] standard = new double[column.length];
    for (int i = 0; i < column.length; i++) {
      standard[i] = (Math.min(high, Math.max(column[i], low)) - mean) / deviation;
    }
    return standard;
  }

  /** No standard value had a larger square. */
  double largestSquare() {
    double furthest = Math.min(reach / 2, Math.max(mean - low, high - mean)) / deviation;
    return furthest * furthest;
  }

  long countFarOut(double[] column) {
    return Arrays.stream(column).filter(value -> Math.abs(value - mean) > reach).count();
  }

  void write(DataOutput out) throws IOException {
    for (double number : new double[] {low, high, mean, deviation, reach}) {
      out.writeDouble(number);
    }
  }

  static Extent read(DataInput in) throws IOException {
    return new Extent(
        in.readDouble(), in.readDouble(), in.readDouble(), in.readDouble(), in.readDouble());
  }
}

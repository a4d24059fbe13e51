package roost.scan.sums;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops in which most of a scan's arithmetic is done. Each adds terms to sums that it holds in
 * registers, for i from {@code from} to {@code to}. Row i of an operand starts at {@code
 * starts[i]}. See journal/many-phenotypes.md.
 */
final class Products {
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  static final int LANES = DOUBLES.length();

  /** With more features of two vectors each, the compiler runs out of AVX2's 16 registers. */
  static final int FEATURES_AT_ONCE = 4;

  static final int PHENOTYPES_AT_ONCE = 2 * LANES;

  /** How far past its last value an array may be read. */
  static final int SLACK = 32;

  /** The rows of some samples, within an array. */
  static final class Rows {
    double[] values;
    final int[] starts;

    /** Keeps the compiler from dropping the loads of a prefetch. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    Rows(double[] values, int capacity) {
      this.values = values;
      starts = new int[capacity];
    }

    /** Rows that follow each other in an array of their own. */
    static Rows packed(int capacity, int length) {
      Rows rows = new Rows(Layout.allocate(capacity * length), capacity);
      for (int i = 0; i < capacity; i++) {
        rows.starts[i] = i * length;
      }
      return rows;
    }

    /** Reads each cache line of the rows. In so short a loop, many are fetched at once. */
    void prefetch(int count, int length) {
      long bits = 0;
      for (int i = 0; i < count; i++) {
        bits += Double.doubleToRawLongBits(values[starts[i] + length - 1]);
      }
      for (int j = 0; j < length - 1; j += 8) {
        for (int i = 0; i < count; i++) {
          bits += Double.doubleToRawLongBits(values[starts[i] + j]);
        }
      }
      fetched = bits;
    }

    void pick(int[] slots, int from, int count, int length) {
      for (int i = 0; i < count; i++) {
        starts[i] = slots[from + i] * length;
      }
    }
  }

  private Products() {}

  static int roundUp(int count, int multiple) {
    return (count + multiple - 1) / multiple * multiple;
  }

  static DoubleVector load(double[] values, int at) {
    return DoubleVector.fromArray(DOUBLES, values, at);
  }

  /**
   * Adds {@code features[i][f] * factors[i][p]} to {@code sums[f][p]}. The sums must have room for
   * a multiple of {@link #FEATURES_AT_ONCE} features.
   *
   * @param width the factors in a row, a multiple of {@link #PHENOTYPES_AT_ONCE}
   */
  static void addOuter(
      Rows features, int count, Rows factors, int width, int from, int to, double[] sums, int at) {
    for (int f = 0; f < count; f += FEATURES_AT_ONCE) {
      for (int p = 0; p < width; p += PHENOTYPES_AT_ONCE) {
        addTile(features, f, factors, p, width, from, to, sums, at + f * width + p);
      }
    }
  }

  private static void addTile(
      Rows features,
      int firstFeature,
      Rows factors,
      int firstFactor,
      int width,
      int from,
      int to,
      double[] sums,
      int at) {
    DoubleVector low0 = load(sums, at);
    DoubleVector high0 = load(sums, at + LANES);
    DoubleVector low1 = load(sums, at + width);
    DoubleVector high1 = load(sums, at + width + LANES);
    DoubleVector low2 = load(sums, at + 2 * width);
    DoubleVector high2 = load(sums, at + 2 * width + LANES);
    DoubleVector low3 = load(sums, at + 3 * width);
    DoubleVector high3 = load(sums, at + 3 * width + LANES);
    double[] x = features.values;
    double[] y = factors.values;
    int[] xStarts = features.starts;
    int[] yStarts = factors.starts;
    for (int i = from; i < to; i++) {
      int f = xStarts[i] + firstFeature;
      int p = yStarts[i] + firstFactor;
      DoubleVector low = load(y, p);
      DoubleVector high = load(y, p + LANES);
      DoubleVector feature = DoubleVector.broadcast(DOUBLES, x[f]);
      low0 = feature.fma(low, low0);
      high0 = feature.fma(high, high0);
      feature = DoubleVector.broadcast(DOUBLES, x[f + 1]);
      low1 = feature.fma(low, low1);
      high1 = feature.fma(high, high1);
      feature = DoubleVector.broadcast(DOUBLES, x[f + 2]);
      low2 = feature.fma(low, low2);
      high2 = feature.fma(high, high2);
      feature = DoubleVector.broadcast(DOUBLES, x[f + 3]);
      low3 = feature.fma(low, low3);
      high3 = feature.fma(high, high3);
    }
    low0.intoArray(sums, at);
    high0.intoArray(sums, at + LANES);
    low1.intoArray(sums, at + width);
    high1.intoArray(sums, at + width + LANES);
    low2.intoArray(sums, at + 2 * width);
    high2.intoArray(sums, at + 2 * width + LANES);
    low3.intoArray(sums, at + 3 * width);
    high3.intoArray(sums, at + 3 * width + LANES);
  }

  /** Adds {@code rows[i][j] * factors[i]} to {@code sums[j]}, for the first columns of the rows. */
  static void addScaled(
      Rows rows, int columns, double[] factors, int from, int to, double[] sums, int at) {
    int j = 0;
    for (; j + 3 * LANES < columns; j += 4 * LANES) {
      addFourVectors(rows, j, columns - j, factors, from, to, sums, at + j);
    }
    if (j + 2 * LANES < columns) {
      addThreeVectors(rows, j, columns - j, factors, from, to, sums, at + j);
    } else if (j < columns) {
      addTwoVectors(rows, j, columns - j, factors, from, to, sums, at + j);
    }
  }

  private static void addTwoVectors(
      Rows rows, int first, int wanted, double[] factors, int from, int to, double[] sums, int at) {
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    double[] x = rows.values;
    int[] starts = rows.starts;
    for (int i = from; i < to; i++) {
      int j = starts[i] + first;
      DoubleVector factor = DoubleVector.broadcast(DOUBLES, factors[i]);
      a = load(x, j).fma(factor, a);
      b = load(x, j + LANES).fma(factor, b);
    }
    a.intoArray(sums, at, DOUBLES.indexInRange(0, wanted));
    b.intoArray(sums, at + LANES, DOUBLES.indexInRange(LANES, wanted));
  }

  private static void addThreeVectors(
      Rows rows, int first, int wanted, double[] factors, int from, int to, double[] sums, int at) {
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    double[] x = rows.values;
    int[] starts = rows.starts;
    for (int i = from; i < to; i++) {
      int j = starts[i] + first;
      DoubleVector factor = DoubleVector.broadcast(DOUBLES, factors[i]);
      a = load(x, j).fma(factor, a);
      b = load(x, j + LANES).fma(factor, b);
      c = load(x, j + 2 * LANES).fma(factor, c);
    }
    a.intoArray(sums, at, DOUBLES.indexInRange(0, wanted));
    b.intoArray(sums, at + LANES, DOUBLES.indexInRange(LANES, wanted));
    c.intoArray(sums, at + 2 * LANES, DOUBLES.indexInRange(2 * LANES, wanted));
  }

  private static void addFourVectors(
      Rows rows, int first, int wanted, double[] factors, int from, int to, double[] sums, int at) {
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    DoubleVector d = load(sums, at + 3 * LANES);
    double[] x = rows.values;
    int[] starts = rows.starts;
    for (int i = from; i < to; i++) {
      int j = starts[i] + first;
      DoubleVector factor = DoubleVector.broadcast(DOUBLES, factors[i]);
      a = load(x, j).fma(factor, a);
      b = load(x, j + LANES).fma(factor, b);
      c = load(x, j + 2 * LANES).fma(factor, c);
      d = load(x, j + 3 * LANES).fma(factor, d);
    }
    a.intoArray(sums, at, DOUBLES.indexInRange(0, wanted));
    b.intoArray(sums, at + LANES, DOUBLES.indexInRange(LANES, wanted));
    c.intoArray(sums, at + 2 * LANES, DOUBLES.indexInRange(2 * LANES, wanted));
    d.intoArray(sums, at + 3 * LANES, DOUBLES.indexInRange(3 * LANES, wanted));
  }

  /**
   * Adds {@code rows[i][a] * rows[i][b] * weights[i]} to the lower triangle of sums, for the
   * columns that follow the first.
   */
  static void addTriangle(Rows rows, int slopes, double[] weights, int to, double[] sums, int at) {
    for (int a = 0; a < slopes; a += 4) {
      for (int b = 0; b < Math.min(a + 4, slopes); b += LANES) {
        addTrianglePart(rows, a, b, slopes, weights, to, sums, at);
      }
    }
  }

  private static void addTrianglePart(
      Rows rows, int a, int b, int slopes, double[] weights, int to, double[] sums, int at) {
    // Past the last row, the last one is summed again, to the same result.
    int a1 = Math.min(a + 1, slopes - 1);
    int a2 = Math.min(a + 2, slopes - 1);
    int a3 = Math.min(a + 3, slopes - 1);
    DoubleVector sum0 = load(sums, at + a * (a + 1) / 2 + b);
    DoubleVector sum1 = load(sums, at + a1 * (a1 + 1) / 2 + b);
    DoubleVector sum2 = load(sums, at + a2 * (a2 + 1) / 2 + b);
    DoubleVector sum3 = load(sums, at + a3 * (a3 + 1) / 2 + b);
    double[] x = rows.values;
    int[] starts = rows.starts;
    for (int i = 0; i < to; i++) {
      int j = starts[i] + 1;
      DoubleVector columns = load(x, j + b);
      DoubleVector weight = DoubleVector.broadcast(DOUBLES, weights[i]);
      sum0 = columns.mul(DoubleVector.broadcast(DOUBLES, x[j + a])).fma(weight, sum0);
      sum1 = columns.mul(DoubleVector.broadcast(DOUBLES, x[j + a1])).fma(weight, sum1);
      sum2 = columns.mul(DoubleVector.broadcast(DOUBLES, x[j + a2])).fma(weight, sum2);
      sum3 = columns.mul(DoubleVector.broadcast(DOUBLES, x[j + a3])).fma(weight, sum3);
    }
    sum0.intoArray(sums, at + a * (a + 1) / 2 + b, DOUBLES.indexInRange(b, a + 1));
    sum1.intoArray(sums, at + a1 * (a1 + 1) / 2 + b, DOUBLES.indexInRange(b, a1 + 1));
    sum2.intoArray(sums, at + a2 * (a2 + 1) / 2 + b, DOUBLES.indexInRange(b, a2 + 1));
    sum3.intoArray(sums, at + a3 * (a3 + 1) / 2 + b, DOUBLES.indexInRange(b, a3 + 1));
  }
}

package roost.scan.fit;

import java.util.List;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.genotype.Units;

/**
 * Small products of matrices: {@code c[i][j] += a(i, k) * b[k][j]}, with k ascending. The vectors
 * run along j, so their width changes no bit. Element (i, k) of {@code a} is at {@code aAt + i *
 * aRow + k * aStep}.
 */
final class Kernels {
  /** The columns of {@code b} and {@code c} in floats. */
  static final int FLOAT_WIDTH = 32;

  static final int FLOAT_ROWS = 5;
  static final int DOUBLE_WIDTH = 16;
  static final int DOUBLE_ROWS = 4;

  private static final VectorSpecies<Float> FLOATS = Units.FLOATS;
  private static final VectorSpecies<Double> DOUBLES = Units.SHAPE.withLanes(double.class);

  private Kernels() {}

  /** Adds to {@link #FLOAT_ROWS} rows. */
  static void add(
      float[] a, int aAt, int aRow, int aStep, float[] b, int bAt, int depth, float[] c, int cAt) {
    int lanes = FLOATS.length();
    for (int j = 0; j < FLOAT_WIDTH; j += 2 * lanes) {
      int to = cAt + j;
      FloatVector left0 = load(c, to);
      FloatVector right0 = load(c, to + lanes);
      FloatVector left1 = load(c, to + FLOAT_WIDTH);
      FloatVector right1 = load(c, to + FLOAT_WIDTH + lanes);
      FloatVector left2 = load(c, to + 2 * FLOAT_WIDTH);
      FloatVector right2 = load(c, to + 2 * FLOAT_WIDTH + lanes);
      FloatVector left3 = load(c, to + 3 * FLOAT_WIDTH);
      FloatVector right3 = load(c, to + 3 * FLOAT_WIDTH + lanes);
      FloatVector left4 = load(c, to + 4 * FLOAT_WIDTH);
      FloatVector right4 = load(c, to + 4 * FLOAT_WIDTH + lanes);
      for (int k = 0, at = aAt; k < depth; k++, at += aStep) {
        FloatVector left = load(b, bAt + j + k * FLOAT_WIDTH);
        FloatVector right = load(b, bAt + j + k * FLOAT_WIDTH + lanes);
        FloatVector factor = FloatVector.broadcast(FLOATS, a[at]);
        left0 = left.fma(factor, left0);
        right0 = right.fma(factor, right0);
        factor = FloatVector.broadcast(FLOATS, a[at + aRow]);
        left1 = left.fma(factor, left1);
        right1 = right.fma(factor, right1);
        factor = FloatVector.broadcast(FLOATS, a[at + 2 * aRow]);
        left2 = left.fma(factor, left2);
        right2 = right.fma(factor, right2);
        factor = FloatVector.broadcast(FLOATS, a[at + 3 * aRow]);
        left3 = left.fma(factor, left3);
        right3 = right.fma(factor, right3);
        factor = FloatVector.broadcast(FLOATS, a[at + 4 * aRow]);
        left4 = left.fma(factor, left4);
        right4 = right.fma(factor, right4);
      }
      left0.intoArray(c, to);
      right0.intoArray(c, to + lanes);
      left1.intoArray(c, to + FLOAT_WIDTH);
      right1.intoArray(c, to + FLOAT_WIDTH + lanes);
      left2.intoArray(c, to + 2 * FLOAT_WIDTH);
      right2.intoArray(c, to + 2 * FLOAT_WIDTH + lanes);
      left3.intoArray(c, to + 3 * FLOAT_WIDTH);
      right3.intoArray(c, to + 3 * FLOAT_WIDTH + lanes);
      left4.intoArray(c, to + 4 * FLOAT_WIDTH);
      right4.intoArray(c, to + 4 * FLOAT_WIDTH + lanes);
    }
  }

  /** Subtracts from {@link #DOUBLE_ROWS} rows. */
  static void subtract(
      double[] a,
      int aAt,
      int aRow,
      int aStep,
      double[] b,
      int bAt,
      int depth,
      double[] c,
      int cAt) {
    int lanes = DOUBLES.length();
    for (int j = 0; j < DOUBLE_WIDTH; j += 2 * lanes) {
      int to = cAt + j;
      DoubleVector left0 = load(c, to);
      DoubleVector right0 = load(c, to + lanes);
      DoubleVector left1 = load(c, to + DOUBLE_WIDTH);
      DoubleVector right1 = load(c, to + DOUBLE_WIDTH + lanes);
      DoubleVector left2 = load(c, to + 2 * DOUBLE_WIDTH);
      DoubleVector right2 = load(c, to + 2 * DOUBLE_WIDTH + lanes);
      DoubleVector left3 = load(c, to + 3 * DOUBLE_WIDTH);
      DoubleVector right3 = load(c, to + 3 * DOUBLE_WIDTH + lanes);
      for (int k = 0, at = aAt; k < depth; k++, at += aStep) {
        DoubleVector left = load(b, bAt + j + k * DOUBLE_WIDTH).neg();
        DoubleVector right = load(b, bAt + j + k * DOUBLE_WIDTH + lanes).neg();
        DoubleVector factor = DoubleVector.broadcast(DOUBLES, a[at]);
        left0 = left.fma(factor, left0);
        right0 = right.fma(factor, right0);
        factor = DoubleVector.broadcast(DOUBLES, a[at + aRow]);
        left1 = left.fma(factor, left1);
        right1 = right.fma(factor, right1);
        factor = DoubleVector.broadcast(DOUBLES, a[at + 2 * aRow]);
        left2 = left.fma(factor, left2);
        right2 = right.fma(factor, right2);
        factor = DoubleVector.broadcast(DOUBLES, a[at + 3 * aRow]);
        left3 = left.fma(factor, left3);
        right3 = right.fma(factor, right3);
      }
      left0.intoArray(c, to);
      right0.intoArray(c, to + lanes);
      left1.intoArray(c, to + DOUBLE_WIDTH);
      right1.intoArray(c, to + DOUBLE_WIDTH + lanes);
      left2.intoArray(c, to + 2 * DOUBLE_WIDTH);
      right2.intoArray(c, to + 2 * DOUBLE_WIDTH + lanes);
      left3.intoArray(c, to + 3 * DOUBLE_WIDTH);
      right3.intoArray(c, to + 3 * DOUBLE_WIDTH + lanes);
    }
  }

  /** Subtracts a multiple of one row of {@link #DOUBLE_WIDTH} from another, and scales that. */
  static void combine(double[] rows, int to, double factor, int from, double scale) {
    for (int j = 0; j < DOUBLE_WIDTH; j += DOUBLES.length()) {
      load(rows, from + j)
          .fma(DoubleVector.broadcast(DOUBLES, -factor), load(rows, to + j))
          .mul(scale)
          .intoArray(rows, to + j);
    }
  }

  /** Adds a row of sums to as many totals as there are, and clears it. */
  static void move(float[] sums, int from, double[] totals, int to) {
    for (int j = 0, count = Math.min(FLOAT_WIDTH, totals.length - to); j < count; j++) {
      totals[to + j] += sums[from + j];
    }
    for (int j = 0; j < FLOAT_WIDTH; j += FLOATS.length()) {
      FloatVector.zero(FLOATS).intoArray(sums, from + j);
    }
  }

  /** Writes a row of floats for each column, with its values from one place on. */
  static void narrow(List<double[]> columns, int place, float[] into, int at) {
    for (int k = 0; k < columns.size(); k++) {
      double[] column = columns.get(k);
      for (int j = 0; j < FLOAT_WIDTH; j++) {
        into[at + k * FLOAT_WIDTH + j] = (float) column[place + j];
      }
    }
  }

  static int roundUp(int count, int multiple) {
    return Math.ceilDiv(count, multiple) * multiple;
  }

  private static FloatVector load(float[] values, int at) {
    return FloatVector.fromArray(FLOATS, values, at);
  }

  private static DoubleVector load(double[] values, int at) {
    return DoubleVector.fromArray(DOUBLES, values, at);
  }
}

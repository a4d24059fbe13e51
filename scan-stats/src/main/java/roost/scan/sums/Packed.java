package roost.scan.sums;

import static roost.scan.sums.Products.DOUBLES;
import static roost.scan.sums.Products.FEATURES_AT_ONCE;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import jdk.incubator.vector.DoubleVector;

/**
 * The rows of a few samples, copied side by side for multiplying. Copying fetches many rows at
 * once. They lie in strips of {@link #STRIP} columns, whose constant stride lets the compiler check
 * bounds outside the loops.
 */
final class Packed {
  /** The rows of so many samples stay in the first cache between passes. */
  static final int ROWS = 128;

  static final int STRIP = 2 * LANES;

  /** Processors with the widest vectors have twice as many. */
  static final boolean HAS_MANY_REGISTERS = LANES >= 8;

  final double[] values;

  Packed(int columns) {
    values =
        new double[Products.roundUp(Products.roundUp(columns, FEATURES_AT_ONCE), STRIP) * ROWS];
  }

  /** Where the first row has a column. Each next row has it {@link #STRIP} further on. */
  static int start(int column) {
    return column / STRIP * STRIP * ROWS + column % STRIP;
  }

  /** Copies some slots' rows from a tile. */
  void take(FloatRows tile, int columns, int firstSlot, int[] slots, int from, int count) {
    for (int column = 0; column < columns; column += LANES) {
      takeVector(tile, column - firstSlot * tile.stride, start(column), slots, from, count);
    }
  }

  /**
   * Copies some slots' rows, from a first column on. The rest of the last strip gets what follows
   * each in the table.
   */
  void take(double[] table, int columns, int first, int[] slots, int from, int count) {
    for (int column = 0; first + column < columns; column += STRIP) {
      takeStrip(table, columns, first + column, start(column), slots, from, count);
    }
  }

  /**
   * Copies a strip of some slots' rows from a tile. It also adds each column, and its squares, to
   * their places in two rows of sums.
   */
  void takeAndSum(
      float[] tile,
      int stride,
      int firstSlot,
      int[] slots,
      int from,
      int count,
      int strip,
      double[] sums,
      int totalsAt,
      int squaresAt) {
    DoubleVector lowTotal = load(sums, totalsAt + strip);
    DoubleVector highTotal = load(sums, totalsAt + strip + LANES);
    DoubleVector lowSquares = load(sums, squaresAt + strip);
    DoubleVector highSquares = load(sums, squaresAt + strip + LANES);
    double[] values = this.values;
    int first = strip - firstSlot * stride;
    int to = start(strip);
    for (int i = 0; i < count; i++) {
      int at = slots[from + i] * stride + first;
      DoubleVector low = Products.widened(tile, at);
      DoubleVector high = Products.widened(tile, at + LANES);
      low.intoArray(values, to + i * STRIP);
      high.intoArray(values, to + i * STRIP + LANES);
      lowTotal = lowTotal.add(low);
      highTotal = highTotal.add(high);
      lowSquares = low.fma(low, lowSquares);
      highSquares = high.fma(high, highSquares);
    }
    lowTotal.intoArray(sums, totalsAt + strip);
    highTotal.intoArray(sums, totalsAt + strip + LANES);
    lowSquares.intoArray(sums, squaresAt + strip);
    highSquares.intoArray(sums, squaresAt + strip + LANES);
  }

  private void takeVector(FloatRows tile, int first, int to, int[] slots, int from, int count) {
    double[] values = this.values;
    for (int i = 0; i < count; i++) {
      Products.widened(tile.values, slots[from + i] * tile.stride + first)
          .intoArray(values, to + i * STRIP);
    }
  }

  private void takeStrip(
      double[] table, int columns, int first, int to, int[] slots, int from, int count) {
    double[] values = this.values;
    for (int i = 0; i < count; i++) {
      int at = slots[from + i] * columns + first;
      load(table, at).intoArray(values, to + i * STRIP);
      load(table, at + LANES).intoArray(values, to + i * STRIP + LANES);
    }
  }

  /** Becomes another's first columns, with each row times its factor. */
  void scaleRows(Packed other, int columns, double[] factors, int count) {
    for (int column = 0; column < columns; column += STRIP) {
      int first = start(column);
      for (int i = 0; i < count; i++) {
        int at = first + i * STRIP;
        DoubleVector factor = DoubleVector.broadcast(DOUBLES, factors[i]);
        load(other.values, at).mul(factor).intoArray(values, at);
        load(other.values, at + LANES).mul(factor).intoArray(values, at + LANES);
      }
    }
  }

  void setColumn(int column, double[] given, int count) {
    int first = start(column);
    for (int i = 0; i < count; i++) {
      values[first + i * STRIP] = given[i];
    }
  }

  /** Does {@link #multiply} for its first columns. The sums need room for a multiple of four. */
  void multiplyAll(
      int columns, Packed other, int strip, int count, double[] sums, int at, int stride) {
    int column = 0;
    for (;
        HAS_MANY_REGISTERS && column + FEATURES_AT_ONCE < columns;
        column += 2 * FEATURES_AT_ONCE) {
      multiplyEight(column, other, strip, count, sums, at + column * stride, stride);
    }
    for (; column < columns; column += FEATURES_AT_ONCE) {
      multiply(column, other, strip, count, sums, at + column * stride, stride);
    }
  }

  /**
   * For four of its columns, and a strip of another's, adds each row's products to four rows of
   * sums, which lie {@code stride} apart.
   */
  void multiply(int column, Packed other, int strip, int count, double[] sums, int at, int stride) {
    DoubleVector low0 = load(sums, at);
    DoubleVector high0 = load(sums, at + LANES);
    DoubleVector low1 = load(sums, at + stride);
    DoubleVector high1 = load(sums, at + stride + LANES);
    DoubleVector low2 = load(sums, at + 2 * stride);
    DoubleVector high2 = load(sums, at + 2 * stride + LANES);
    DoubleVector low3 = load(sums, at + 3 * stride);
    DoubleVector high3 = load(sums, at + 3 * stride + LANES);
    double[] x = values;
    double[] y = other.values;
    int first = start(column);
    int third = STRIP < FEATURES_AT_ONCE ? start(column + 2) : first + 2;
    int factors = start(strip);
    for (int i = 0; i < count * STRIP; i += STRIP) {
      DoubleVector low = load(y, factors + i);
      DoubleVector high = load(y, factors + i + LANES);
      DoubleVector feature = DoubleVector.broadcast(DOUBLES, x[first + i]);
      low0 = feature.fma(low, low0);
      high0 = feature.fma(high, high0);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 1]);
      low1 = feature.fma(low, low1);
      high1 = feature.fma(high, high1);
      feature = DoubleVector.broadcast(DOUBLES, x[third + i]);
      low2 = feature.fma(low, low2);
      high2 = feature.fma(high, high2);
      feature = DoubleVector.broadcast(DOUBLES, x[third + i + 1]);
      low3 = feature.fma(low, low3);
      high3 = feature.fma(high, high3);
    }
    low0.intoArray(sums, at);
    high0.intoArray(sums, at + LANES);
    low1.intoArray(sums, at + stride);
    high1.intoArray(sums, at + stride + LANES);
    low2.intoArray(sums, at + 2 * stride);
    high2.intoArray(sums, at + 2 * stride + LANES);
    low3.intoArray(sums, at + 3 * stride);
    high3.intoArray(sums, at + 3 * stride + LANES);
  }

  /** As {@link #multiply}, to the same bits, with fewer loads for each product. */
  private void multiplyEight(
      int column, Packed other, int strip, int count, double[] sums, int at, int stride) {
    DoubleVector low0 = load(sums, at);
    DoubleVector high0 = load(sums, at + LANES);
    DoubleVector low1 = load(sums, at + stride);
    DoubleVector high1 = load(sums, at + stride + LANES);
    DoubleVector low2 = load(sums, at + 2 * stride);
    DoubleVector high2 = load(sums, at + 2 * stride + LANES);
    DoubleVector low3 = load(sums, at + 3 * stride);
    DoubleVector high3 = load(sums, at + 3 * stride + LANES);
    DoubleVector low4 = load(sums, at + 4 * stride);
    DoubleVector high4 = load(sums, at + 4 * stride + LANES);
    DoubleVector low5 = load(sums, at + 5 * stride);
    DoubleVector high5 = load(sums, at + 5 * stride + LANES);
    DoubleVector low6 = load(sums, at + 6 * stride);
    DoubleVector high6 = load(sums, at + 6 * stride + LANES);
    DoubleVector low7 = load(sums, at + 7 * stride);
    DoubleVector high7 = load(sums, at + 7 * stride + LANES);
    double[] x = values;
    double[] y = other.values;
    int first = start(column);
    int factors = start(strip);
    for (int i = 0; i < count * STRIP; i += STRIP) {
      DoubleVector low = load(y, factors + i);
      DoubleVector high = load(y, factors + i + LANES);
      DoubleVector feature = DoubleVector.broadcast(DOUBLES, x[first + i]);
      low0 = feature.fma(low, low0);
      high0 = feature.fma(high, high0);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 1]);
      low1 = feature.fma(low, low1);
      high1 = feature.fma(high, high1);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 2]);
      low2 = feature.fma(low, low2);
      high2 = feature.fma(high, high2);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 3]);
      low3 = feature.fma(low, low3);
      high3 = feature.fma(high, high3);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 4]);
      low4 = feature.fma(low, low4);
      high4 = feature.fma(high, high4);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 5]);
      low5 = feature.fma(low, low5);
      high5 = feature.fma(high, high5);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 6]);
      low6 = feature.fma(low, low6);
      high6 = feature.fma(high, high6);
      feature = DoubleVector.broadcast(DOUBLES, x[first + i + 7]);
      low7 = feature.fma(low, low7);
      high7 = feature.fma(high, high7);
    }
    low0.intoArray(sums, at);
    high0.intoArray(sums, at + LANES);
    low1.intoArray(sums, at + stride);
    high1.intoArray(sums, at + stride + LANES);
    low2.intoArray(sums, at + 2 * stride);
    high2.intoArray(sums, at + 2 * stride + LANES);
    low3.intoArray(sums, at + 3 * stride);
    high3.intoArray(sums, at + 3 * stride + LANES);
    low4.intoArray(sums, at + 4 * stride);
    high4.intoArray(sums, at + 4 * stride + LANES);
    low5.intoArray(sums, at + 5 * stride);
    high5.intoArray(sums, at + 5 * stride + LANES);
    low6.intoArray(sums, at + 6 * stride);
    high6.intoArray(sums, at + 6 * stride + LANES);
    low7.intoArray(sums, at + 7 * stride);
    high7.intoArray(sums, at + 7 * stride + LANES);
  }
}

package roost.scan.exact;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static roost.scan.exact.Strips.FLOATS;
import static roost.scan.exact.Strips.LANES;
import static roost.scan.exact.Strips.STRIP;
import static roost.scan.exact.Tiles.TILE;

import jdk.incubator.vector.FloatVector;

/**
 * The products of a tile's covariates, where a fit's time goes. Each loop keeps at most twelve
 * sums, which is what AVX2's registers hold. A sum is added to 0 before it is stored, since the
 * compiler may otherwise not know its class, and box it at every step.
 */
final class Patches {
  static final int ROWS = 3;
  static final int COLUMNS = 4;

  /** The floats of a patch's sums. */
  static final int SIZE = ROWS * COLUMNS * STRIP;

  private Patches() {}

  /** Adds x times each of two vectors to an array of its own. */
  static void predict(
      float[] x, int start, float[] one, float[] other, float[] ofOne, float[] ofOther) {
    for (int i = 0; i < TILE; i += 4 * LANES) {
      predictFour(x, start, i, one, other, ofOne, ofOther);
    }
  }

  private static void predictFour(
      float[] x, int start, int i, float[] one, float[] other, float[] ofOne, float[] ofOther) {
    FloatVector a0 = FloatVector.zero(FLOATS);
    FloatVector a1 = a0;
    FloatVector a2 = a0;
    FloatVector a3 = a0;
    FloatVector b0 = a0;
    FloatVector b1 = a0;
    FloatVector b2 = a0;
    FloatVector b3 = a0;
    for (int j = 0; j < one.length; j++) {
      int at = start + i + j * TILE;
      FloatVector u = broadcast(FLOATS, one[j]);
      FloatVector v = broadcast(FLOATS, other[j]);
      FloatVector z = fromArray(FLOATS, x, at);
      a0 = z.fma(u, a0);
      b0 = z.fma(v, b0);
      z = fromArray(FLOATS, x, at + LANES);
      a1 = z.fma(u, a1);
      b1 = z.fma(v, b1);
      z = fromArray(FLOATS, x, at + 2 * LANES);
      a2 = z.fma(u, a2);
      b2 = z.fma(v, b2);
      z = fromArray(FLOATS, x, at + 3 * LANES);
      a3 = z.fma(u, a3);
      b3 = z.fma(v, b3);
    }
    fromArray(FLOATS, ofOne, i).add(a0).intoArray(ofOne, i);
    fromArray(FLOATS, ofOne, i + LANES).add(a1).intoArray(ofOne, i + LANES);
    fromArray(FLOATS, ofOne, i + 2 * LANES).add(a2).intoArray(ofOne, i + 2 * LANES);
    fromArray(FLOATS, ofOne, i + 3 * LANES).add(a3).intoArray(ofOne, i + 3 * LANES);
    fromArray(FLOATS, ofOther, i).add(b0).intoArray(ofOther, i);
    fromArray(FLOATS, ofOther, i + LANES).add(b1).intoArray(ofOther, i + LANES);
    fromArray(FLOATS, ofOther, i + 2 * LANES).add(b2).intoArray(ofOther, i + 2 * LANES);
    fromArray(FLOATS, ofOther, i + 3 * LANES).add(b3).intoArray(ofOther, i + 3 * LANES);
  }

  /**
   * Adds the products of three rows of values with four columns, from one on. Beyond the last
   * column it takes that one again.
   */
  static void multiply(
      float[] rows, float[] x, int start, int column, int slopes, float[] sums, int at) {
    int last = start + (slopes - 1) * TILE;
    int first = start + column * TILE;
    for (int lane = 0; lane < STRIP; lane += LANES) {
      multiplyLanes(rows, x, first, last, lane, sums, at + lane);
    }
  }

  private static void multiplyLanes(
      float[] rows, float[] x, int first, int last, int lane, float[] sums, int at) {
    int second = Math.min(last, first + TILE);
    int third = Math.min(last, first + 2 * TILE);
    int fourth = Math.min(last, first + 3 * TILE);
    FloatVector a0 = FloatVector.zero(FLOATS);
    FloatVector a1 = a0;
    FloatVector a2 = a0;
    FloatVector a3 = a0;
    FloatVector b0 = a0;
    FloatVector b1 = a0;
    FloatVector b2 = a0;
    FloatVector b3 = a0;
    FloatVector c0 = a0;
    FloatVector c1 = a0;
    FloatVector c2 = a0;
    FloatVector c3 = a0;
    for (int i = lane; i < TILE; i += STRIP) {
      FloatVector u = fromArray(FLOATS, rows, i);
      FloatVector v = fromArray(FLOATS, rows, TILE + i);
      FloatVector w = fromArray(FLOATS, rows, 2 * TILE + i);
      FloatVector z = fromArray(FLOATS, x, first + i);
      a0 = z.fma(u, a0);
      b0 = z.fma(v, b0);
      c0 = z.fma(w, c0);
      z = fromArray(FLOATS, x, second + i);
      a1 = z.fma(u, a1);
      b1 = z.fma(v, b1);
      c1 = z.fma(w, c1);
      z = fromArray(FLOATS, x, third + i);
      a2 = z.fma(u, a2);
      b2 = z.fma(v, b2);
      c2 = z.fma(w, c2);
      z = fromArray(FLOATS, x, fourth + i);
      a3 = z.fma(u, a3);
      b3 = z.fma(v, b3);
      c3 = z.fma(w, c3);
    }
    fromArray(FLOATS, sums, at).add(a0).intoArray(sums, at);
    fromArray(FLOATS, sums, at + STRIP).add(a1).intoArray(sums, at + STRIP);
    fromArray(FLOATS, sums, at + 2 * STRIP).add(a2).intoArray(sums, at + 2 * STRIP);
    fromArray(FLOATS, sums, at + 3 * STRIP).add(a3).intoArray(sums, at + 3 * STRIP);
    fromArray(FLOATS, sums, at + 4 * STRIP).add(b0).intoArray(sums, at + 4 * STRIP);
    fromArray(FLOATS, sums, at + 5 * STRIP).add(b1).intoArray(sums, at + 5 * STRIP);
    fromArray(FLOATS, sums, at + 6 * STRIP).add(b2).intoArray(sums, at + 6 * STRIP);
    fromArray(FLOATS, sums, at + 7 * STRIP).add(b3).intoArray(sums, at + 7 * STRIP);
    fromArray(FLOATS, sums, at + 8 * STRIP).add(c0).intoArray(sums, at + 8 * STRIP);
    fromArray(FLOATS, sums, at + 9 * STRIP).add(c1).intoArray(sums, at + 9 * STRIP);
    fromArray(FLOATS, sums, at + 10 * STRIP).add(c2).intoArray(sums, at + 10 * STRIP);
    fromArray(FLOATS, sums, at + 11 * STRIP).add(c3).intoArray(sums, at + 11 * STRIP);
  }

  /** Adds one row of the patches that start at a place to some doubles. */
  static void addRow(float[] patches, int at, int row, int columns, double[] into, int to) {
    int start = at + row * COLUMNS * STRIP;
    for (int j = 0; j < columns; j++) {
      into[to + j] += Strips.total(patches, start + j / COLUMNS * SIZE + j % COLUMNS * STRIP);
    }
  }

  /** Adds the squares of x times a lower triangle. */
  static void addSquares(float[] triangle, int slopes, float[] x, int start, float[] into) {
    for (int i = 0; i < TILE; i += 4 * LANES) {
      for (int row = 0; row < slopes; row += ROWS) {
        addThreeSquares(triangle, slopes, row, x, start + i, into, i);
      }
    }
  }

  private static void addThreeSquares(
      float[] triangle, int slopes, int row, float[] x, int start, float[] into, int i) {
    FloatVector a0 = FloatVector.zero(FLOATS);
    FloatVector a1 = a0;
    FloatVector a2 = a0;
    FloatVector a3 = a0;
    FloatVector b0 = a0;
    FloatVector b1 = a0;
    FloatVector b2 = a0;
    FloatVector b3 = a0;
    FloatVector c0 = a0;
    FloatVector c1 = a0;
    FloatVector c2 = a0;
    FloatVector c3 = a0;
    for (int j = 0, first = row * slopes, end = Math.min(slopes, row + ROWS); j < end; j++) {
      int at = start + j * TILE;
      FloatVector u = broadcast(FLOATS, triangle[first + j]);
      FloatVector v = broadcast(FLOATS, triangle[first + slopes + j]);
      FloatVector w = broadcast(FLOATS, triangle[first + 2 * slopes + j]);
      FloatVector z = fromArray(FLOATS, x, at);
      a0 = z.fma(u, a0);
      b0 = z.fma(v, b0);
      c0 = z.fma(w, c0);
      z = fromArray(FLOATS, x, at + LANES);
      a1 = z.fma(u, a1);
      b1 = z.fma(v, b1);
      c1 = z.fma(w, c1);
      z = fromArray(FLOATS, x, at + 2 * LANES);
      a2 = z.fma(u, a2);
      b2 = z.fma(v, b2);
      c2 = z.fma(w, c2);
      z = fromArray(FLOATS, x, at + 3 * LANES);
      a3 = z.fma(u, a3);
      b3 = z.fma(v, b3);
      c3 = z.fma(w, c3);
    }
    FloatVector zero = FloatVector.zero(FLOATS);
    zero.add(a0)
        .fma(a0, zero.add(b0).fma(b0, zero.add(c0).fma(c0, fromArray(FLOATS, into, i))))
        .intoArray(into, i);
    zero.add(a1)
        .fma(a1, zero.add(b1).fma(b1, zero.add(c1).fma(c1, fromArray(FLOATS, into, i + LANES))))
        .intoArray(into, i + LANES);
    zero.add(a2)
        .fma(a2, zero.add(b2).fma(b2, zero.add(c2).fma(c2, fromArray(FLOATS, into, i + 2 * LANES))))
        .intoArray(into, i + 2 * LANES);
    zero.add(a3)
        .fma(a3, zero.add(b3).fma(b3, zero.add(c3).fma(c3, fromArray(FLOATS, into, i + 3 * LANES))))
        .intoArray(into, i + 3 * LANES);
  }
}

package roost.scan.exact;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static roost.scan.exact.Strips.FLOATS;
import static roost.scan.exact.Strips.LANES;
import static roost.scan.exact.Strips.STRIP;
import static roost.scan.exact.Tiles.TILE;

import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;

/**
 * The products of a tile's covariates, where a fit's time goes. The compiler loads all of a step's
 * vectors first, so those and the sums must fit in the registers, of which AVX2 has sixteen. A sum
 * is added to 0 before it is stored, since the compiler may otherwise not know its class, and box
 * it at every step.
 */
final class Patches {
  static final int ROWS = 3;
  static final int COLUMNS = LANES == STRIP ? 4 : 3;

  /** The floats of a patch's sums. */
  static final int SIZE = ROWS * COLUMNS * STRIP;

  /** Where each column starts. With this, the compiler unrolls no loop over them. */
  private static final int[] STARTS =
      IntStream.range(0, Tiles.MOST_SLOPES).map(column -> column * TILE).toArray();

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
      int at = start + i + STARTS[j];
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

  /** Adds the products of three rows of values with a few columns, from a place on. */
  static void multiply(float[] rows, float[] x, int first, float[] sums, int at) {
    for (int lane = 0; lane < STRIP; lane += LANES) {
      multiplyLanes(rows, x, first, lane, sums, at + lane);
    }
  }

  private static void multiplyLanes(
      float[] rows, float[] x, int first, int lane, float[] sums, int at) {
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
      int place = first + i;
      FloatVector u = fromArray(FLOATS, rows, i);
      FloatVector v = fromArray(FLOATS, rows, TILE + i);
      FloatVector w = fromArray(FLOATS, rows, 2 * TILE + i);
      FloatVector z = fromArray(FLOATS, x, place);
      a0 = z.fma(u, a0);
      b0 = z.fma(v, b0);
      c0 = z.fma(w, c0);
      z = fromArray(FLOATS, x, place + TILE);
      a1 = z.fma(u, a1);
      b1 = z.fma(v, b1);
      c1 = z.fma(w, c1);
      z = fromArray(FLOATS, x, place + 2 * TILE);
      a2 = z.fma(u, a2);
      b2 = z.fma(v, b2);
      c2 = z.fma(w, c2);
      if (COLUMNS == 4) {
        z = fromArray(FLOATS, x, place + 3 * TILE);
        a3 = z.fma(u, a3);
        b3 = z.fma(v, b3);
        c3 = z.fma(w, c3);
      }
    }
    int middle = at + COLUMNS * STRIP;
    int bottom = middle + COLUMNS * STRIP;
    fromArray(FLOATS, sums, at).add(a0).intoArray(sums, at);
    fromArray(FLOATS, sums, at + STRIP).add(a1).intoArray(sums, at + STRIP);
    fromArray(FLOATS, sums, at + 2 * STRIP).add(a2).intoArray(sums, at + 2 * STRIP);
    fromArray(FLOATS, sums, middle).add(b0).intoArray(sums, middle);
    fromArray(FLOATS, sums, middle + STRIP).add(b1).intoArray(sums, middle + STRIP);
    fromArray(FLOATS, sums, middle + 2 * STRIP).add(b2).intoArray(sums, middle + 2 * STRIP);
    fromArray(FLOATS, sums, bottom).add(c0).intoArray(sums, bottom);
    fromArray(FLOATS, sums, bottom + STRIP).add(c1).intoArray(sums, bottom + STRIP);
    fromArray(FLOATS, sums, bottom + 2 * STRIP).add(c2).intoArray(sums, bottom + 2 * STRIP);
    if (COLUMNS == 4) {
      fromArray(FLOATS, sums, at + 3 * STRIP).add(a3).intoArray(sums, at + 3 * STRIP);
      fromArray(FLOATS, sums, middle + 3 * STRIP).add(b3).intoArray(sums, middle + 3 * STRIP);
      fromArray(FLOATS, sums, bottom + 3 * STRIP).add(c3).intoArray(sums, bottom + 3 * STRIP);
    }
  }

  /** Adds one row of the patches that start at a place to some doubles. */
  static void addRow(float[] patches, int at, int row, int columns, double[] into, int to) {
    int start = at + row * COLUMNS * STRIP;
    for (int j = 0; j < columns; j++) {
      into[to + j] += Strips.total(patches, start + j / COLUMNS * SIZE + j % COLUMNS * STRIP);
    }
  }

  /** Adds the squares of x times a lower triangle, which a row of zeros must follow. */
  static void addSquares(float[] triangle, int slopes, float[] x, int start, float[] into) {
    for (int i = 0; i < TILE; i += 4 * LANES) {
      for (int row = 0; row < slopes; row += 2) {
        addTwoSquares(triangle, slopes, row, x, start + i, into, i);
      }
    }
  }

  private static void addTwoSquares(
      float[] triangle, int slopes, int row, float[] x, int start, float[] into, int i) {
    FloatVector a0 = FloatVector.zero(FLOATS);
    FloatVector a1 = a0;
    FloatVector a2 = a0;
    FloatVector a3 = a0;
    FloatVector b0 = a0;
    FloatVector b1 = a0;
    FloatVector b2 = a0;
    FloatVector b3 = a0;
    for (int j = 0, first = row * slopes, end = Math.min(slopes, row + 2); j < end; j++) {
      int at = start + STARTS[j];
      FloatVector u = broadcast(FLOATS, triangle[first + j]);
      FloatVector v = broadcast(FLOATS, triangle[first + slopes + j]);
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
    FloatVector zero = FloatVector.zero(FLOATS);
    zero.add(a0).fma(a0, zero.add(b0).fma(b0, fromArray(FLOATS, into, i))).intoArray(into, i);
    zero.add(a1)
        .fma(a1, zero.add(b1).fma(b1, fromArray(FLOATS, into, i + LANES)))
        .intoArray(into, i + LANES);
    zero.add(a2)
        .fma(a2, zero.add(b2).fma(b2, fromArray(FLOATS, into, i + 2 * LANES)))
        .intoArray(into, i + 2 * LANES);
    zero.add(a3)
        .fma(a3, zero.add(b3).fma(b3, fromArray(FLOATS, into, i + 3 * LANES)))
        .intoArray(into, i + 3 * LANES);
  }
}

package roost.scan.sums;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Σr², Σr and Σrx of a run of samples, in floats. Vectors go across a wide panel, or across a lone
 * phenotype's covariates, to the same bits. Each sum is added to zero before it is stored, and not
 * in a method of its own, since the compiler would otherwise box it. Not thread-safe.
 */
final class FloatResiduals {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final int LANES = FLOATS.length();

  /** A wide panel's sums have rows of this length: one of Σr², one of Σr, and then the slopes. */
  private static final int ROW = Panel.MAX_WIDTH;

  private static final int SLOPES = 2;

  /** Sums have room for a multiple of so many slopes. */
  private static final int FEW = 5;

  private final int slopes;
  private final FloatRows rows;
  private final FloatRows residuals;
  private final float[] sums;
  private int firstSlot;

  FloatResiduals(int slopes, FloatRows rows, FloatRows residuals) {
    this.slopes = slopes;
    this.rows = rows;
    this.residuals = residuals;
    sums = new float[(SLOPES + Products.roundUp(slopes, FEW)) * ROW + Products.SLACK];
  }

  /** Sums some slots of the tiles, which start with this one. */
  void sum(int firstSlot, int[] slots, int from, int to, int phenotypes) {
    this.firstSlot = firstSlot;
    if (residuals.stride == 1) {
      sumLone(slots, from, to);
      return;
    }
    for (int lane = 0; lane < phenotypes; lane += 2 * LANES) {
      sumPlain(slots, from, to, lane);
      int slope = 0;
      for (; Packed.HAS_MANY_REGISTERS && slope + FEW < slopes; slope += 2 * FEW) {
        sumTen(slots, from, to, slope, lane);
      }
      for (; slope < slopes; slope += FEW) {
        sumFive(slots, from, to, slope, lane);
      }
    }
  }

  /** Adds them to doubles, which have Σr² and Σr at these places and the slopes after Σr. */
  void addTo(double[] totals, int squaresAt, int at) {
    int width = residuals.stride;
    if (width == 1) {
      totals[squaresAt] += sums[0];
      for (int j = 0; j <= slopes; j++) {
        totals[at + j] += sums[1 + j];
      }
      return;
    }
    addRows(0, 1, totals, squaresAt);
    addRows(1, 1 + slopes, totals, at);
  }

  private void addRows(int first, int count, double[] totals, int at) {
    int width = residuals.stride;
    for (int row = 0; row < count; row++) {
      int from = (first + row) * ROW;
      int to = at + row * width;
      for (int lane = 0; lane < width; lane += Packed.STRIP) {
        addVector(from + lane, totals, to + lane);
        addVector(from + lane + Products.LANES, totals, to + lane + Products.LANES);
      }
    }
  }

  private void addVector(int from, double[] totals, int to) {
    Products.load(totals, to).add(Products.widened(sums, from)).intoArray(totals, to);
  }

  private void sumLone(int[] slots, int from, int to) {
    float squares = 0;
    float total = 0;
    for (int i = from; i < to; i++) {
      float residual = residuals.values[slots[i] - firstSlot];
      squares = Math.fma(residual, residual, squares);
      total += residual;
    }
    sums[0] = squares;
    sums[1] = total;
    for (int slope = 0; slope < slopes; slope += 2 * LANES) {
      sumLoneSlopes(slots, from, to, slope);
    }
  }

  private void sumLoneSlopes(int[] slots, int from, int to, int slope) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector low = zero;
    FloatVector high = zero;
    for (int i = from; i < to; i++) {
      int place = slots[i] - firstSlot;
      int row = place * rows.stride + slope;
      FloatVector factor = FloatVector.broadcast(FLOATS, residuals.values[place]);
      low = FloatVector.fromArray(FLOATS, rows.values, row).fma(factor, low);
      high = FloatVector.fromArray(FLOATS, rows.values, row + LANES).fma(factor, high);
    }
    zero.add(low).intoArray(sums, SLOPES + slope);
    zero.add(high).intoArray(sums, SLOPES + slope + LANES);
  }

  /** In so short a loop, the processor also fetches many samples' rows at once. */
  private void sumPlain(int[] slots, int from, int to, int lane) {
    float[] x = rows.values;
    float[] r = residuals.values;
    int stride = rows.stride;
    int width = residuals.stride;
    int base = firstSlot;
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector lowSquares = zero;
    FloatVector highSquares = zero;
    FloatVector lowTotal = zero;
    FloatVector highTotal = zero;
    int read = 0;
    for (int i = from; i < to; i++) {
      int place = slots[i] - base;
      FloatVector low = FloatVector.fromArray(FLOATS, r, place * width + lane);
      FloatVector high = FloatVector.fromArray(FLOATS, r, place * width + lane + LANES);
      lowSquares = low.fma(low, lowSquares);
      highSquares = high.fma(high, highSquares);
      lowTotal = low.add(lowTotal);
      highTotal = high.add(highTotal);
      read ^=
          Float.floatToRawIntBits(x[place * stride])
              ^ Float.floatToRawIntBits(x[place * stride + slopes]);
    }
    Fetch.keep(read);
    zero.add(lowSquares).intoArray(sums, lane);
    zero.add(highSquares).intoArray(sums, lane + LANES);
    zero.add(lowTotal).intoArray(sums, ROW + lane);
    zero.add(highTotal).intoArray(sums, ROW + lane + LANES);
  }

  /** For five slopes and two vectors of phenotypes. */
  private void sumFive(int[] slots, int from, int to, int slope, int lane) {
    float[] x = rows.values;
    float[] r = residuals.values;
    int stride = rows.stride;
    int width = residuals.stride;
    int base = firstSlot;
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector low0 = zero;
    FloatVector high0 = zero;
    FloatVector low1 = zero;
    FloatVector high1 = zero;
    FloatVector low2 = zero;
    FloatVector high2 = zero;
    FloatVector low3 = zero;
    FloatVector high3 = zero;
    FloatVector low4 = zero;
    FloatVector high4 = zero;
    for (int i = from; i < to; i++) {
      int place = slots[i] - base;
      FloatVector low = FloatVector.fromArray(FLOATS, r, place * width + lane);
      FloatVector high = FloatVector.fromArray(FLOATS, r, place * width + lane + LANES);
      int row = place * stride + slope;
      FloatVector factor = FloatVector.broadcast(FLOATS, x[row]);
      low0 = low.fma(factor, low0);
      high0 = high.fma(factor, high0);
      factor = FloatVector.broadcast(FLOATS, x[row + 4]);
      low4 = low.fma(factor, low4);
      high4 = high.fma(factor, high4);
      factor = FloatVector.broadcast(FLOATS, x[row + 1]);
      low1 = low.fma(factor, low1);
      high1 = high.fma(factor, high1);
      factor = FloatVector.broadcast(FLOATS, x[row + 2]);
      low2 = low.fma(factor, low2);
      high2 = high.fma(factor, high2);
      factor = FloatVector.broadcast(FLOATS, x[row + 3]);
      low3 = low.fma(factor, low3);
      high3 = high.fma(factor, high3);
    }
    int at = (SLOPES + slope) * ROW + lane;
    zero.add(low0).intoArray(sums, at);
    zero.add(high0).intoArray(sums, at + LANES);
    zero.add(low1).intoArray(sums, at + ROW);
    zero.add(high1).intoArray(sums, at + ROW + LANES);
    zero.add(low2).intoArray(sums, at + 2 * ROW);
    zero.add(high2).intoArray(sums, at + 2 * ROW + LANES);
    zero.add(low3).intoArray(sums, at + 3 * ROW);
    zero.add(high3).intoArray(sums, at + 3 * ROW + LANES);
    zero.add(low4).intoArray(sums, at + 4 * ROW);
    zero.add(high4).intoArray(sums, at + 4 * ROW + LANES);
  }

  /** As {@link #sumFive}, to the same bits, with fewer loads for each product. */
  private void sumTen(int[] slots, int from, int to, int slope, int lane) {
    float[] x = rows.values;
    float[] r = residuals.values;
    int stride = rows.stride;
    int width = residuals.stride;
    int base = firstSlot;
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector low0 = zero;
    FloatVector high0 = zero;
    FloatVector low1 = zero;
    FloatVector high1 = zero;
    FloatVector low2 = zero;
    FloatVector high2 = zero;
    FloatVector low3 = zero;
    FloatVector high3 = zero;
    FloatVector low4 = zero;
    FloatVector high4 = zero;
    FloatVector low5 = zero;
    FloatVector high5 = zero;
    FloatVector low6 = zero;
    FloatVector high6 = zero;
    FloatVector low7 = zero;
    FloatVector high7 = zero;
    FloatVector low8 = zero;
    FloatVector high8 = zero;
    FloatVector low9 = zero;
    FloatVector high9 = zero;
    for (int i = from; i < to; i++) {
      int place = slots[i] - base;
      FloatVector low = FloatVector.fromArray(FLOATS, r, place * width + lane);
      FloatVector high = FloatVector.fromArray(FLOATS, r, place * width + lane + LANES);
      int row = place * stride + slope;
      FloatVector factor = FloatVector.broadcast(FLOATS, x[row]);
      low0 = low.fma(factor, low0);
      high0 = high.fma(factor, high0);
      factor = FloatVector.broadcast(FLOATS, x[row + 9]);
      low9 = low.fma(factor, low9);
      high9 = high.fma(factor, high9);
      factor = FloatVector.broadcast(FLOATS, x[row + 1]);
      low1 = low.fma(factor, low1);
      high1 = high.fma(factor, high1);
      factor = FloatVector.broadcast(FLOATS, x[row + 2]);
      low2 = low.fma(factor, low2);
      high2 = high.fma(factor, high2);
      factor = FloatVector.broadcast(FLOATS, x[row + 3]);
      low3 = low.fma(factor, low3);
      high3 = high.fma(factor, high3);
      factor = FloatVector.broadcast(FLOATS, x[row + 4]);
      low4 = low.fma(factor, low4);
      high4 = high.fma(factor, high4);
      factor = FloatVector.broadcast(FLOATS, x[row + 5]);
      low5 = low.fma(factor, low5);
      high5 = high.fma(factor, high5);
      factor = FloatVector.broadcast(FLOATS, x[row + 6]);
      low6 = low.fma(factor, low6);
      high6 = high.fma(factor, high6);
      factor = FloatVector.broadcast(FLOATS, x[row + 7]);
      low7 = low.fma(factor, low7);
      high7 = high.fma(factor, high7);
      factor = FloatVector.broadcast(FLOATS, x[row + 8]);
      low8 = low.fma(factor, low8);
      high8 = high.fma(factor, high8);
    }
    int at = (SLOPES + slope) * ROW + lane;
    zero.add(low0).intoArray(sums, at);
    zero.add(high0).intoArray(sums, at + LANES);
    zero.add(low1).intoArray(sums, at + ROW);
    zero.add(high1).intoArray(sums, at + ROW + LANES);
    zero.add(low2).intoArray(sums, at + 2 * ROW);
    zero.add(high2).intoArray(sums, at + 2 * ROW + LANES);
    zero.add(low3).intoArray(sums, at + 3 * ROW);
    zero.add(high3).intoArray(sums, at + 3 * ROW + LANES);
    zero.add(low4).intoArray(sums, at + 4 * ROW);
    zero.add(high4).intoArray(sums, at + 4 * ROW + LANES);
    zero.add(low5).intoArray(sums, at + 5 * ROW);
    zero.add(high5).intoArray(sums, at + 5 * ROW + LANES);
    zero.add(low6).intoArray(sums, at + 6 * ROW);
    zero.add(high6).intoArray(sums, at + 6 * ROW + LANES);
    zero.add(low7).intoArray(sums, at + 7 * ROW);
    zero.add(high7).intoArray(sums, at + 7 * ROW + LANES);
    zero.add(low8).intoArray(sums, at + 8 * ROW);
    zero.add(high8).intoArray(sums, at + 8 * ROW + LANES);
    zero.add(low9).intoArray(sums, at + 9 * ROW);
    zero.add(high9).intoArray(sums, at + 9 * ROW + LANES);
  }
}

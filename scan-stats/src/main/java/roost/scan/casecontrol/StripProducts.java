package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;
import static roost.scan.sums.DosageStrip.VARIANTS;

import jdk.incubator.vector.FloatVector;

/** Arithmetic on a strip of variants, whose values lie side by side, slot after slot. */
final class StripProducts {
  /** The most slots in a tile. */
  static final int TILE = 1024;

  /** How far apart diseases' values of a tile lie. It keeps them on different sets of the cache. */
  static final int ROOM = TILE + Floats.STRIP;

  /** So many diseases are multiplied at once. With more, AVX2's registers would spill. */
  static final int DISEASES = LANES == Floats.STRIP ? 6 : 4;

  /** A float holds the sum of so many slots' units exactly. */
  static final int EXACT_RUN = 256;

  private static final int SLOTS_AT_ONCE = 4;

  private StripProducts() {}

  /** Adds some slots' values, times each of a few diseases' factors, to a row of sums for each. */
  static void multiply(
      float[] values, int from, float[] factors, int first, int count, float[] sums, int at) {
    for (int lane = 0; lane < VARIANTS; lane += 2 * LANES) {
      multiplyTwo(values, from + lane, factors, first, count, sums, at + lane);
    }
  }

  private static void multiplyTwo(
      float[] values, int from, float[] factors, int first, int count, float[] sums, int at) {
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
    for (int i = 0; i < count; i++) {
      FloatVector low = fromArray(FLOATS, values, from + i * VARIANTS);
      FloatVector high = fromArray(FLOATS, values, from + i * VARIANTS + LANES);
      FloatVector factor = broadcast(FLOATS, factors[first + i]);
      low0 = low.fma(factor, low0);
      high0 = high.fma(factor, high0);
      factor = broadcast(FLOATS, factors[first + i + ROOM]);
      low1 = low.fma(factor, low1);
      high1 = high.fma(factor, high1);
      factor = broadcast(FLOATS, factors[first + i + 2 * ROOM]);
      low2 = low.fma(factor, low2);
      high2 = high.fma(factor, high2);
      factor = broadcast(FLOATS, factors[first + i + 3 * ROOM]);
      low3 = low.fma(factor, low3);
      high3 = high.fma(factor, high3);
      if (DISEASES == 6) {
        factor = broadcast(FLOATS, factors[first + i + 4 * ROOM]);
        low4 = low.fma(factor, low4);
        high4 = high.fma(factor, high4);
        factor = broadcast(FLOATS, factors[first + i + 5 * ROOM]);
        low5 = low.fma(factor, low5);
        high5 = high.fma(factor, high5);
      }
    }
    fromArray(FLOATS, sums, at).add(low0).intoArray(sums, at);
    fromArray(FLOATS, sums, at + LANES).add(high0).intoArray(sums, at + LANES);
    fromArray(FLOATS, sums, at + VARIANTS).add(low1).intoArray(sums, at + VARIANTS);
    fromArray(FLOATS, sums, at + VARIANTS + LANES)
        .add(high1)
        .intoArray(sums, at + VARIANTS + LANES);
    fromArray(FLOATS, sums, at + 2 * VARIANTS).add(low2).intoArray(sums, at + 2 * VARIANTS);
    fromArray(FLOATS, sums, at + 2 * VARIANTS + LANES)
        .add(high2)
        .intoArray(sums, at + 2 * VARIANTS + LANES);
    fromArray(FLOATS, sums, at + 3 * VARIANTS).add(low3).intoArray(sums, at + 3 * VARIANTS);
    fromArray(FLOATS, sums, at + 3 * VARIANTS + LANES)
        .add(high3)
        .intoArray(sums, at + 3 * VARIANTS + LANES);
    if (DISEASES == 6) {
      fromArray(FLOATS, sums, at + 4 * VARIANTS).add(low4).intoArray(sums, at + 4 * VARIANTS);
      fromArray(FLOATS, sums, at + 4 * VARIANTS + LANES)
          .add(high4)
          .intoArray(sums, at + 4 * VARIANTS + LANES);
      fromArray(FLOATS, sums, at + 5 * VARIANTS).add(low5).intoArray(sums, at + 5 * VARIANTS);
      fromArray(FLOATS, sums, at + 5 * VARIANTS + LANES)
          .add(high5)
          .intoArray(sums, at + 5 * VARIANTS + LANES);
    }
  }

  /** Sets a row to the sum of some slots' values. */
  static void add(float[] values, int firstSlot, int[] slots, int from, int to, float[] into) {
    for (int lane = 0; lane < VARIANTS; lane += 2 * LANES) {
      FloatVector low = FloatVector.zero(FLOATS);
      FloatVector high = low;
      int base = lane - firstSlot * VARIANTS;
      for (int i = from; i < to; i++) {
        low = fromArray(FLOATS, values, base + slots[i] * VARIANTS).add(low);
        high = fromArray(FLOATS, values, base + slots[i] * VARIANTS + LANES).add(high);
      }
      FloatVector.zero(FLOATS).add(low).intoArray(into, lane);
      FloatVector.zero(FLOATS).add(high).intoArray(into, lane + LANES);
    }
  }

  /** Copies some slots' values, each times its scale, to rows, and sets a row to their sum. */
  static void gather(
      float[] values,
      int firstSlot,
      int[] slots,
      float[] scales,
      int from,
      int count,
      float[] rows,
      float[] into) {
    for (int lane = 0; lane < VARIANTS; lane += LANES) {
      FloatVector sum = FloatVector.zero(FLOATS);
      int base = lane - firstSlot * VARIANTS;
      for (int i = 0; i < count; i++) {
        FloatVector scaled =
            fromArray(FLOATS, values, base + slots[from + i] * VARIANTS).mul(scales[from + i]);
        scaled.intoArray(rows, i * VARIANTS + lane);
        sum = scaled.add(sum);
      }
      FloatVector.zero(FLOATS).add(sum).intoArray(into, lane);
    }
  }

  static void square(float[] values, int from, int count, float[] into) {
    for (int i = 0; i < count * VARIANTS; i += LANES) {
      FloatVector value = fromArray(FLOATS, values, from + i);
      value.mul(value).intoArray(into, i);
    }
  }

  /**
   * Turns the units of a tile, which has one level, into copies less their baseline. It may change
   * a few slots after the last.
   *
   * @param negated a row of the variants' coefficients for each place in a vector, times −1
   */
  static void subtract(float[] units, int firstSlot, int count, float[] negated, Samples samples) {
    int intercepts = (samples.slopes + 1 + samples.design.level(firstSlot)) * VARIANTS;
    for (int i = 0; i < count; i += SLOTS_AT_ONCE) {
      for (int lane = 0; lane < VARIANTS; lane += 2 * LANES) {
        subtractFour(
            units,
            i * VARIANTS + lane,
            negated,
            lane,
            intercepts,
            samples,
            firstSlot + i,
            count - 1 - i);
      }
    }
  }

  private static void subtractFour(
      float[] units,
      int at,
      float[] negated,
      int lane,
      int intercepts,
      Samples samples,
      int slot,
      int left) {
    float[] covariates = samples.covariates;
    int slopes = samples.slopes;
    int row0 = slot * slopes;
    int row1 = row0 + Math.min(1, left) * slopes;
    int row2 = row0 + Math.min(2, left) * slopes;
    int row3 = row0 + Math.min(3, left) * slopes;
    FloatVector lowMean = fromArray(FLOATS, negated, intercepts + lane);
    FloatVector highMean = fromArray(FLOATS, negated, intercepts + lane + LANES);
    FloatVector perUnit = broadcast(FLOATS, 1f / UNITS_PER_COPY);
    FloatVector low0 = lowMean;
    FloatVector high0 = highMean;
    FloatVector low1 = lowMean;
    FloatVector high1 = highMean;
    FloatVector low2 = lowMean;
    FloatVector high2 = highMean;
    FloatVector low3 = lowMean;
    FloatVector high3 = highMean;
    for (int j = 0; j < slopes; j++) {
      FloatVector low = fromArray(FLOATS, negated, j * VARIANTS + lane);
      FloatVector high = fromArray(FLOATS, negated, j * VARIANTS + lane + LANES);
      FloatVector x = broadcast(FLOATS, covariates[row0 + j]);
      low0 = low.fma(x, low0);
      high0 = high.fma(x, high0);
      x = broadcast(FLOATS, covariates[row1 + j]);
      low1 = low.fma(x, low1);
      high1 = high.fma(x, high1);
      x = broadcast(FLOATS, covariates[row2 + j]);
      low2 = low.fma(x, low2);
      high2 = high.fma(x, high2);
      x = broadcast(FLOATS, covariates[row3 + j]);
      low3 = low.fma(x, low3);
      high3 = high.fma(x, high3);
    }
    fromArray(FLOATS, units, at).fma(perUnit, low0).intoArray(units, at);
    fromArray(FLOATS, units, at + LANES).fma(perUnit, high0).intoArray(units, at + LANES);
    fromArray(FLOATS, units, at + VARIANTS).fma(perUnit, low1).intoArray(units, at + VARIANTS);
    fromArray(FLOATS, units, at + VARIANTS + LANES)
        .fma(perUnit, high1)
        .intoArray(units, at + VARIANTS + LANES);
    fromArray(FLOATS, units, at + 2 * VARIANTS)
        .fma(perUnit, low2)
        .intoArray(units, at + 2 * VARIANTS);
    fromArray(FLOATS, units, at + 2 * VARIANTS + LANES)
        .fma(perUnit, high2)
        .intoArray(units, at + 2 * VARIANTS + LANES);
    fromArray(FLOATS, units, at + 3 * VARIANTS)
        .fma(perUnit, low3)
        .intoArray(units, at + 3 * VARIANTS);
    fromArray(FLOATS, units, at + 3 * VARIANTS + LANES)
        .fma(perUnit, high3)
        .intoArray(units, at + 3 * VARIANTS + LANES);
  }
}

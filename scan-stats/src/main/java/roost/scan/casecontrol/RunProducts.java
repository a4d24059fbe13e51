package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.SlotSums.RUN;

import jdk.incubator.vector.FloatVector;

/**
 * Sums the covariates of a run of slots, each times a row of factors. The row's lanes are diseases
 * or variants, and each takes the slots in order. It is reused.
 */
final class RunProducts {
  /** The lanes of a row. */
  static final int WIDTH = 2 * Floats.STRIP;

  /** So many covariates are summed at once. Their rows of sums need room for a multiple of it. */
  static final int COLUMNS = 10;

  /** Up to so many lanes are quicker one by one, which gives the same bits. */
  static final int NARROW = 3;

  /** With two vectors, only so many fit in the registers. Narrower vectors come with fewer. */
  private static final int PAIRED_COLUMNS = LANES == Floats.STRIP ? COLUMNS : COLUMNS / 2;

  /** The caller sets a row for each slot. */
  final float[] factors = new float[RUN * WIDTH];

  private final float[] covariates;
  private final int slopes;
  private final ListProducts narrow;
  private final int[] starts = new int[RUN];

  RunProducts(Samples samples) {
    covariates = samples.covariates;
    slopes = samples.slopes;
    narrow = new ListProducts(samples);
  }

  /** Sets the first lanes of a row of sums for each covariate. */
  void multiply(int[] slots, int from, int count, int width, float[] into, int at) {
    if (width <= NARROW) {
      for (int lane = 0; lane < width; lane++) {
        float[] sums = narrow.ofRun(slots, from, count, factors, lane, WIDTH);
        for (int j = 0; j < slopes; j++) {
          into[at + j * WIDTH + lane] = sums[j];
        }
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      starts[i] = slots[from + i] * slopes;
    }
    int lane = 0;
    for (; lane + LANES < width; lane += 2 * LANES) {
      for (int column = 0; column < slopes; column += PAIRED_COLUMNS) {
        multiplyTwo(lane, column, count, into, at + column * WIDTH + lane);
      }
    }
    for (int column = 0; lane < width && column < slopes; column += COLUMNS) {
      multiplyOne(lane, column, count, into, at + column * WIDTH + lane);
    }
  }

  private void multiplyOne(int lane, int column, int count, float[] into, int to) {
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector s0 = zero;
    FloatVector s1 = zero;
    FloatVector s2 = zero;
    FloatVector s3 = zero;
    FloatVector s4 = zero;
    FloatVector s5 = zero;
    FloatVector s6 = zero;
    FloatVector s7 = zero;
    FloatVector s8 = zero;
    FloatVector s9 = zero;
    float[] covariates = this.covariates;
    float[] factors = this.factors;
    for (int i = 0; i < count; i++) {
      FloatVector factor = fromArray(FLOATS, factors, i * WIDTH + lane);
      int at = starts[i] + column;
      // With both ends first, the compiler checks no other bounds.
      s0 = factor.fma(broadcast(FLOATS, covariates[at]), s0);
      s9 = factor.fma(broadcast(FLOATS, covariates[at + 9]), s9);
      s1 = factor.fma(broadcast(FLOATS, covariates[at + 1]), s1);
      s2 = factor.fma(broadcast(FLOATS, covariates[at + 2]), s2);
      s3 = factor.fma(broadcast(FLOATS, covariates[at + 3]), s3);
      s4 = factor.fma(broadcast(FLOATS, covariates[at + 4]), s4);
      s5 = factor.fma(broadcast(FLOATS, covariates[at + 5]), s5);
      s6 = factor.fma(broadcast(FLOATS, covariates[at + 6]), s6);
      s7 = factor.fma(broadcast(FLOATS, covariates[at + 7]), s7);
      s8 = factor.fma(broadcast(FLOATS, covariates[at + 8]), s8);
    }
    zero.add(s0).intoArray(into, to);
    zero.add(s1).intoArray(into, to + WIDTH);
    zero.add(s2).intoArray(into, to + 2 * WIDTH);
    zero.add(s3).intoArray(into, to + 3 * WIDTH);
    zero.add(s4).intoArray(into, to + 4 * WIDTH);
    zero.add(s5).intoArray(into, to + 5 * WIDTH);
    zero.add(s6).intoArray(into, to + 6 * WIDTH);
    zero.add(s7).intoArray(into, to + 7 * WIDTH);
    zero.add(s8).intoArray(into, to + 8 * WIDTH);
    zero.add(s9).intoArray(into, to + 9 * WIDTH);
  }

  private void multiplyTwo(int lane, int column, int count, float[] into, int to) {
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
    FloatVector lowLast = zero;
    FloatVector highLast = zero;
    float[] covariates = this.covariates;
    float[] factors = this.factors;
    for (int i = 0; i < count; i++) {
      FloatVector low = fromArray(FLOATS, factors, i * WIDTH + lane);
      FloatVector high = fromArray(FLOATS, factors, i * WIDTH + lane + LANES);
      int at = starts[i] + column;
      FloatVector x = broadcast(FLOATS, covariates[at]);
      low0 = low.fma(x, low0);
      high0 = high.fma(x, high0);
      x = broadcast(FLOATS, covariates[at + PAIRED_COLUMNS - 1]);
      lowLast = low.fma(x, lowLast);
      highLast = high.fma(x, highLast);
      x = broadcast(FLOATS, covariates[at + 1]);
      low1 = low.fma(x, low1);
      high1 = high.fma(x, high1);
      x = broadcast(FLOATS, covariates[at + 2]);
      low2 = low.fma(x, low2);
      high2 = high.fma(x, high2);
      x = broadcast(FLOATS, covariates[at + 3]);
      low3 = low.fma(x, low3);
      high3 = high.fma(x, high3);
      if (PAIRED_COLUMNS == COLUMNS) {
        x = broadcast(FLOATS, covariates[at + 4]);
        low4 = low.fma(x, low4);
        high4 = high.fma(x, high4);
        x = broadcast(FLOATS, covariates[at + 5]);
        low5 = low.fma(x, low5);
        high5 = high.fma(x, high5);
        x = broadcast(FLOATS, covariates[at + 6]);
        low6 = low.fma(x, low6);
        high6 = high.fma(x, high6);
        x = broadcast(FLOATS, covariates[at + 7]);
        low7 = low.fma(x, low7);
        high7 = high.fma(x, high7);
        x = broadcast(FLOATS, covariates[at + 8]);
        low8 = low.fma(x, low8);
        high8 = high.fma(x, high8);
      }
    }
    zero.add(low0).intoArray(into, to);
    zero.add(high0).intoArray(into, to + LANES);
    zero.add(low1).intoArray(into, to + WIDTH);
    zero.add(high1).intoArray(into, to + WIDTH + LANES);
    zero.add(low2).intoArray(into, to + 2 * WIDTH);
    zero.add(high2).intoArray(into, to + 2 * WIDTH + LANES);
    zero.add(low3).intoArray(into, to + 3 * WIDTH);
    zero.add(high3).intoArray(into, to + 3 * WIDTH + LANES);
    if (PAIRED_COLUMNS == COLUMNS) {
      zero.add(low4).intoArray(into, to + 4 * WIDTH);
      zero.add(high4).intoArray(into, to + 4 * WIDTH + LANES);
      zero.add(low5).intoArray(into, to + 5 * WIDTH);
      zero.add(high5).intoArray(into, to + 5 * WIDTH + LANES);
      zero.add(low6).intoArray(into, to + 6 * WIDTH);
      zero.add(high6).intoArray(into, to + 6 * WIDTH + LANES);
      zero.add(low7).intoArray(into, to + 7 * WIDTH);
      zero.add(high7).intoArray(into, to + 7 * WIDTH + LANES);
      zero.add(low8).intoArray(into, to + 8 * WIDTH);
      zero.add(high8).intoArray(into, to + 8 * WIDTH + LANES);
    }
    zero.add(lowLast).intoArray(into, to + (PAIRED_COLUMNS - 1) * WIDTH);
    zero.add(highLast).intoArray(into, to + (PAIRED_COLUMNS - 1) * WIDTH + LANES);
  }
}

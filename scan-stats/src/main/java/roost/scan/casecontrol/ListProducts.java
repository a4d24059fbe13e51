package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.SlotSums.RUN;

import jdk.incubator.vector.FloatVector;
import roost.scan.exact.Strips;

/**
 * Sums the covariates of one list of slots, with a lane for each covariate. It rounds no more than
 * {@link SlotSums#ROUNDING} says. It is reused.
 */
final class ListProducts {
  private final Samples samples;
  private final float[] sums;
  private final float[] room = new float[Floats.STRIP];

  ListProducts(Samples samples) {
    this.samples = samples;
    sums = new float[samples.slopes + 2 * LANES];
  }

  /** Adds each slot's covariates and level, times its factor from a place on, to a vector. */
  void add(int[] slots, int from, int count, float[] factors, int at, double[] into) {
    for (int done = 0, size; done < count; done += size) {
      int slot = slots[from + done];
      size = runLength(slots, from + done, count - done);
      ofRun(slots, from + done, size, factors, at + done, 1);
      Floats.addWidened(into, 0, 1, sums, 0, samples.slopes);
      into[samples.slopes + 1 + samples.design.level(slot)] +=
          Strips.sum(factors, at + done, at + done + size, room);
    }
  }

  /** One slot's covariates times some slopes, which zeros must follow up to a whole strip. */
  float dot(int slot, float[] slopes) {
    for (int lane = 0; lane < Floats.STRIP; lane += LANES) {
      FloatVector sum = FloatVector.zero(FLOATS);
      for (int j = lane; j < slopes.length; j += Floats.STRIP) {
        FloatVector x = fromArray(FLOATS, samples.covariates, slot * samples.slopes + j);
        sum = x.fma(fromArray(FLOATS, slopes, j), sum);
      }
      FloatVector.zero(FLOATS).add(sum).intoArray(room, lane);
    }
    return Floats.total(room, 0);
  }

  /** How many of the slots that are left are summed at once. They have one level. */
  int runLength(int[] slots, int from, int left) {
    int size = Math.min(RUN, left);
    while (slots[from + size - 1] >= samples.design.endOfLevel(slots[from])) {
      size--;
    }
    return size;
  }

  /** Sums the covariates alone, with factors that lie a stride apart. Valid until the next sum. */
  float[] ofRun(int[] slots, int from, int count, float[] factors, int at, int stride) {
    for (int column = 0; column < samples.slopes; column += 2 * LANES) {
      multiply(slots, from, count, factors, at, stride, column);
    }
    return sums;
  }

  private void multiply(
      int[] slots, int from, int count, float[] factors, int at, int stride, int column) {
    float[] covariates = samples.covariates;
    int slopes = samples.slopes;
    FloatVector low = FloatVector.zero(FLOATS);
    FloatVector high = low;
    for (int i = 0; i < count; i++) {
      FloatVector factor = broadcast(FLOATS, factors[at + i * stride]);
      int start = slots[from + i] * slopes + column;
      low = fromArray(FLOATS, covariates, start).fma(factor, low);
      high = fromArray(FLOATS, covariates, start + LANES).fma(factor, high);
    }
    FloatVector.zero(FLOATS).add(low).intoArray(sums, column);
    FloatVector.zero(FLOATS).add(high).intoArray(sums, column + LANES);
  }
}

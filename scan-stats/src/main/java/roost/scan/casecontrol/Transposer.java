package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.fromArray;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorShuffle;

/**
 * Lays sixteen arrays side by side, by riffling them four times. Gathers take ten times as long. It
 * is reused.
 */
final class Transposer {
  /** The most values that it takes of each array. */
  static final int LENGTH = 128;

  private static final int HALF = STRIP * LENGTH / 2;
  private static final VectorShuffle<Float> LOW = VectorShuffle.fromOp(FLOATS, i -> i / 2);
  private static final VectorShuffle<Float> HIGH =
      VectorShuffle.fromOp(FLOATS, i -> (LANES + i) / 2);
  private static final VectorMask<Float> ODD = VectorMask.fromLong(FLOATS, 0xaaaa);

  private final float[] room = new float[2 * HALF];

  /** Takes a range of the first arrays. All else becomes 0. */
  void turn(float[][] arrays, int width, int from, int count, float[] into) {
    if (width < STRIP || count < LENGTH) {
      Arrays.fill(into, 0);
    }
    for (int i = 0; i < width; i++) {
      System.arraycopy(arrays[i], from, into, i * LENGTH, count);
    }
    riffle(into, room);
    riffle(room, into);
    riffle(into, room);
    riffle(room, into);
  }

  private static void riffle(float[] values, float[] into) {
    for (int i = 0; i < HALF; i += LANES) {
      FloatVector first = fromArray(FLOATS, values, i);
      FloatVector second = fromArray(FLOATS, values, HALF + i);
      first.rearrange(LOW).blend(second.rearrange(LOW), ODD).intoArray(into, 2 * i);
      first.rearrange(HIGH).blend(second.rearrange(HIGH), ODD).intoArray(into, 2 * i + LANES);
    }
  }
}

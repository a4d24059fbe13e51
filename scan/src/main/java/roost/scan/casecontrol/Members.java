package roost.scan.casecontrol;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;

/** Some samples of one disease, as its null model has them, with an array for each quantity. */
final class Members {
  /** With more, a row's arrays leave the first cache between one pass and the next. */
  static final int MOST = 512;

  final int[] slots;
  final int[] levels;
  final int[] kinds;
  final float[][] covariates;
  final float[] odds;

  /** 1 if a case is the less likely outcome, or else −1. */
  final float[] sign;

  /** The chance of the less likely outcome, and the weight. Both are 0 where it is certain. */
  final float[] chance;

  final float[] weight;

  /** Roughly the size of the log odds, and exactly how much of it the chance leaves out. */
  final float[] depth;

  final float[] excess;

  /** The chance of being in a draw of size 1. */
  final float[] drawChance;

  /**
   * A bit for each variant of {@link #markedFor} that its batch has, and that it has no call for.
   */
  final int[] present;

  final int[] uncalled;
  private final int[] starts;
  long markedFor = -1;
  int count;

  /** The count, and then samples without weight up to a whole strip. */
  int length;

  Members(Samples samples, int capacity) {
    int room = Floats.roundUp(capacity, Floats.STRIP);
    slots = new int[room];
    levels = new int[room];
    starts = new int[room];
    kinds = new int[room];
    covariates = new float[samples.slopes][room];
    odds = new float[room];
    sign = new float[room];
    chance = new float[room];
    weight = new float[room];
    depth = new float[room];
    excess = new float[room];
    drawChance = new float[room];
    present = new int[room];
    uncalled = new int[room];
    Arrays.fill(drawChance, 1);
  }

  static long bytesEach(Samples samples) {
    return Float.BYTES * (samples.slopes + 13L);
  }

  /** Fills in all else for the first slots. */
  void load(Samples samples, NullModel model, float[] oddsBySlot, int size) {
    count = size;
    length = Floats.roundUp(size, Floats.STRIP);
    markedFor = -1;
    // Short loops keep many fetches under way at once.
    for (int i = 0; i < size; i++) {
      odds[i] = oddsBySlot[slots[i]];
      starts[i] = slots[i] * samples.slopes;
      levels[i] = samples.design.level(slots[i]);
    }
    Arrays.fill(starts, size, length, 0);
    for (int i = 0; i < length; i += Floats.LANES) {
      for (int j = 0; j < covariates.length; j++) {
        FloatVector.fromArray(Floats.FLOATS, samples.covariates, j, starts, i)
            .intoArray(covariates[j], i);
      }
    }
    for (int i = 0; i < size; i++) {
      float against = Math.abs(odds[i]);
      sign[i] = (odds[i] > 0) == (against > 1) ? 1 : -1;
      chance[i] = Odds.varies(against) ? (against > 1 ? 1 : against) / (1 + against) : 0;
      weight[i] = chance[i] * (1 - chance[i]);
      excess[i] = model.excess(slots[i]);
      depth[i] = chance[i] > 0 ? 0.69f * Math.abs(Math.getExponent(against)) + excess[i] : 1e9f;
    }
    Arrays.fill(present, size, length, 0);
    Arrays.fill(chance, size, length, 0);
    Arrays.fill(weight, size, length, 0);
  }
}

package roost.scan.casecontrol;

import java.util.Arrays;

/**
 * Some slots, with an array for each covariate. No disease plays a part, so several may share it.
 */
final class People {
  /** With more, a row's arrays leave the first cache between one pass and the next. */
  static final int MOST = 512;

  private static final int ROWS_AT_ONCE = 64;

  final int[] slots;
  final int[] levels;
  final float[][] covariates;
  int count;

  /** The count, and then nobody up to a whole strip. */
  int length;

  People(Samples samples, int capacity) {
    int room = Floats.roundUp(capacity, Floats.STRIP);
    slots = new int[room];
    levels = new int[room];
    covariates = new float[samples.slopes][room];
  }

  /** Fills in all else for the first slots. */
  People gather(Samples samples, int size) {
    count = size;
    length = Floats.roundUp(size, Floats.STRIP);
    for (int i = 0; i < size; i++) {
      levels[i] = samples.design.level(slots[i]);
    }
    Arrays.fill(levels, size, length, 0);
    // Each short loop keeps many fetches under way, and the rows stay near for the next column.
    for (int from = 0; from < size; from += ROWS_AT_ONCE) {
      for (int j = 0; j < covariates.length; j++) {
        gatherColumn(samples, j, from, Math.min(size, from + ROWS_AT_ONCE));
      }
    }
    return this;
  }

  private void gatherColumn(Samples samples, int j, int from, int to) {
    float[] column = covariates[j];
    for (int i = from; i < to; i++) {
      column[i] = samples.covariates[slots[i] * samples.slopes + j];
    }
  }
}

package roost.scan.casecontrol;

import java.util.Arrays;
import roost.scan.exact.Strips;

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

  /** Where each run of one level starts, and then where the last ends. */
  final int[] runStarts;

  int runs;

  /** The count, and then nobody up to a whole strip. */
  int length;

  private final float[] room = new float[Floats.STRIP];

  People(Samples samples, int capacity) {
    int most = Floats.roundUp(capacity, Floats.STRIP);
    slots = new int[most];
    levels = new int[most];
    runStarts = new int[samples.levels == 1 ? 2 : most + 1];
    covariates = new float[samples.slopes][most];
  }

  /** Fills in all else for the first slots. */
  People gather(Samples samples, int size) {
    count = size;
    length = Floats.roundUp(size, Floats.STRIP);
    runs = 0;
    for (int i = 0; i < size; i++) {
      levels[i] = samples.design.level(slots[i]);
      if (i == 0 || levels[i] != levels[i - 1]) {
        runStarts[runs++] = i;
      }
    }
    runStarts[runs] = length;
    // Each short loop keeps many fetches under way, and the rows stay near for the next column.
    for (int from = 0; from < size; from += ROWS_AT_ONCE) {
      for (int j = 0; j < covariates.length; j++) {
        gatherColumn(samples, j, from, Math.min(size, from + ROWS_AT_ONCE));
      }
    }
    return this;
  }

  /** The last run also has the nobodies. */
  int levelOfRun(int run) {
    return levels[runStarts[run]];
  }

  /** Gives each one's product with a vector, but for the genotype's part. */
  void predict(double[] vector, float[] into) {
    setIntercepts(vector, into);
    Floats.combine(covariates, vector, covariates.length, into, length);
  }

  /** The same for two vectors, which share the fetching. */
  void predict(double[] one, float[] ofOne, double[] other, float[] ofOther) {
    setIntercepts(one, ofOne);
    setIntercepts(other, ofOther);
    Floats.combineTwice(covariates, slopesOf(one), ofOne, slopesOf(other), ofOther, length);
  }

  private float[] slopesOf(double[] vector) {
    float[] slopes = new float[covariates.length];
    for (int j = 0; j < slopes.length; j++) {
      slopes[j] = (float) vector[j];
    }
    return slopes;
  }

  /**
   * Adds each one's covariates, times its factor, to a strip of partial sums for each, and the
   * factor to its level's place in a vector.
   */
  void addProducts(float[] factors, float[] strips, double[] vector) {
    Floats.addToStrips(covariates, factors, length, strips);
    for (int run = 0; run < runs; run++) {
      vector[covariates.length + 1 + levelOfRun(run)] +=
          Strips.sum(factors, runStarts[run], runStarts[run + 1], room);
    }
  }

  void setIntercepts(double[] vector, float[] into) {
    for (int run = 0; run < runs; run++) {
      float intercept = (float) vector[covariates.length + 1 + levelOfRun(run)];
      Arrays.fill(into, runStarts[run], runStarts[run + 1], intercept);
    }
  }

  private void gatherColumn(Samples samples, int j, int from, int to) {
    float[] column = covariates[j];
    for (int i = from; i < to; i++) {
      column[i] = samples.covariates[slots[i] * samples.slopes + j];
    }
  }
}

package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.List;

/**
 * A panel's sums over one list of one variant's slots, with a lane for each disease. Each slot has
 * an amount g, and a factor by which its covariates are summed.
 */
final class SlotSums {
  /** Σg, the cases' Σg, Σgr and Σwg². */
  static final int AMOUNT = 0;

  static final int CASE_AMOUNT = 1;
  static final int SCORE = 2;
  static final int SQUARES = 3;

  /** With r as the factor, the sum of the leverages. Otherwise that of the bends, times g². */
  static final int SWAY = 4;

  /** With r as the factor, the leverages that the weights beyond the usual one have. */
  static final int HEAVY_SWAY = SCORE;

  /** From here on, each level has its own: the samples, the cases, and the sum of the factors. */
  static final int COUNT = 5;

  static final int CASES = 6;
  static final int FACTORS = 7;
  static final int KINDS = 8;

  private static final int OF_LEVEL = KINDS - COUNT;

  /** A float takes so many terms, and another so many of their sums, before a double has them. */
  static final int RUN = 128;

  static final int RUNS = 16;

  /** The most that rounding does to such a sum, as a share of the sum of its terms' sizes. */
  static final double ROUNDING = (RUN + RUNS + 8) * 0x1p-24;

  private final int lanes;
  private final int slopes;

  /** The lanes of each kind and then of each covariate, over all levels. */
  private final double[] totals;

  /** Empty if there is one level. */
  private final double[] byLevel;

  SlotSums(Samples samples, int lanes) {
    this.lanes = lanes;
    slopes = samples.slopes;
    totals = new double[(KINDS + slopes) * lanes];
    byLevel = new double[samples.levels == 1 ? 0 : samples.levels * OF_LEVEL * lanes];
  }

  long bytes() {
    return (long) Double.BYTES * (totals.length + byLevel.length);
  }

  void clear() {
    Arrays.fill(totals, 0);
    Arrays.fill(byLevel, 0);
  }

  void clear(int lane) {
    for (double[] sums : List.of(totals, byLevel)) {
      for (int i = lane; i < sums.length; i += lanes) {
        sums[i] = 0;
      }
    }
  }

  void add(int kind, int level, int lane, double sum) {
    totals[kind * lanes + lane] += sum;
    if (isByLevel(kind)) {
      byLevel[placeOf(kind, level) + lane] += sum;
    }
  }

  private boolean isByLevel(int kind) {
    return byLevel.length > 0 && kind >= COUNT && kind < KINDS;
  }

  private int placeOf(int kind, int level) {
    return (level * OF_LEVEL + kind - COUNT) * lanes;
  }

  /** Takes the lanes of one kind, over some slots of one level. */
  void add(int kind, int level, float[] sums, int at) {
    Floats.addWidened(totals, kind * lanes, 1, sums, at, lanes);
    if (isByLevel(kind)) {
      Floats.addWidened(byLevel, placeOf(kind, level), 1, sums, at, lanes);
    }
  }

  /** The same for the strip that starts with a lane. */
  void addStrip(int kind, int level, int first, float[] sums, int at) {
    int count = Math.min(Floats.STRIP, lanes - first);
    Floats.addWidened(totals, kind * lanes + first, 1, sums, at, count);
    if (isByLevel(kind)) {
      Floats.addWidened(byLevel, placeOf(kind, level) + first, 1, sums, at, count);
    }
  }

  double total(int kind, int lane) {
    return totals[kind * lanes + lane];
  }

  double ofLevel(int kind, int level, int lane) {
    return isByLevel(kind) ? byLevel[placeOf(kind, level) + lane] : total(kind, lane);
  }

  /** The sum of one covariate times the factor. */
  double product(int slope, int lane) {
    return total(KINDS + slope, lane);
  }

  /**
   * Adds a multiple of the sums of the covariates and the levels, times the factor, to a vector.
   */
  void addProducts(double times, int lane, double[] into) {
    for (int j = 0; j < slopes; j++) {
      into[j] += times * product(j, lane);
    }
    for (int i = slopes + 1; i < into.length; i++) {
      into[i] += times * ofLevel(FACTORS, i - slopes - 1, lane);
    }
  }
}

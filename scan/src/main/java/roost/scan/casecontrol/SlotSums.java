package roost.scan.casecontrol;

import static roost.scan.casecontrol.Floats.STRIP;

import java.util.Arrays;

/**
 * A panel's sums over one list of one variant's slots, with a lane for each disease. Each slot has
 * an amount g, and a factor by which its covariates are summed.
 */
final class SlotSums {
  /** Σg, the cases' Σg, Σgr, Σ|gr| and Σwg². */
  static final int AMOUNT = 0;

  static final int CASE_AMOUNT = 1;
  static final int SCORE = 2;
  static final int SCORE_SIZE = 3;
  static final int SQUARES = 4;

  /** From here on, each level has its own: the samples, the cases, and the sum of the factors. */
  static final int COUNT = 5;

  static final int CASES = 6;
  static final int FACTORS = 7;
  static final int KINDS = 8;

  private static final int OF_LEVEL = KINDS - COUNT;

  /** Floats take so many terms before their sum moves to a double. */
  static final int RUN = 64;

  /** The most that rounding does to such a sum, as a share of the sum of its terms' sizes. */
  static final double ROUNDING = (RUN + 8) * 0x1p-24;

  /** A whole strip, unless the panels are so narrow that most of it would be waste. */
  private final int lanes;

  /** The lanes of each kind and then of each covariate, over all levels. */
  private final double[] totals;

  private final double[] byLevel;

  SlotSums(Samples samples, int width) {
    lanes = width <= TileSummer.NARROW ? width : STRIP;
    totals = new double[(KINDS + samples.slopes) * lanes];
    byLevel = new double[samples.levels == 1 ? 0 : samples.levels * OF_LEVEL * lanes];
  }

  long bytes() {
    return (long) Double.BYTES * (totals.length + byLevel.length);
  }

  void clear() {
    Arrays.fill(totals, 0);
    Arrays.fill(byLevel, 0);
  }

  /** Takes the strips of a run of slots. */
  void addRun(float[] strips, int level) {
    add(totals, 0, strips, 0, totals.length);
    if (byLevel.length > 0) {
      add(byLevel, level * OF_LEVEL * lanes, strips, COUNT * STRIP, OF_LEVEL * lanes);
    }
  }

  private void add(double[] into, int to, float[] strips, int from, int count) {
    if (lanes == STRIP) {
      Floats.addWidened(into, to, 1, strips, from, count);
      return;
    }
    for (int lane = 0; lane < lanes; lane++) {
      for (int i = lane, at = from + lane; i < count; i += lanes, at += STRIP) {
        into[to + i] += strips[at];
      }
    }
  }

  double total(int kind, int lane) {
    return totals[kind * lanes + lane];
  }

  double ofLevel(int kind, int level, int lane) {
    return byLevel.length == 0
        ? total(kind, lane)
        : byLevel[(level * OF_LEVEL + kind - COUNT) * lanes + lane];
  }

  /** The sum of one covariate times the factor. */
  double product(int slope, int lane) {
    return total(KINDS + slope, lane);
  }
}

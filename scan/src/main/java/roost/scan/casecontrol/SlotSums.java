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

  /** Floats take so many terms before their sum moves to a double. */
  static final int RUN = 64;

  private static final int PRODUCT_RUN = 1024;

  /** The most that rounding does to those sums, as a share of the sum of their terms' sizes. */
  static final double ROUNDING = (RUN + 8) * 0x1p-24;

  static final double PRODUCT_ROUNDING = (PRODUCT_RUN + 8) * 0x1p-24;

  /** For each lane, the latest terms of the covariates' sums. */
  final float[] recent;

  private final int slopes;
  private final int lanes;
  private final double[] products;
  private final double[] totals;
  private int terms;

  SlotSums(Samples samples, int width) {
    slopes = samples.slopes;
    lanes = Floats.roundUp(width, TileSummer.LANES_AT_ONCE);
    recent = new float[lanes * TileSummer.stride(slopes)];
    products = new double[lanes * slopes];
    totals = new double[lanes * (COUNT + (KINDS - COUNT) * samples.levels)];
  }

  long bytes() {
    return (long) Float.BYTES * recent.length
        + (long) Double.BYTES * (products.length + totals.length);
  }

  void clear() {
    Arrays.fill(products, 0);
    Arrays.fill(totals, 0);
    Arrays.fill(recent, 0);
    terms = 0;
  }

  /** Takes a strip of each kind of sum, over a run of slots whose products have been added. */
  void addRun(float[] strips, int level, int count) {
    for (int kind = 0; kind < KINDS; kind++) {
      for (int lane = 0, at = at(kind, level); lane < lanes; lane++) {
        totals[at + lane] += strips[kind * STRIP + lane];
      }
    }
    terms += count;
    if (terms + RUN > PRODUCT_RUN) {
      for (int lane = 0; lane < lanes; lane++) {
        for (int j = 0; j < slopes; j++) {
          products[lane * slopes + j] = product(j, lane);
        }
      }
      Arrays.fill(recent, 0);
      terms = 0;
    }
  }

  private int at(int kind, int level) {
    return lanes * (kind < COUNT ? kind : kind + (KINDS - COUNT) * level);
  }

  double total(int kind, int lane) {
    return ofLevel(kind, 0, lane);
  }

  double ofLevel(int kind, int level, int lane) {
    return totals[at(kind, level) + lane];
  }

  /** The sum of one covariate times the factor. */
  double product(int slope, int lane) {
    return products[lane * slopes + slope] + recent[lane * TileSummer.stride(slopes) + slope];
  }
}

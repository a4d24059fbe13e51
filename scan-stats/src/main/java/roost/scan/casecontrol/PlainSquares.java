package roost.scan.casecontrol;

import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.RunProducts.WIDTH;

import jdk.incubator.vector.FloatVector;
import roost.scan.sums.Listed;

/**
 * Compares matrices with A, which is about Σxxᵀ over all slots and without weights. Through it, one
 * sum over a variant's uncalled samples bounds their share of every disease's H. It is reused.
 */
final class PlainSquares {
  /** A bound is sought until it is at most so many times too large. */
  private static final double CLOSE = 1.05;

  /** Beyond so many times the first guess, a bound would be of no use. */
  private static final double FURTHEST = 1 << 12;

  private final Samples samples;
  private final Information plain;
  private final Information listed;
  private final ListProducts runs;
  private final RunProducts products;

  /** A row for each covariate. Its lanes are some of the covariates, and then a 1. */
  private final float[] sums;

  private final Solver solver;
  private final boolean[] all;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
  private int touched;

  PlainSquares(Samples samples) {
    this.samples = samples;
    plain = new Information(samples);
    // The covariates are orthogonal, and each has a mean square of 1.
    for (int j = 0; j < samples.slopes; j++) {
      plain.addToDiagonal(j, samples.slots);
    }
    for (int level = 0; level < samples.levels; level++) {
      plain.addToDiagonal(plain.columns + level, samples.levelSizes[level]);
    }
    listed = new Information(samples);
    runs = new ListProducts(samples);
    products = new RunProducts(samples);
    sums = new float[(samples.slopes + RunProducts.COLUMNS) * WIDTH];
    solver = new Solver(samples);
    all = new boolean[plain.size];
    for (int i = 0; i < all.length; i++) {
      all[i] = plain.diagonal(i) > 0;
    }
  }

  /** Bounds Σ(x·v)² over some slots, as a multiple of vᵀAv. */
  double shareOf(Listed list) {
    listed.clear();
    for (int from = list.from(), count; from < list.to(); from += count) {
      count = runs.runLength(list.slots(), from, list.to() - from);
      touched += samples.touch(list.slots(), from, count);
      int level = listed.columns + samples.design.level(list.slots()[from]);
      listed.addToDiagonal(level, count);
      for (int column = 0; column <= samples.slopes; column += WIDTH) {
        addRun(list.slots(), from, count, column, level);
      }
    }
    return multiple(listed, plain, all) * (1 + listed.columns * SlotSums.ROUNDING);
  }

  /** Adds to the columns from one on. Entries before the diagonal don't count. */
  private void addRun(int[] slots, int from, int count, int column, int level) {
    int slopes = samples.slopes;
    int width = Math.min(WIDTH, slopes + 1 - column);
    fetch(slots, from, count, column, width);
    boolean hasOnes = column + WIDTH > slopes;
    for (int i = 0; hasOnes && i < count; i++) {
      products.factors[i * WIDTH + width - 1] = 1;
    }
    products.multiply(slots, from, count, width, sums, 0);
    for (int j = 0; j < slopes; j++) {
      Floats.addWidened(
          listed.values,
          j * listed.stride + column,
          1,
          sums,
          j * WIDTH,
          hasOnes ? width - 1 : width);
      listed.values[level * listed.stride + j] += hasOnes ? sums[j * WIDTH + width - 1] : 0;
    }
  }

  private void fetch(int[] slots, int from, int count, int column, int width) {
    for (int lane = 0; lane < width; lane += LANES) {
      for (int i = 0; i < count; i++) {
        FloatVector.fromArray(
                FLOATS, samples.covariates, slots[from + i] * samples.slopes + column + lane)
            .intoArray(products.factors, i * WIDTH + lane);
      }
    }
  }

  /** Bounds vᵀAv as a multiple of vᵀHv, for all v that have only the kept rows. */
  double over(Information whole, boolean[] kept) {
    return multiple(plain, whole, kept);
  }

  /** A multiple of the second matrix that is more than the first in every direction, or ∞. */
  private double multiple(Information less, Information more, boolean[] kept) {
    double low = 0;
    for (int i = 0; i < kept.length; i++) {
      low = kept[i] ? Math.max(low, less.diagonal(i) / more.diagonal(i)) : low;
    }
    double furthest = FURTHEST * low;
    double high = 1.5 * low;
    for (; !covers(high, more, less, kept); high *= 2) {
      if (!(high < furthest)) {
        return Double.POSITIVE_INFINITY;
      }
      low = high;
    }
    while (high > CLOSE * low) {
      double middle = Math.sqrt(low * high);
      if (covers(middle, more, less, kept)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
  }

  private boolean covers(double times, Information more, Information less, boolean[] kept) {
    solver.matrix.clear();
    solver.matrix.add(times, more);
    solver.matrix.add(-1, less);
    solver.factor(kept);
    return solver.keepsAll(kept, 0);
  }
}

package roost.scan.sums;

import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import jdk.incubator.vector.DoubleVector;
import roost.scan.sums.Products.Rows;

/**
 * For each variant of a block and phenotype of a linear panel, the sums that have a residual: Σgr
 * over the carriers, and Σr² and each level's Σrx over the uncalled samples.
 */
final class ResidualSums {
  private static final int CHUNK = 64;
  private static final int SQUARES = 1;

  private final Design design;
  private final Layout layout;
  private final Rows rows;
  private final Rows residuals = new Rows(new double[0], CHUNK);
  private final double[] factors = new double[CHUNK];
  private int width;

  /** By variant, sum and lane. */
  private double[] sums = {};

  ResidualSums(Design design) {
    this.design = design;
    layout = design.layout();
    rows = new Rows(design.rows, CHUNK);
  }

  private int levelAt(int level) {
    return SQUARES + 1 + level * layout.rowStride();
  }

  void start(Block block, Panel panel) {
    width = panel.width();
    int each = levelAt(layout.levels()) * width;
    residuals.values = panel.residuals();
    sums = Layout.cleared(sums, each * block.size());
    Tiles.visit(
        design,
        width,
        block.carriers(),
        (i, list, from, to) -> addCarriers(list, from, to, i * each));
    Tiles.visit(
        design,
        width + layout.columns(),
        block.missing(),
        (i, list, from, to) -> addUncalled(list.slots(), from, to, i * each));
  }

  private void addCarriers(Listed carriers, int from, int to, int at) {
    int[] slots = carriers.slots();
    char[] units = carriers.units();
    if (width == 1) {
      double score = sums[at];
      for (int i = from; i < to; i++) {
        score = Math.fma(residuals.values[slots[i]], units[i], score);
      }
      sums[at] = score;
      return;
    }
    for (int start = from; start < to; start += CHUNK) {
      int count = Math.min(CHUNK, to - start);
      residuals.pick(slots, start, count, width);
      for (int i = 0; i < count; i++) {
        factors[i] = units[start + i];
      }
      Products.addScaled(residuals, width, factors, 0, count, sums, at);
    }
  }

  private void addUncalled(int[] slots, int from, int to, int at) {
    int columns = layout.columns();
    for (int start = from, end; start < to; start = end) {
      end = design.endOfLevel(slots, start, Math.min(to, start + CHUNK));
      int count = end - start;
      int first = at + levelAt(design.level(slots[start])) * width;
      rows.pick(slots, start, count, columns);
      if (width == 1) {
        double squares = sums[at + SQUARES];
        for (int i = 0; i < count; i++) {
          factors[i] = residuals.values[slots[start + i]];
          squares = Math.fma(factors[i], factors[i], squares);
        }
        sums[at + SQUARES] = squares;
        Products.addScaled(rows, columns, factors, 0, count, sums, first);
      } else {
        residuals.pick(slots, start, count, width);
        for (int lane = 0; lane < width; lane += 2 * LANES) {
          addSquares(lane, count, at + SQUARES * width + lane);
        }
        Products.addOuter(rows, columns, residuals, width, 0, count, sums, first);
      }
    }
  }

  private void addSquares(int lane, int count, int at) {
    DoubleVector lowSum = load(sums, at);
    DoubleVector highSum = load(sums, at + LANES);
    for (int i = 0; i < count; i++) {
      DoubleVector low = load(residuals.values, residuals.starts[i] + lane);
      DoubleVector high = load(residuals.values, residuals.starts[i] + lane + LANES);
      lowSum = low.fma(low, lowSum);
      highSum = high.fma(high, highSum);
    }
    lowSum.intoArray(sums, at);
    highSum.intoArray(sums, at + LANES);
  }

  /** Sets them in the usual layouts. */
  void copyTo(int lane, int variant, double[] uncalled, double[] carriers) {
    int at = variant * levelAt(layout.levels()) * width + lane;
    carriers[Layout.SCORE] = sums[at];
    uncalled[Layout.OUTCOME] = sums[at + SQUARES * width];
    for (int level = 0; level < layout.levels(); level++) {
      for (int j = 0; j < layout.columns(); j++) {
        uncalled[layout.residuals(level) + j] = sums[at + (levelAt(level) + j) * width];
      }
    }
  }
}

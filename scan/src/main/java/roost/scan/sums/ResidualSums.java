package roost.scan.sums;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;
import static roost.scan.sums.Packed.STRIP;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import jdk.incubator.vector.DoubleVector;
import roost.scan.sums.Products.Rows;

/**
 * For each variant of a block and phenotype of a wide linear panel, the sums that have a residual:
 * Σgr over the carriers, and Σr² and each level's Σrx over the uncalled samples. Each call takes
 * slots of one level.
 */
final class ResidualSums {
  private static final int CHUNK = 64;

  private final Design design;
  private final Layout layout;
  private final Rows residuals = new Rows(new double[0], CHUNK);
  private final double[] factors = new double[CHUNK];
  private final Packed packedRows;
  private final Packed packedResiduals = new Packed(Panel.MAX_WIDTH);
  private int width;

  /** By variant and lane. */
  private double[] scores = {};

  /** By variant, sum and lane. Σr² is the first sum. */
  private double[] sums = {};

  ResidualSums(Design design) {
    this.design = design;
    layout = design.layout();
    packedRows = new Packed(layout.columns());
  }

  private int levelAt(int level) {
    return 1 + level * layout.rowStride();
  }

  private int variantAt(int variant) {
    return variant * levelAt(layout.levels()) * width;
  }

  void start(Panel panel, int variants) {
    width = panel.width();
    residuals.values = panel.residuals();
    scores = Layout.cleared(scores, variants * width);
    sums = Layout.cleared(sums, variantAt(variants));
  }

  void addCarriers(int variant, Listed carriers, int from, int to) {
    char[] units = carriers.units();
    for (int start = from; start < to; start += CHUNK) {
      int count = Math.min(CHUNK, to - start);
      residuals.pick(carriers.slots(), start, count, width);
      for (int i = 0; i < count; i++) {
        factors[i] = units[start + i] * CarrierSums.COPIES_PER_UNIT;
      }
      Products.addScaled(residuals, width, factors, 0, count, scores, variant * width);
    }
  }

  void addUncalled(int variant, Listed missing, int from, int to) {
    int[] slots = missing.slots();
    int at = variantAt(variant);
    int first = at + levelAt(design.level(slots[from])) * width;
    for (int start = from; start < to; start += Packed.ROWS) {
      int count = Math.min(Packed.ROWS, to - start);
      packedRows.take(design.rows, layout.columns(), slots, start, count);
      packedResiduals.take(residuals.values, width, slots, start, count);
      for (int lane = 0; lane < width; lane += STRIP) {
        addSquares(lane, count, at + lane);
        packedRows.multiplyAll(
            layout.columns(), packedResiduals, lane, count, sums, first + lane, width);
      }
    }
  }

  private void addSquares(int lane, int count, int at) {
    DoubleVector lowSum = load(sums, at);
    DoubleVector highSum = load(sums, at + LANES);
    double[] values = packedResiduals.values;
    int first = Packed.start(lane);
    for (int i = 0; i < count * STRIP; i += STRIP) {
      DoubleVector low = load(values, first + i);
      DoubleVector high = load(values, first + i + LANES);
      lowSum = low.fma(low, lowSum);
      highSum = high.fma(high, highSum);
    }
    lowSum.intoArray(sums, at);
    highSum.intoArray(sums, at + LANES);
  }

  /** Sets them in the usual layouts. */
  void copyTo(int lane, int variant, double[] uncalled, double[] carriers) {
    int at = variantAt(variant) + lane;
    carriers[Layout.SCORE] = scores[variant * width + lane] * UNITS_PER_COPY;
    uncalled[Layout.OUTCOME] = sums[at];
    for (int level = 0; level < layout.levels(); level++) {
      for (int j = 0; j < layout.columns(); j++) {
        uncalled[layout.residuals(level) + j] = sums[at + (levelAt(level) + j) * width];
      }
    }
  }
}

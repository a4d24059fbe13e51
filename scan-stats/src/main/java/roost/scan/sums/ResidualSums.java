package roost.scan.sums;

import static roost.scan.sums.Packed.STRIP;
import static roost.scan.sums.Products.DOUBLES;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;
import static roost.scan.sums.Products.widened;

import jdk.incubator.vector.DoubleVector;

/**
 * For each variant of a block and phenotype of a panel: Σr² and each level's Σrx over the uncalled
 * samples, in the order of their slots. The factors are floats. Where a variant allows it, so are
 * the sums of short runs. Otherwise the products, which are exact, are added as doubles. Vectors go
 * across a wide panel or across a lone phenotype's covariates, to the same bits. Not thread-safe.
 */
final class ResidualSums {
  private static final int LONE_STEP = 3 * LANES;

  private final Layout layout;
  private final FloatRows rows;
  private final int tileSlots;
  private final Packed packedRows;
  private final Packed packedResiduals = new Packed(Panel.MAX_WIDTH);

  /** By variant, sum and lane. Σr² is the first sum, and each level has Σr and then the slopes. */
  private double[] sums = {};

  private FloatRows residuals = new FloatRows(0, 0);
  private FloatResiduals floats;
  private int width;
  private int lanes;
  private int firstSlot;
  private int level;

  /** Takes the tile that will hold the covariates, and its capacity. */
  ResidualSums(Layout layout, FloatRows rows, int tileSlots) {
    this.layout = layout;
    this.rows = rows;
    this.tileSlots = tileSlots;
    packedRows = new Packed(layout.slopes());
    floats = new FloatResiduals(layout.slopes(), rows, residuals);
  }

  private static int levelLength(Layout layout, int width) {
    int step = width == 1 ? LONE_STEP : Products.FEATURES_AT_ONCE;
    return (1 + Products.roundUp(layout.slopes(), step)) * width;
  }

  static long bytesPerVariant(Layout layout, int width) {
    return Double.BYTES * (width + (long) layout.levels() * levelLength(layout, width));
  }

  private int levelAt(int level) {
    return width + level * levelLength(layout, width);
  }

  private int variantAt(int variant) {
    return variant * levelAt(layout.levels());
  }

  /** For a panel with so many phenotypes. */
  void clear(int width, int lanes, int variants) {
    this.width = width;
    this.lanes = lanes;
    sums = Layout.cleared(sums, variantAt(variants));
    if (residuals.stride != width) {
      residuals = new FloatRows(width, tileSlots);
      floats = new FloatResiduals(layout.slopes(), rows, residuals);
    }
  }

  /** Goes to the slots whose covariates are in the tile. */
  void takeTile(Panel panel, int from, int to) {
    residuals.take(panel, from, to);
    firstSlot = from;
    level = panel.design().level(from);
  }

  /** Adds some of those. Takes how many may be summed in floats at a time, which may be 0. */
  void add(int variant, int[] slots, int from, int to, int run) {
    int squaresAt = variantAt(variant);
    int at = squaresAt + levelAt(level);
    if (width > 1) {
      Fetch.stretch(sums, at, at + levelLength(layout, width));
    }
    if (run > 0) {
      for (int start = from; start < to; start += run) {
        floats.sum(firstSlot, slots, start, Math.min(to, start + run), lanes);
        floats.addTo(sums, squaresAt, at);
      }
    } else if (width == 1) {
      addLone(slots, from, to, squaresAt, at);
    } else {
      addWide(slots, from, to, squaresAt, at);
    }
  }

  private void addWide(int[] slots, int from, int to, int squaresAt, int at) {
    for (int start = from, count; start < to; start += count) {
      count = Math.min(to - start, Packed.ROWS);
      packedRows.take(rows, layout.slopes(), firstSlot, slots, start, count);
      for (int lane = 0; lane < lanes; lane += STRIP) {
        packedResiduals.takeAndSum(
            residuals.values, width, firstSlot, slots, start, count, lane, sums, at, squaresAt);
        packedRows.multiplyAll(
            layout.slopes(), packedResiduals, lane, count, sums, at + width + lane, width);
      }
    }
  }

  private void addLone(int[] slots, int from, int to, int squaresAt, int at) {
    double total = sums[at];
    double squares = sums[squaresAt];
    for (int i = from; i < to; i++) {
      double residual = residuals.values[slots[i] - firstSlot];
      total += residual;
      squares += residual * residual;
    }
    sums[at] = total;
    sums[squaresAt] = squares;
    for (int slope = 0; slope < layout.slopes(); slope += LONE_STEP) {
      addLoneSlopes(slots, from, to, slope, at + 1 + slope);
    }
  }

  private void addLoneSlopes(int[] slots, int from, int to, int first, int at) {
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    for (int i = from; i < to; i++) {
      int place = slots[i] - firstSlot;
      int row = place * rows.stride + first;
      DoubleVector factor = DoubleVector.broadcast(DOUBLES, (double) residuals.values[place]);
      a = widened(rows.values, row).fma(factor, a);
      b = widened(rows.values, row + LANES).fma(factor, b);
      c = widened(rows.values, row + 2 * LANES).fma(factor, c);
    }
    a.intoArray(sums, at);
    b.intoArray(sums, at + LANES);
    c.intoArray(sums, at + 2 * LANES);
  }

  /** Takes them from sums of the usual layout, and returns Σr². */
  double subtractFrom(double[] usual, int variant, int lane) {
    int first = variantAt(variant) + lane;
    usual[Layout.OUTCOME] -= sums[first];
    for (int level = 0; level < layout.levels(); level++) {
      int at = first + levelAt(level);
      for (int j = 0, to = layout.residuals(level); j < layout.columns(); j++) {
        usual[to + j] -= sums[at + j * width];
      }
    }
    return sums[first];
  }
}

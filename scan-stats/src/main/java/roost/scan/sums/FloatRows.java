package roost.scan.sums;

import static roost.scan.sums.Products.AS_MANY;
import static roost.scan.sums.Products.LANES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/** The rows of one tile of slots, rounded to floats so that twice as many stay in a cache. */
final class FloatRows {
  private static final int TILE_BYTES = 768 << 10;

  final float[] values;
  final int stride;

  FloatRows(int stride, int capacity) {
    this.stride = stride;
    values = new float[capacity * stride + Products.SLACK];
  }

  /** The slots in a tile. Sums of floats depend on it, so nothing but the design may. */
  static int tileSlots(Design design) {
    int fitting = TILE_BYTES / Float.BYTES / FloatMoments.strideOf(design.layout());
    return Math.clamp(design.slots(), 1, fitting);
  }

  /** Takes a panel's rows from {@code from} up to {@code to}. */
  void take(Panel panel, int from, int to) {
    if (stride > 1) {
      round(panel.residuals(), from * stride, (to - from) * stride, 0);
      return;
    }
    for (int slot = from; slot < to; slot++) {
      values[slot - from] = (float) panel.residual(slot, 0);
    }
  }

  /** Gives a row a slot's covariates, and after them its 1. It may write into the next row. */
  void setCovariates(int row, Design design, int slot) {
    int slopes = design.layout().slopes();
    round(design.rows, slot * (slopes + 1) + 1, slopes, row * stride);
    values[row * stride + slopes] = 1;
  }

  private void round(double[] table, int from, int count, int to) {
    for (int i = 0; i < count; i += LANES) {
      ((FloatVector) Products.load(table, from + i).convertShape(VectorOperators.D2F, AS_MANY, 0))
          .intoArray(values, to + i);
    }
  }
}

package roost.scan.sums;

import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import jdk.incubator.vector.DoubleVector;

/**
 * Lays out what a few samples' covariates add to the sums, one sample after another. A vector may
 * be stored past a row's end, where the next row then overwrites it.
 */
final class Features {
  private Features() {}

  /** Each sample's x. */
  static void rows(Design design, int[] slots, int from, int count, double[] into) {
    int columns = design.layout().columns();
    int stride = design.layout().rowStride();
    for (int i = 0; i < count; i++) {
      int row = slots[from + i] * columns;
      int j = 0;
      do {
        load(design.rows, row + j).intoArray(into, i * stride + j);
        j += LANES;
      } while (j < stride);
    }
  }

  /** The products of each sample's covariates, from its {@link #rows row}. */
  static void triangles(Layout layout, double[] rows, int count, double[] into) {
    int slopes = layout.slopes();
    for (int i = 0; i < count; i++) {
      triangle(rows, i * layout.rowStride() + 1, slopes, into, i * layout.triangleStride());
    }
  }

  private static void triangle(double[] rows, int row, int slopes, double[] into, int start) {
    for (int j = 0, at = start; j < slopes; at += ++j) {
      DoubleVector factor = DoubleVector.broadcast(Products.DOUBLES, rows[row + j]);
      int column = 0;
      do {
        load(rows, row + column).mul(factor).intoArray(into, at + column);
        column += LANES;
      } while (column <= j);
    }
  }

  /** Each carrier's gx, and then its g². */
  static void carriers(Design design, int[] slots, int from, int count, double[] g, double[] into) {
    int columns = design.layout().columns();
    int stride = design.layout().carrierStride();
    for (int i = 0; i < count; i++) {
      int row = slots[from + i] * columns;
      DoubleVector factor = DoubleVector.broadcast(Products.DOUBLES, g[i]);
      int j = 0;
      do {
        load(design.rows, row + j).mul(factor).intoArray(into, i * stride + j);
        j += LANES;
      } while (j < columns);
      into[i * stride + columns] = g[i] * g[i];
    }
  }
}

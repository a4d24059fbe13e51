package roost.scan.exact;

import roost.scan.stats.Equations;

/** L⁻¹ of some {@link Equations}, with which a pass makes each sample's xᵀH⁻¹x. */
final class Whitener {
  final Equations equations;

  /** Row after row, and then a row of zeros. */
  final float[] rows;

  /** The trace of the slopes' H⁻¹. */
  final double trace;

  Whitener(Tiles tiles, Equations equations) {
    this.equations = equations;
    int slopes = tiles.slopes;
    rows = new float[(slopes + 1) * slopes];
    double squares = 0;
    for (int j = 0; j < slopes; j++) {
      double[] column = tiles.newVector();
      column[j] = 1;
      equations.whiten(column);
      for (int i = j; i < slopes; i++) {
        rows[i * slopes + j] = (float) column[i];
        squares += column[i] * column[i];
      }
    }
    trace = squares;
  }
}

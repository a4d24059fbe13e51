package roost.scan.sums;

import java.util.List;

/**
 * Phenotypes of one kind, side by side. One number describes a sample: its residual, which is 0
 * only if it lacks the phenotype. In a linear panel it lies on the {@link Grid}, and its weight is
 * 1. In the other kind the residual is y − μ, which gives y by its sign, and the weight μ(1 − μ).
 *
 * @param width 1, or what {@link #widthFor} gives
 * @param residuals slot after slot, as {@link #interleave} lays them out
 */
@SuppressWarnings("ArrayRecordComponent")
public record Panel(Design design, boolean linear, int width, double[] residuals) {
  /** One for each bit of {@link #lackingLanes}. Wider panels would share little more. */
  public static final int MAX_WIDTH = Integer.SIZE;

  /** The least width of more than one. */
  public static final int WIDTH_STEP = Products.PHENOTYPES_AT_ONCE;

  public static int widthFor(int phenotypes) {
    return phenotypes == 1 ? 1 : Products.roundUp(phenotypes, WIDTH_STEP);
  }

  /**
   * Lays out each slot's residuals. After those of all slots of a wide panel come their {@link
   * #lackingLanes}, each in the low half of a double, so that none is a NaN.
   */
  public static double[] interleave(List<double[]> phenotypes, int slots) {
    int width = widthFor(phenotypes.size());
    if (width == 1) {
      return phenotypes.getFirst();
    }
    double[][] columns = phenotypes.toArray(double[][]::new);
    double[] residuals = Layout.allocate(Math.multiplyExact(slots, width + 1));
    for (int slot = 0; slot < slots; slot++) {
      long lacking = 0;
      for (int lane = 0; lane < columns.length; lane++) {
        residuals[slot * width + lane] = columns[lane][slot];
        lacking |= (1L - has(columns[lane][slot])) << lane;
      }
      residuals[slots * width + slot] = Double.longBitsToDouble(lacking);
    }
    return residuals;
  }

  /** A bit for each phenotype of a wide panel that a slot lacks. */
  int lackingLanes(int slot) {
    return (int) Double.doubleToRawLongBits(residuals[design.slots() * width + slot]);
  }

  /** Whether a residual is of a sample that has the phenotype: 1 or 0, with no branch. */
  static int has(double residual) {
    return (int) (-(Double.doubleToRawLongBits(residual) & Long.MAX_VALUE) >>> 63);
  }

  public double residual(int slot, int lane) {
    return residuals[slot * width + lane];
  }

  /** Reads some slots' residuals and covariates. In so short a loop, many are fetched at once. */
  public double prefetch(int[] slots, int from, int to, int lane) {
    int columns = design.layout().columns();
    double sum = 0;
    for (int i = from; i < to; i++) {
      int row = slots[i] * columns;
      sum +=
          residual(slots[i], lane)
              + design.rows[row]
              + design.rows[row + columns / 2]
              + design.rows[row + columns - 1];
    }
    return sum;
  }

  /** For case/control. */
  public static double weight(double residual) {
    return Math.abs(residual) * (1 - Math.abs(residual));
  }

  /** For case/control: μ. */
  public static double chance(double residual) {
    return residual > 0 ? 1 - residual : -residual;
  }
}

package roost.scan.sums;

import java.util.BitSet;
import java.util.List;

/**
 * Phenotypes of one kind, side by side. One number describes a sample: its residual, which is 0
 * only if it lacks the phenotype. Its weight is 1 in a linear panel. In the other kind the residual
 * is y − μ, which gives y by its sign, and the weight μ(1 − μ).
 *
 * @param width 1, or what {@link #widthFor} gives
 * @param residuals slot after slot, as {@link #interleave} lays them out
 */
@SuppressWarnings("ArrayRecordComponent")
public record Panel(Design design, boolean linear, int width, double[] residuals) {
  /** Stands for a residual of 0. Its square is still a normal number. */
  public static final double LEAST_RESIDUAL = 1e-100;

  /** The least width of more than one. */
  public static final int WIDTH_STEP = Products.PHENOTYPES_AT_ONCE;

  public static int widthFor(int phenotypes) {
    return phenotypes == 1 ? 1 : Products.roundUp(phenotypes, WIDTH_STEP);
  }

  /**
   * Lays out each slot's residuals. After those of all slots comes, for each lane, a bitmap of the
   * slots that lack it. A double takes 32 bits of that, so that none is a NaN.
   */
  public static double[] interleave(List<double[]> phenotypes, int slots) {
    int width = widthFor(phenotypes.size());
    double[][] columns = phenotypes.toArray(double[][]::new);
    int words = Math.ceilDiv(slots, Integer.SIZE);
    double[] residuals = Layout.allocate(Math.multiplyExact(slots + words, width));
    for (int word = 0; word < words; word++) {
      int end = Math.min(slots, (word + 1) * Integer.SIZE);
      for (int lane = 0; lane < columns.length; lane++) {
        long lacking = 0;
        for (int slot = word * Integer.SIZE; slot < end; slot++) {
          residuals[slot * width + lane] = columns[lane][slot];
          lacking |= (columns[lane][slot] == 0 ? 1L : 0) << (slot % Integer.SIZE);
        }
        residuals[slots * width + lane * words + word] = Double.longBitsToDouble(lacking);
      }
    }
    return residuals;
  }

  /** The slots that lack a lane's phenotype. */
  int[] lacking(int lane) {
    int words = Math.ceilDiv(design.slots(), Integer.SIZE);
    int first = design.slots() * width + lane * words;
    long[] bits = new long[Math.ceilDiv(words, 2)];
    for (int word = 0; word < words; word++) {
      bits[word / 2] |=
          Double.doubleToRawLongBits(residuals[first + word]) << (word % 2 * Integer.SIZE);
    }
    return BitSet.valueOf(bits).stream().toArray();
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

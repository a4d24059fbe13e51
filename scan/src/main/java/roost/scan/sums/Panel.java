package roost.scan.sums;

/**
 * Phenotypes of one kind, side by side. One number describes a sample: its residual, which is 0
 * only if it lacks the phenotype. Its weight is 1 in a linear panel. In the other kind the residual
 * is y − μ, which gives y by its sign, and the weight μ(1 − μ).
 *
 * @param width 1, or what {@link #widthFor} gives
 * @param residuals slot after slot
 */
public record Panel(
    Design design,
    boolean linear,
    int width,
    @SuppressWarnings("ArrayRecordComponent") double[] residuals) {
  /** Stands for a residual of 0. Its square is still a normal number. */
  public static final double LEAST_RESIDUAL = 1e-100;

  /** The least width of more than one. */
  public static final int WIDTH_STEP = Products.PHENOTYPES_AT_ONCE;

  public static int widthFor(int phenotypes) {
    return phenotypes == 1 ? 1 : Products.roundUp(phenotypes, WIDTH_STEP);
  }

  public double residual(int slot, int lane) {
    return residuals[slot * width + lane];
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

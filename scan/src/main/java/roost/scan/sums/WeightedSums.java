package roost.scan.sums;

/**
 * Makes a panel's sums over samples or carriers, with each phenotype's own weights. Both kinds give
 * a phenotype the same bits. Not thread-safe.
 */
public sealed interface WeightedSums permits NarrowSums, WideSums {
  static WeightedSums of(Design design, int width) {
    return width == 1 ? new NarrowSums(design) : new WideSums(design, width);
  }

  /** The heap that one takes, beside what is small. */
  static long bytes(Layout layout) {
    return (long) Double.BYTES
        * Panel.MAX_WIDTH
        * (layout.triangleStride() + 3L * layout.rowStride());
  }

  /** Sets the sums over some samples. */
  void sumSamples(Panel panel, Listed samples, double[] sums);

  /** Adds some of a variant's carriers, with g in units, to the sums that start {@code at}. */
  void addCarriers(Panel panel, Listed carriers, int from, int to, double[] sums, int at);
}

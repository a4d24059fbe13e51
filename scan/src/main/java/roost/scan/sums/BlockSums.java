package roost.scan.sums;

/** Makes the sums of a block of variants against one panel after another. Not thread-safe. */
public interface BlockSums {
  /** About the most heap that it takes for each variant, beside copies of its lists. */
  static long bytesPerVariant(Layout layout, int width) {
    return (long) Double.BYTES * (width + 3) * (layout.sampleSums() + 3L * layout.carrierSums());
  }

  /** Goes to a block, and does the work that its panels share. */
  void take(Block block);

  /** Goes to a panel, of which so many lanes are in use. */
  void start(Panel panel, int lanes);

  /**
   * Gives one phenotype's sums over a variant's uncalled samples, and over its carriers. Take the
   * variants in order, and all lanes of one before the next.
   */
  void pick(Panel panel, int variant, int lane, double[] uncalled, double[] carriers);
}

package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

/**
 * The alleles of one phenotype's called samples at one variant.
 *
 * @param counted the units of the allele that the sums count
 * @param countsRef whether that is REF
 * @param halved whether a sample has one allele and not two
 */
record Alleles(int samples, long counted, boolean countsRef, boolean halved) {
  static final Alleles NONE = new Alleles(0, 0, false, false);

  private long all() {
    return 2L * UNITS_PER_COPY * samples;
  }

  private long minor() {
    return Math.min(counted, all() - counted);
  }

  double altFrequency() {
    return (double) (countsRef ? all() - counted : counted) / all();
  }

  double minorCount() {
    return (double) minor() / (halved ? 2 * UNITS_PER_COPY : UNITS_PER_COPY);
  }

  double minorFrequency() {
    return samples == 0 ? 0 : (double) minor() / all();
  }
}

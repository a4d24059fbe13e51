package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

/**
 * The alleles of one phenotype's called samples at one variant.
 *
 * @param expected how many usable samples could have a call
 * @param counted the units of the allele that the sums count
 * @param countsRef whether that is REF
 * @param halved whether a sample has one allele and not two
 * @param haploids how many of the calls are haploid
 * @param inHaploids their share of {@code counted}, in which each counts twice
 * @param ofAlt the units of ALT itself, also where the sums count a class of genotypes
 */
record Alleles(
    int expected,
    int samples,
    long counted,
    boolean countsRef,
    boolean halved,
    int haploids,
    long inHaploids,
    long ofAlt) {
  static final Alleles NONE = new Alleles(0, 0, 0, false, false);

  Alleles(int expected, int samples, long counted, boolean countsRef, boolean halved) {
    this(
        expected,
        samples,
        counted,
        countsRef,
        halved,
        halved ? samples : 0,
        halved ? counted : 0,
        ofAlt(samples, counted, countsRef));
  }

  Alleles withHaploids(int count, long units) {
    return new Alleles(expected, samples, counted, countsRef, halved, count, units, ofAlt);
  }

  Alleles withAlleleUnits(long units, boolean ofRef) {
    return new Alleles(
        expected,
        samples,
        counted,
        countsRef,
        halved,
        haploids,
        inHaploids,
        ofAlt(samples, units, ofRef));
  }

  private static long ofAlt(int samples, long units, boolean ofRef) {
    return ofRef ? 2L * UNITS_PER_COPY * samples - units : units;
  }

  private long all() {
    return 2L * UNITS_PER_COPY * samples;
  }

  private double smallerShare(long units) {
    return samples == 0 ? 0 : (double) Math.min(units, all() - units) / all();
  }

  double altFrequency() {
    return (double) ofAlt / all();
  }

  /** A haploid call counts once. */
  double minorCount() {
    long halfUnits = 2 * counted - inHaploids;
    long allHalfUnits = 2L * UNITS_PER_COPY * (2L * samples - haploids);
    return (double) Math.min(halfUnits, allHalfUnits - halfUnits) / (2 * UNITS_PER_COPY);
  }

  double missingShare() {
    return expected == 0 ? 1 : (double) (expected - samples) / expected;
  }

  double minorFrequency() {
    return smallerShare(ofAlt);
  }

  /** That of the minor allele, or of the smaller class. */
  double testedFrequency() {
    return smallerShare(counted);
  }
}

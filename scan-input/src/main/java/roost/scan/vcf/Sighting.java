package roost.scan.vcf;

/**
 * Something that a split may show. None is a fault of its file, but together they can show that the
 * cohort is unsound. Kept notices hold their ordinals.
 */
public enum Sighting {
  /** A call with this field. It is looked for only if a filter needs it. */
  DP,
  GQ,

  /** A chromosome with the length that it has in this assembly. */
  NCBI36,
  GRCH37,
  GRCH38,
  CHM13,

  /** The only format for which an option says which allele is REF. */
  BGEN
}

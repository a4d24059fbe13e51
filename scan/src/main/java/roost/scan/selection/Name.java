package roost.scan.selection;

/**
 * One name of a variant, and the allele that it means.
 *
 * @param text in its {@link VariantNames#usual usual} spelling
 */
public record Name(String text, Allele allele) {
  /** It is always ALT where some batch knows REF. */
  public enum Allele {
    ALT,
    REF,
    RARER
  }
}

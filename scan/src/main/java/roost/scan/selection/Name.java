package roost.scan.selection;

import roost.scan.shuffle.SpeltPlace;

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

  /** Whether this is an ID that spells a deletion, and the other the turned record's own place. */
  public boolean overrules(Name other) {
    SpeltPlace spelt = SpeltPlace.in(text);
    return allele == Allele.REF
        && spelt != null
        && spelt.ref().startsWith(spelt.alt())
        && spelt.turnedRound().toString().equals(other.text);
  }
}

package roost.scan.rows;

import java.util.BitSet;
import roost.scan.table.Phenotype;

/** How a phenotype's sums are made. It depends on that phenotype alone, as its last bits do. */
enum Method {
  SHARED_LINEAR,
  WEIGHTED_LINEAR,
  CASE_CONTROL;

  /** Where more samples lack it, taking them out costs more. See journal/many-phenotypes.md. */
  private static final double MOST_LACKING = 0.2;

  static Method of(Phenotype phenotype, BitSet rowsWithSlots) {
    if (phenotype.kind() == Phenotype.Kind.CASE_CONTROL) {
      return CASE_CONTROL;
    }
    BitSet lacking = (BitSet) rowsWithSlots.clone();
    lacking.andNot(phenotype.usable());
    return lacking.cardinality() <= MOST_LACKING * rowsWithSlots.cardinality()
        ? SHARED_LINEAR
        : WEIGHTED_LINEAR;
  }
}

package roost.scan.vcf;

import roost.scan.genotype.Genotypes;

/** One record's calls or dosages, in any format. */
public interface RecordCalls {
  /** Those of an ALT, from 1. The caller may change the result, which lasts until the next. */
  Genotypes of(int alt) throws MalformedLine;

  /**
   * Where it gave dosages: passes on the probabilities that the record has for them.
   *
   * @param allele 0 for REF
   * @param dosages show of which samples they {@link Chances#wanted are wanted}
   */
  default void giveChances(int allele, Genotypes dosages, Chances into) throws MalformedLine {}

  /** Where it gave dosages: one word of the columns that had only a call. */
  default long withoutDosage(int word) {
    return 0;
  }

  /** One word of the columns whose GT has a number and a dot. */
  default long halfCalled(int word) {
    return 0;
  }

  default int halfCalls() {
    return 0;
  }

  default int polyploidCalls() {
    return 0;
  }
}

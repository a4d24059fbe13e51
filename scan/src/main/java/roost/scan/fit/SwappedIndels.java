package roost.scan.fit;

import java.util.BitSet;
import roost.scan.fit.CallDecoder.AlleleCount;
import roost.scan.fit.ModelVariants.Site;

/**
 * Tells which of a cohort's insertion and opposite deletion is a model's indel. A model may spell
 * one as the other, if PLINK had swapped its alleles. See
 * journal/bugs/old-models-swapped-indels.md.
 *
 * @param fitted how many samples the model has
 * @param known how many of those the scan has
 * @param listsOfKnown the sample lists that have any of them
 * @param old whether an earlier release fitted it, which kept the files' order of a pair's alleles
 */
record SwappedIndels(int fitted, int known, BitSet listsOfKnown, boolean old) {
  /** By so much may a frequency differ in another population. */
  private static final double FAR = 0.5;

  /** The same for dosages, and the whole calls that the fit made of them. */
  private static final double ROUNDING = 0.02;

  /**
   * One of the two, whether all files have it turned round, its copies of REF and its sample lists.
   */
  record Row(Site site, boolean turned, AlleleCount ref, BitSet lists) {}

  /**
   * Whether the model's ALT is the other row's REF, and not the ALT of the row that is spelt alike.
   *
   * @param fresh how many new samples have a call in the latter
   */
  boolean meansOther(ModelVariants variants, Row alike, Row other, int fresh) {
    int number = variants.numberOf(alike.site());
    int partner = variants.numberOf(other.site());
    double expected = variants.mean(number) / 2;
    double ofAlike = 1 - alike.ref().share();
    double ofOther = other.ref().share();
    if (partner != ModelVariants.ABSENT) {
      // No population has true ALT alleles that add up to over 1.
      return expected + variants.mean(partner) / 2 > 1 && ofAlike < ofOther;
    }
    double nearerBy = Math.abs(ofAlike - expected) - Math.abs(ofOther - expected);
    boolean namesOther = variants.isNamed(number, other.site().id());
    if (namesOther != variants.isNamed(number, alike.site().id())) {
      return namesOther && nearerBy > 0;
    }
    return nearerBy > (mayBeEither(alike, other) ? 0 : mostDrift(alike.ref().samples(), fresh));
  }

  /** The join leaves out the model's own records if they could be either indel. */
  private boolean mayBeEither(Row alike, Row other) {
    boolean leftOut =
        known > 0
            && !alike.lists().intersects(listsOfKnown)
            && !other.lists().intersects(listsOfKnown);
    return leftOut || (old && other.turned());
  }

  /** Only the samples that came or went can have moved a frequency. */
  private double mostDrift(long called, int fresh) {
    double same = (double) Math.min(known, called - fresh) / Math.max(called, fitted);
    double largestError = Math.sqrt(0.125 / called);
    return ROUNDING + (1 - same) * (FAR + 4 * largestError);
  }
}

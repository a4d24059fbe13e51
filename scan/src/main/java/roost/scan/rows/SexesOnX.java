package roost.scan.rows;

import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Who is male among the called slots of a variant on X. A man is homozygous for any allele that he
 * has, so the class of a recessive or dominant test has another frequency in men, and would pass
 * for any difference between the sexes.
 *
 * @param unknown those of whom nothing shows it
 */
record SexesOnX(BitSet men, BitSet unknown, int called) {
  private static final Pattern NAME =
      Pattern.compile("(?i)(?!age)(.*[_. -])?(sex|gender|male|female)(_at_birth)?");

  /** Whether the usual model allows for the sex already. */
  static boolean areAmong(List<String> covariates) {
    return covariates.stream().anyMatch(name -> NAME.matcher(name).matches());
  }

  /**
   * Whether the unknown could move a statistic. Theirs is a sum over them, and its error one over
   * the root of all.
   */
  boolean areTooVague() {
    return 2 * unknown.cardinality() > Math.sqrt(called);
  }

  boolean areAlike() {
    return unknown.isEmpty() && (men.isEmpty() || men.cardinality() == called);
  }

  /** By slot. The unknown get a mean of their own. */
  List<float[]> covariates(int slots) {
    return List.of(indicator(men, slots), indicator(unknown, slots));
  }

  static float[] indicator(BitSet some, int slots) {
    float[] values = new float[slots];
    some.stream().forEach(slot -> values[slot] = 1);
    return values;
  }

  long bytes() {
    return ((long) men.size() + unknown.size()) / Byte.SIZE;
  }
}

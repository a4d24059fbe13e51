package roost.cohort;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cohort's phenotypes: PHENO1 and on are linear, CASE1 and on are case/control.
 *
 * @param missing the share of samples that each one lacks
 */
public record Traits(int linear, int caseControl, double missing, double caseRate) {
  public static final Traits ONE = new Traits(1, 0, 0.03, 0.01);

  private static final String CASE = "CASE";

  public Traits {
    if (linear < 0 || caseControl < 0 || linear + caseControl < 1) {
      throw new IllegalArgumentException("A cohort needs a phenotype");
    }
    if (!(missing >= 0 && missing < 1 && caseRate > 0 && caseRate < 1)) {
      throw new IllegalArgumentException(
          "The share missing and the case rate must lie between 0 and 1");
    }
  }

  List<String> names() {
    return Stream.concat(numbered("PHENO", linear), numbered(CASE, caseControl)).toList();
  }

  static boolean isCaseControl(String name) {
    return name.startsWith(CASE);
  }

  private static Stream<String> numbered(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> prefix + i);
  }
}

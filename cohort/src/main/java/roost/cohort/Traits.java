package roost.cohort;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cohort's phenotypes: PHENO1 and on are linear, CASE1 and on are case/control.
 *
 * @param missing the share of samples that each one lacks
 * @param phenome whether the diseases have many case rates, and some are of one sex
 * @param hits counts only in cohorts with linkage
 * @param diverse whether a cohort with linkage is made of {@link People}, or is all alike
 */
public record Traits(
    int linear,
    int caseControl,
    double missing,
    double caseRate,
    boolean phenome,
    Hits hits,
    boolean diverse) {
  public static final Traits ONE = new Traits(1, 0, 0.03, 0.01, false, Hits.CROWDED, false);

  private static final String CASE = "CASE";

  private static final double COMMONEST = 0.3;
  private static final double RAREST = 0.002;
  private static final int RATES = 21;

  /** Neighbours are this many rates apart, so that any few diseases cover the range. */
  private static final int RATE_STRIDE = 13;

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

  /** Diseases count from 0. */
  double caseRate(int disease) {
    int place = (RATES / 2 + disease * RATE_STRIDE) % RATES;
    return phenome
        ? COMMONEST * StrictMath.pow(RAREST / COMMONEST, place / (RATES - 1.0))
        : caseRate;
  }

  boolean isOfOneSex(int disease) {
    return phenome && disease % 10 == 9;
  }

  /** Whether covariates have no say in a phenotype's spread. */
  boolean hasOneSpread(String name) {
    return !(diverse && People.spreadGrows(names().indexOf(name)));
  }

  static boolean isCaseControl(String name) {
    return name.startsWith(CASE);
  }

  private static Stream<String> numbered(String prefix, int count) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> prefix + i);
  }
}

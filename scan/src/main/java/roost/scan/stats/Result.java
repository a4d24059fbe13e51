package roost.scan.stats;

/** What a test found, for each copy of the counted allele. It is reused. */
public final class Result {
  /** Whether a variant has statistics, or why not. */
  public enum Outcome {
    TESTED,
    REPEATED,
    TOO_FEW_SAMPLES,
    NO_CASE_OR_CONTROL,
    MONOMORPHIC,
    PERFECT_FIT
  }

  double beta;
  double standardError;
  double statistic;
  double log10P;
  int rank;
  int cases;
  double caseCopies;

  public double beta() {
    return beta;
  }

  public double standardError() {
    return standardError;
  }

  /** T or Z. */
  public double statistic() {
    return statistic;
  }

  public double log10P() {
    return log10P;
  }

  /** The model's columns without the genotype, less those that were redundant. */
  public int rank() {
    return rank;
  }

  /** The called cases. A case/control row has them even if it is NA. */
  public int cases() {
    return cases;
  }

  /** Their copies of ALT. */
  public double caseCopies() {
    return caseCopies;
  }
}

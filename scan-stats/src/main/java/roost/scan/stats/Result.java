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
    PERFECT_FIT,
    UNEVEN_CALLS,
    UNKNOWN_SEX;

    /** The word for a row's NOTE. */
    public String note(boolean skewed, boolean hasRedundantCovariates) {
      if (this != TESTED) {
        return name();
      }
      return skewed ? "SKEWED" : hasRedundantCovariates ? "REDUNDANT_COVARIATE" : ".";
    }
  }

  /** The most that a case/control row needed for its accuracy. */
  public enum Tier {
    STEP,
    DRAWN,
    EVERYONE,
    FULL
  }

  Tier tier = Tier.FULL;
  double beta;
  double standardError;
  double statistic;
  double log10P;
  boolean skewed;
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

  /** Whether a linear row's P is larger than Student's, and its SE with it. */
  public boolean skewed() {
    return skewed;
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

  public Tier tier() {
    return tier;
  }

  public void setTier(Tier needed) {
    tier = needed;
  }

  public void setCases(int count, double copies) {
    cases = count;
    caseCopies = copies;
  }

  /** From U and V. Unless Z is {@link Reporting#isNormal normal}, P and the effect must follow. */
  public void setScore(double score, double variance, int columns) {
    rank = columns;
    statistic = score / Math.sqrt(variance);
    Reporting.setNormal(variance, this);
  }

  /** From least squares, with so many degrees of freedom. */
  public void setStudents(double effect, double error, int freedom) {
    skewed = false;
    beta = effect;
    standardError = error;
    statistic = effect / error;
    log10P = PValues.log10StudentT(statistic, freedom);
  }

  public void setRank(int columns) {
    rank = columns;
  }

  public void setLog10P(double corrected) {
    log10P = corrected;
  }

  /** Replaces Student's P by a larger one. BETA and SE then claim no more than it does. */
  public void raiseP(double raised) {
    skewed = true;
    weakenTo(raised);
  }

  /** The same for any row, which gets no note. */
  public void weakenTo(double raised) {
    log10P = Math.min(raised, Reporting.LARGEST_LOG10_P);
    standardError = Math.max(standardError, Reporting.errorByP(this));
  }

  /** Allows for a score whose variance is so many times the one that was taken. */
  public void allowForVariance(double times) {
    double root = Math.sqrt(times);
    log10P = log10P < 0 ? PValues.log10Normal(PValues.normalDeviate(log10P) / root) : 0;
    statistic /= root;
    beta /= times;
    standardError /= root;
  }

  /** Multiplies T or Z and P's deviate by one factor, and BETA by another. SE follows them. */
  public void move(double ofStatistic, double ofEffect) {
    if (ofStatistic != 1) {
      double deviate =
          log10P < Reporting.LARGEST_LOG10_P
              ? PValues.normalDeviate(log10P)
              : Math.min(Math.abs(statistic), PValues.normalDeviate(Reporting.LARGEST_LOG10_P));
      log10P = PValues.log10Normal(ofStatistic * deviate);
      statistic *= ofStatistic;
    }
    beta *= ofEffect;
    standardError *= ofEffect * ofStatistic > 0 ? ofEffect / ofStatistic : 1;
  }

  public void scaleEffect(double times) {
    beta *= times;
    standardError *= times;
  }

  /** From Firth's pair and U, once P is set. */
  public void setEffect(double firthsBeta, double firthsError, double score) {
    beta = firthsBeta;
    standardError = firthsError;
    Reporting.widenError(score, this);
  }
}

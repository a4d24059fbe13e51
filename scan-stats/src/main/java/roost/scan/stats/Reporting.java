package roost.scan.stats;

/**
 * Which statistics a case/control row gets. A meta-analysis pools BETA and SE, so those two must
 * never claim more than P, which Firth's own pair does for rare alleles.
 */
public final class Reporting {
  /** From this |Z| on, in units of its last printed digit, P is not the normal one. */
  private static final double TAIL = 1.95e5;

  /** A P of 1 would make a linear row's SE infinite. */
  static final double LARGEST_LOG10_P = StrictMath.log10(0.99);

  private Reporting() {}

  /**
   * A row that {@code --max-p} is sure to leave out needs none. Seeking its effect can take a row
   * to a later tier with another P, so this leaves more than twice what two tiers may differ by.
   */
  public static boolean needsEffect(double log10P, double maxLog10P) {
    return log10P <= 0.8 * maxLog10P + 1;
  }

  public static boolean isNormal(double z) {
    return Math.rint(Math.abs(z) * 1e5) < TAIL;
  }

  /** Sets P, BETA and SE from Z and V. Pooling such rows gives the pooled score test. */
  static void setNormal(double variance, Result result) {
    result.log10P = PValues.log10Normal(result.statistic);
    result.standardError = 1 / Math.sqrt(variance);
    result.beta = result.statistic * result.standardError;
  }

  /**
   * Raises Firth's SE until the row claims no more than its P, and adds no more than U to a pool.
   */
  static void widenError(double score, Result result) {
    double byScore = Math.sqrt(Math.abs(result.beta) / Math.abs(score));
    result.standardError = Math.max(result.standardError, Math.max(errorByP(result), byScore));
  }

  /** The SE with which BETA would have the row's P. */
  static double errorByP(Result result) {
    double log10P = printed(result.log10P);
    return log10P < 0 ? Math.abs(result.beta) / PValues.normalDeviate(log10P) : 0;
  }

  /** Near 1, the rounding of P shows in its deviate. */
  private static double printed(double log10P) {
    return log10P < -1 ? log10P : StrictMath.log10(Math.rint(StrictMath.pow(10, log10P + 6)) / 1e6);
  }
}

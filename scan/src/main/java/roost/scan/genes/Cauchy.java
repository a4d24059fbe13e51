package roost.scan.genes;

/** Combines P values, however they are correlated (Liu and Xie 2020). All are held as log₁₀. */
final class Cauchy {
  /** A P near 1 would cancel a signal. */
  private static final double CAP = StrictMath.log10(0.9);

  /** Below this, cot(πP) is 1 / πP, and may be too large for a double. */
  private static final double TINY = -200;

  private static final double LN_10 = StrictMath.log(10);

  private double weights;
  private double cotangents;
  private double least;

  /** Σ weight × P_least / P, of the tiny ones. */
  private double tiny;

  static double cotangentOf(double log10P) {
    return 1 / StrictMath.tan(Math.PI * StrictMath.exp(LN_10 * Math.clamp(log10P, TINY, CAP)));
  }

  Cauchy add(double log10P) {
    return add(log10P, cotangentOf(log10P), 1);
  }

  Cauchy add(double log10P, double cotangent, double weight) {
    weights += weight;
    cotangents += weight * cotangent;
    if (log10P < TINY) {
      double lower = Math.min(least, log10P);
      tiny = tiny * StrictMath.pow(10, lower - least) + weight * StrictMath.pow(10, lower - log10P);
      least = lower;
    }
    return this;
  }

  boolean isEmpty() {
    return weights == 0;
  }

  double log10P() {
    return tiny > 0
        ? least - StrictMath.log10(tiny / weights)
        : StrictMath.log10(StrictMath.atan2(1, cotangents / weights) / Math.PI);
  }
}

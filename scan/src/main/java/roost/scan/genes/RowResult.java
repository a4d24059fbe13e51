package roost.scan.genes;

import roost.scan.stats.Result.Outcome;

/** What one row of a gene gave for one phenotype. Each P is its log₁₀, and NaN stands for NA. */
record RowResult(
    Outcome outcome,
    int carriers,
    double beta,
    double standardError,
    double burden,
    double skat,
    double acatV,
    double combined,
    boolean skewed) {
  static RowResult untested(Outcome why, int carriers) {
    double na = Double.NaN;
    return new RowResult(why, carriers, na, na, na, na, na, na, false);
  }

  /** Whether some test reaches 0.05, the highest level that is promised. */
  boolean isRemarkable() {
    return Math.min(burden, Math.min(skat, acatV)) <= StrictMath.log10(0.05);
  }

  /** Each test's larger P, if it is remarkable. The effect is that of the burden whose P it is. */
  RowResult noBolderThan(RowResult other) {
    if (!isRemarkable() || other.outcome != Outcome.TESTED) {
      return this;
    }
    RowResult effect = isFarAbove(other.burden, burden) ? other : this;
    double ofSkat = isFarAbove(other.skat, skat) ? other.skat : skat;
    double ofAcatV = isFarAbove(other.acatV, acatV) ? other.acatV : acatV;
    return new RowResult(
        outcome,
        carriers,
        effect.beta,
        effect.standardError,
        effect.burden,
        ofSkat,
        ofAcatV,
        new Cauchy().add(effect.burden).add(ofSkat).add(ofAcatV).log10P(),
        effect.skewed);
  }

  /** A P stands unless the other is 1.4 times it, or a little more for a strong hit. */
  private static boolean isFarAbove(double other, double log10P) {
    return other > 0.99 * log10P + 0.15;
  }
}

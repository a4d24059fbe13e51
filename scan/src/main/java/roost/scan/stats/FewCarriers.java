package roost.scan.stats;

import java.util.OptionalDouble;

/** The exact P of a variant with so few carriers that their outcomes can be enumerated. */
final class FewCarriers {
  private static final int MOST = 10;

  /** Outcomes that are as far out but for the fit's last digits count as ties. */
  private static final double TIE = 1e-5;

  private FewCarriers() {}

  /** The chance that their Σg(y − μ) is as far from 0 or further. Empty for dosages, or many. */
  static OptionalDouble log10P(double[] copies, LogisticModel model) {
    // Of each number of copies among the carriers who are cases.
    double[] chances = new double[2 * MOST + 1];
    chances[0] = 1;
    int count = 0;
    int observed = 0;
    double score = 0;
    for (int i = 0; i < copies.length; i++) {
      if (copies[i] == 0) {
        continue;
      }
      int step = (int) copies[i];
      if (++count > MOST || step != copies[i]) {
        return OptionalDouble.empty();
      }
      observed += model.cases[i] ? step : 0;
      score += step * model.residuals[i];
      double odds = Exponential.of(model.logOdds[i]);
      for (int sum = 2 * count; sum >= 0; sum--) {
        chances[sum] = (chances[sum] + (sum < step ? 0 : chances[sum - step] * odds)) / (1 + odds);
      }
    }
    double p = 0;
    for (int sum = 0; sum <= 2 * count; sum++) {
      if (Math.abs(sum - observed + score) >= Math.abs(score) - TIE) {
        p += chances[sum];
      }
    }
    return OptionalDouble.of(StrictMath.log10(Math.clamp(p, Double.MIN_NORMAL, 1)));
  }
}

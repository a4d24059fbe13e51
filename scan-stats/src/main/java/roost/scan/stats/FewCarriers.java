package roost.scan.stats;

import java.util.OptionalDouble;

/**
 * The exact P of a variant whose carriers' outcomes are enumerated: where they are few, or so few
 * cases are expected among them that the score's steps are too uneven for a saddlepoint.
 */
public final class FewCarriers {
  /** So many are always enumerated. */
  public static final int MOST = 10;

  /** So many are if their Σw is small, and the covariates leave nearly all of their Σwg². */
  public static final int MOST_WITH_FEW_CASES = 256;

  private static final double MOST_WEIGHT = 1;
  private static final double LEAST_SHARE = 0.95;

  /** Rarer outcomes could have a P that no double holds. The saddlepoint's is a logarithm. */
  private static final double LEAST_CHANCE = 1e-280;

  /** Outcomes that are as far out but for the fit's last digits count as ties. */
  private static final double TIE = 1e-5;

  private final int[] steps = new int[MOST_WITH_FEW_CASES];
  private final double[] odds = new double[MOST_WITH_FEW_CASES];
  private int count;
  private int most;
  private int observed;
  private double score;
  private double weight;
  private double squares;
  private double chanceOfOutcomes = 1;

  /** Empty for dosages, or many carriers. */
  static OptionalDouble log10P(double[] copies, LogisticModel model, double variance) {
    FewCarriers few = new FewCarriers();
    for (int i = 0; i < copies.length; i++) {
      if (copies[i] != 0 && !few.add(copies[i], model.cases[i], Exponential.of(model.logOdds[i]))) {
        return OptionalDouble.empty();
      }
    }
    return few.giveP(variance) ? OptionalDouble.of(few.log10P(0)) : OptionalDouble.empty();
  }

  /** Takes a carrier's odds of being a case. Returns false for a dosage, or one too many. */
  public boolean add(double copies, boolean isCase, double ownOdds) {
    int step = (int) copies;
    if (count == MOST_WITH_FEW_CASES || step != copies) {
      return false;
    }
    steps[count] = step;
    odds[count++] = ownOdds;
    double inverse = 1 / (1 + ownOdds);
    double ownWeight = ownOdds * inverse * inverse;
    most += step;
    observed += isCase ? step : 0;
    score += step * (isCase ? 1 : -ownOdds) * inverse;
    chanceOfOutcomes *= (isCase ? ownOdds : 1) * inverse;
    weight += ownWeight;
    squares += ownWeight * step * step;
    return count <= MOST || (weight <= MOST_WEIGHT && chanceOfOutcomes >= LEAST_CHANCE);
  }

  /** Whether a row with this V gets its P here, once all of its carriers have been taken. */
  public boolean giveP(double variance) {
    return count <= MOST || variance >= LEAST_SHARE * squares;
  }

  /** Their Σg(y − μ). */
  public double score() {
    return score;
  }

  /** The chance that it is as far from 0 or further, were it larger by a shift. */
  public double log10P(double shift) {
    double mean = observed - score - shift;
    double distance = Math.abs(score + shift);
    double[] chances = chancesUpTo((int) Math.clamp(Math.ceil(mean + distance), 0, most));
    double p = 0;
    for (int sum = 0; sum < chances.length; sum++) {
      p += Math.abs(sum - mean) >= distance - TIE ? chances[sum] : 0;
    }
    return StrictMath.log10(Math.clamp(p, Double.MIN_NORMAL, 1));
  }

  /** Of each number of copies among the carriers who are cases. The last stands for all beyond. */
  private double[] chancesUpTo(int last) {
    double[] chances = new double[last + 1];
    chances[0] = 1;
    for (int i = 0; i < count; i++) {
      double ofControl = 1 / (1 + odds[i]);
      double ofCase = odds[i] * ofControl;
      for (int sum = last - 1; sum >= 0; sum--) {
        chances[Math.min(last, sum + steps[i])] += chances[sum] * ofCase;
        chances[sum] *= ofControl;
      }
    }
    return chances;
  }
}

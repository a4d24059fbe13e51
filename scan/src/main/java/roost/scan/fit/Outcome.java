package roost.scan.fit;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import roost.scan.stats.Exponential;
import roost.scan.stats.LogSum;
import roost.scan.table.Phenotype;

/** What level 1 predicts of one phenotype, and the loss that it lowers. */
final class Outcome {
  /** Sums of losses. Logarithms are slow, so a disease's are taken of many samples' product. */
  static final class Losses {

    private final double[] sums;
    private final LogSum[] logs;

    Losses(int count) {
      sums = new double[count];
      logs = new LogSum[count];
      Arrays.setAll(logs, _ -> new LogSum());
    }

    double total(int index) {
      return sums[index] + logs[index].value();
    }
  }

  private final boolean linear;

  /** By place, and NaN where there is none. A disease's are 1 and 0. */
  private final double[] values;

  private final double[] offsets;

  Outcome(Cohort cohort, Phenotype phenotype, Runnable progress) {
    linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    values = cohort.values(phenotype);
    offsets = linear ? new double[0] : cohort.logOdds(phenotype, values, progress);
    if (linear) {
      double[] scaled = cohort.scaled(phenotype);
      Arrays.setAll(values, at -> Double.isNaN(values[at]) ? Double.NaN : scaled[at]);
    }
  }

  boolean has(int place) {
    return !Double.isNaN(values[place]);
  }

  double penalty(int columns, int share) {
    return Ridge.penalty(columns, share) * (linear ? 1 : 3 / (Math.PI * Math.PI));
  }

  int samples() {
    return Extent.count(values);
  }

  /**
   * How far an effect of 1 moves the fitted means, if predictions explain all of it in the scaled
   * phenotype. That of a disease moves its target by the spread s, and a unit of log odds then
   * moves the chances by their variance, where the effect itself moves them by s².
   */
  double response(IntToDoubleFunction predicted) {
    if (linear) {
      return 1;
    }
    double with = 0;
    double without = 0;
    for (int place = 0; place < values.length; place++) {
      with += has(place) ? varianceAt(offsets[place] + predicted.applyAsDouble(place)) : 0;
      without += weight(place);
    }
    return without > 0 ? with / Math.sqrt(without * samples()) : 0;
  }

  /** The loss's curvature at a prediction of 0. */
  double weight(int place) {
    if (!has(place) || linear) {
      return has(place) ? 1 : 0;
    }
    return varianceAt(offsets[place]);
  }

  private static double varianceAt(double logOdds) {
    double odds = Exponential.of(logOdds);
    return odds / (1 + odds) / (1 + odds);
  }

  /** Adds half the squared error or half the deviance to one of the sums, and returns its slope. */
  double slope(int place, double predicted, Losses losses, int index) {
    if (linear) {
      double error = predicted - values[place];
      losses.sums[index] += error * error / 2;
      return error;
    }
    double sign = 1 - 2 * values[place];
    double oddsOfTheOther = Exponential.of(sign * (offsets[place] + predicted));
    losses.logs[index].addLogOf(1 + oddsOfTheOther);
    return sign * oddsOfTheOther / (1 + oddsOfTheOther);
  }
}

package roost.scan.fit;

import java.util.Arrays;
import roost.scan.stats.Exponential;
import roost.scan.table.Phenotype;

/** What level 1 predicts of one phenotype, and the loss that it lowers. */
final class Outcome {
  /** Sums of losses. Logarithms are slow, so a disease's are taken of many samples' product. */
  static final class Losses {
    private static final double LARGE = 1e200;

    private final double[] sums;
    private final double[] products;

    Losses(int count) {
      sums = new double[count];
      products = new double[count];
      Arrays.fill(products, 1);
    }

    private void addLogOf(int index, double factor) {
      products[index] *= factor;
      if (products[index] > LARGE) {
        sums[index] += StrictMath.log(products[index]);
        products[index] = 1;
      }
    }

    double total(int index) {
      return sums[index] + StrictMath.log(products[index]);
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

  /** The loss's curvature at a prediction of 0. */
  double weight(int place) {
    if (!has(place) || linear) {
      return has(place) ? 1 : 0;
    }
    double odds = Exponential.of(offsets[place]);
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
    losses.addLogOf(index, 1 + oddsOfTheOther);
    return sign * oddsOfTheOther / (1 + oddsOfTheOther);
  }
}

package roost.scan.tails;

import java.util.Arrays;
import java.util.function.DoubleSupplier;
import roost.scan.stats.LinearRow;
import roost.scan.stats.Vectors;

/**
 * The variance of a common genotype's score, from the residuals of those among whom it varies. The
 * genotype's own effect is taken out first.
 */
final class OwnSpread {
  /** Chance explains a variance that is fewer standard errors above the usual one. */
  private static final double CLEAR = 4;

  /** The moments of all of a row's residuals. */
  record Everyone(int samples, double mean, double variance, double fourth) {}

  private final Everyone everyone;
  private final Powers sums;
  private final double meanCopies;

  /** Σg̃², with g less its mean for g̃. */
  final double squares;

  OwnSpread(Everyone everyone, Powers sums) {
    this.everyone = everyone;
    this.sums = sums;
    meanCopies = sums.g / everyone.samples;
    squares = sums.g2 - sums.g * meanCopies;
  }

  /** With g̃ itself. */
  static OwnSpread of(LinearRow.Samples samples) {
    double[] residuals = samples.residuals();
    int count = residuals.length;
    double fourth = Arrays.stream(residuals).map(r -> r * r * r * r).sum() / count;
    Everyone everyone = new Everyone(count, 0, Vectors.dot(residuals, residuals) / count, fourth);
    Powers sums = new Powers();
    for (int i = 0; i < count; i++) {
      sums.add(samples.genotypes()[i], residuals[i]);
    }
    return new OwnSpread(everyone, sums);
  }

  /**
   * The variance.
   *
   * @param times what least squares takes the variance to be
   * @param byChance the most that chance makes of that, as a multiple of the expected one
   */
  record Ratio(double times, double byChance) {
    boolean isClear(DoubleSupplier expected) {
      return times > byChance && times > byChance * expected.getAsDouble();
    }
  }

  Ratio ratio() {
    double mean = meanCopies;
    double slope = (sums.gr - everyone.mean * sums.g) / squares;
    // What the genotype leaves is r + shift - slope g.
    double shift = slope * mean - everyone.mean;
    double all = everyone.samples * everyone.variance - slope * slope * squares;
    double byCopies =
        sums.gr2
            + shift * (2 * sums.gr + shift * sums.g)
            + slope * (slope * sums.g3 - 2 * (sums.g2r + shift * sums.g2));
    double bySquares =
        sums.g2r2
            + shift * (2 * sums.g2r + shift * sums.g2)
            + slope * (slope * sums.g4 - 2 * (sums.g3r + shift * sums.g3));
    double weighted = bySquares - mean * (2 * byCopies - mean * all);
    double weights = sums.g4 - mean * (4 * sums.g3 - mean * (6 * sums.g2 - 3 * mean * sums.g));
    double ratio = weighted / squares / (all / everyone.samples);
    double noise = everyone.fourth / (everyone.variance * everyone.variance) - 1;
    return new Ratio(ratio, 1 + CLEAR * Math.sqrt(noise * Math.max(0, weights)) / squares);
  }
}

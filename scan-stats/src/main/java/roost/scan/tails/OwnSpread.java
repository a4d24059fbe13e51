package roost.scan.tails;

import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.function.IntToDoubleFunction;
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
  private final double meanCopies;

  /** Σg̃², with g less its mean for g̃. */
  final double squares;

  private final double slope;
  private final int listed;
  private final IntToDoubleFunction copies;
  private final IntToDoubleFunction residuals;

  /** Takes so many samples' genotypes and residuals. The others have no copy. */
  OwnSpread(
      Everyone everyone, int listed, IntToDoubleFunction copies, IntToDoubleFunction residuals) {
    this.everyone = everyone;
    this.listed = listed;
    this.copies = copies;
    this.residuals = residuals;
    double sum = 0;
    double second = 0;
    double score = 0;
    for (int i = 0; i < listed; i++) {
      double g = copies.applyAsDouble(i);
      sum += g;
      second += g * g;
      score += g * (residuals.applyAsDouble(i) - everyone.mean);
    }
    meanCopies = sum / everyone.samples;
    squares = second - sum * meanCopies;
    slope = score / squares;
  }

  /** With g̃ itself. */
  static OwnSpread of(LinearRow.Samples samples) {
    double[] residuals = samples.residuals();
    int count = residuals.length;
    double fourth = Arrays.stream(residuals).map(r -> r * r * r * r).sum() / count;
    Everyone everyone = new Everyone(count, 0, Vectors.dot(residuals, residuals) / count, fourth);
    return new OwnSpread(everyone, count, i -> samples.genotypes()[i], i -> residuals[i]);
  }

  /**
   * As a multiple of what least squares takes it to be, or 1 unless it clearly passes an expected
   * multiple.
   */
  double ratio(DoubleSupplier expected) {
    double weighted = 0;
    double own = 0;
    double weights = 0;
    for (int i = 0; i < listed; i++) {
      double g = copies.applyAsDouble(i) - meanCopies;
      double left = residuals.applyAsDouble(i) - everyone.mean - slope * g;
      weighted += g * g * left * left;
      own += left * left;
      weights += g * g * g * g;
    }
    double all = everyone.samples * everyone.variance - slope * slope * squares;
    double ofOthers = meanCopies * meanCopies;
    weighted += ofOthers * Math.max(0, all - own);
    weights += ofOthers * ofOthers * (everyone.samples - listed);
    double ratio = weighted / squares / (all / everyone.samples);
    double noise = everyone.fourth / (everyone.variance * everyone.variance) - 1;
    double clear = 1 + CLEAR * Math.sqrt(noise * weights) / squares;
    return ratio > clear && ratio > clear * expected.getAsDouble() ? ratio : 1;
  }
}

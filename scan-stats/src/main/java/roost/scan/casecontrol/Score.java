package roost.scan.casecontrol;

import org.jspecify.annotations.Nullable;

/** A row's score test as the first tier finds it. It is reused. */
final class Score {
  /** U and V, and their error figures. */
  double score;

  double variance;
  double scoreError;
  double varianceError;

  /** The model's columns without the genotype. */
  int rank;

  /** Σw, Σwg and Σwg². The tails take differences of them, so all are over the same samples. */
  double weight;

  double weightedCopies;
  double weightedSquares;

  /** The row's null fit is the disease's log odds and about x·shift. */
  final double[] shift;

  /** What that does to each carrier, if it has the {@link SecondStep} too, and may be long. */
  float @Nullable [] carrierMoves;

  /** g̃ is about g − x·regression. */
  final double[] regression;

  /** Bounds the length of what that lacks of the true regression. */
  double regressionError;

  /** V at the disease's own weights, with that regression. */
  double firstVariance;

  Score(Samples samples) {
    shift = samples.newVector();
    regression = samples.newVector();
  }

  boolean fits() {
    return excess(score, variance, scoreError, varianceError) <= 1;
  }

  /** The larger of the error figures of Z and SE, over its tolerance. NaN fits nothing. */
  static double excess(double score, double variance, double scoreError, double varianceError) {
    return excess(score, variance, scoreError, varianceError, 0);
  }

  /** The same where so much of what the two errors could do to Z is known to cancel. */
  static double excess(
      double score, double variance, double scoreError, double varianceError, double cancelled) {
    double share = varianceError / variance;
    double widening = share < 0.5 ? 1 / Math.sqrt(1 - share) : 1 + share;
    double z = Math.abs(score) / Math.sqrt(variance);
    double error = z * (widening - 1) + widening * scoreError / Math.sqrt(variance) - cancelled;
    return Math.max(1.01 * error / (0.02 + 0.01 * z), (widening - 1) / 0.05);
  }
}

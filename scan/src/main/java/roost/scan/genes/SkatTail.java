package roost.scan.genes;

import java.util.List;
import java.util.function.DoubleUnaryOperator;
import roost.scan.genes.Splitting.Point;

/** SKAT's P where residuals are not normal: the chance of so large a Q if they are drawn anew. */
final class SkatTail {
  /** Above it, the P of normal scores stands. */
  static final double LOG10_FROM = StrictMath.log10(0.05);

  /** It also does while the drawn one is at most 1.4 times it, and a share of its logarithm. */
  private static final double KEPT = 0.15;

  private static final double KEPT_SHARE = 0.01;

  /** The tail starts at this share of Q's excess, so that a lump at Q itself counts. */
  private static final double HEAD_START = 0.98;

  private final double statistic;
  private final double mean;
  private final double squares;
  private final DoubleUnaryOperator normal;

  /**
   * @param lower the weighted scores' covariance, as {@link Skat} takes it
   * @param normal log₁₀ P of any Q for normal scores
   */
  SkatTail(double statistic, double[] lower, int size, DoubleUnaryOperator normal) {
    this.statistic = statistic;
    this.normal = normal;
    double trace = 0;
    double sum = 0;
    for (int j = 0, at = 0; j < size; j++, at++) {
      for (int k = 0; k < j; k++, at++) {
        sum += 2 * lower[at] * lower[at];
      }
      trace += lower[at];
      sum += lower[at] * lower[at];
    }
    mean = trace;
    squares = sum;
  }

  /** Takes the P of normal scores. */
  double log10P(double ofNormal, DrawnScores drawn, long seed, Runnable progress) {
    // The draws may lack some of the columns' correlation, and so of Q's spread.
    double share = HEAD_START * Math.sqrt(Math.min(1, drawn.covarianceSquares() / squares));
    double edge = mean + (statistic - mean) * share;
    List<Point> points = new Splitting(drawn, mean, seed, progress).climbTo(edge);
    double found =
        points.getLast().sum() >= edge
            ? points.getLast().log10P()
            : extended(points.get(points.size() / 2), points.getLast(), share, ofNormal);
    return found - ofNormal > KEPT - KEPT_SHARE * ofNormal ? found : ofNormal;
  }

  /**
   * Beyond the last round, log P goes on as the power of that of normal scores which it has been.
   */
  private double extended(Point middle, Point last, double share, double ofNormal) {
    double atMiddle = normal.applyAsDouble(mean + (middle.sum() - mean) / share);
    double atLast = normal.applyAsDouble(mean + (last.sum() - mean) / share);
    if (!(atLast < atMiddle && atMiddle < 0)) {
      return last.log10P(); // The draws have reached the largest Q that there is.
    }
    double power =
        StrictMath.log(last.log10P() / middle.log10P()) / StrictMath.log(atLast / atMiddle);
    return last.log10P() * StrictMath.pow(ofNormal / atLast, Math.min(power, 1));
  }
}

package roost.scan.fit;

import java.util.Arrays;

/**
 * Judges a covariate of a model without {@link Witnesses}, which knows only that its mean was 0 and
 * its mean square 1. The table may have lost any samples, so a change is what no loss explains.
 */
final class CovariateMoments {
  private static final double SHIFT_OF_LEVELS = 0.1;
  private static final double MOST_VARIANCE_RATIO = 2;

  /** How many times the others' variance the lost samples may have had. */
  private static final double SPREAD_OF_LOST = 100;

  private final boolean isLevel;
  private final double kept;
  private final double mean;
  private final double square;

  /** Takes {@link CovariateCheck#values}. */
  CovariateMoments(double[] values, boolean isLevel) {
    double[] left = Arrays.stream(values).filter(value -> !Double.isNaN(value)).toArray();
    this.isLevel = isLevel;
    kept = (double) left.length / values.length;
    mean = Arrays.stream(left).average().orElse(0);
    square = Arrays.stream(left).map(value -> value * value).average().orElse(0);
  }

  boolean showAChange() {
    return hasGrownOrMoved() || hasShrunk();
  }

  private boolean hasGrownOrMoved() {
    double shift = Math.abs(mean) - (isLevel ? SHIFT_OF_LEVELS : CovariateCheck.MOST_SHIFT);
    return kept * square + (shift > 0 ? squaresToBalance(shift) : 0) > MOST_VARIANCE_RATIO;
  }

  /** A minority may be as narrow as it likes, and a withdrawn site leaves its column constant. */
  private boolean hasShrunk() {
    double variance = square - mean * mean;
    double balance = squaresToBalance(mean);
    double ofLost =
        (1 - kept) * SPREAD_OF_LOST * variance + (balance < MOST_VARIANCE_RATIO ? balance : 0);
    return !isLevel
        && kept > 0.5
        && variance > 1e-12 * square
        && kept * square + ofLost < 1 / MOST_VARIANCE_RATIO;
  }

  /** The least that the lost samples gave to the mean square, if the others have this mean. */
  private double squaresToBalance(double shift) {
    return kept * shift * kept * shift / (1 - kept);
  }
}

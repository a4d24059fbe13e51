package roost.scan.genes;

import java.util.Arrays;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;

/**
 * Regresses a variant on the covariates among the called samples of one group. Immutable.
 *
 * <p>The design is orthogonal over the whole group, so the normal equations are diagonal but for
 * the gaps' rows. Conjugate gradients then pass only over those, and mostly once.
 *
 * <p>A slight ridge settles what the calls leave open. It must stay far below the calls, since what
 * it takes from an ancestry's mean stays in the score.
 */
final class GroupRegression {
  /** The equations are solved when this share of their squared length is left. */
  private static final double LEFT = 1e-4;

  private static final int MOST_STEPS = 20;

  private static final int CALLS_PER_SLOPE = 5;
  private static final int CALLS_PER_LEVEL = 2;

  /** In samples. */
  private static final double RIDGE_OF_LEVELS = 0.05;

  private final Design design;
  private final int slopes;

  /** By term: its squares over the group. */
  private final double[] squares;

  /** Takes a design that a basis of the group's samples has made. */
  GroupRegression(Design design) {
    this.design = design;
    slopes = design.layout().slopes();
    squares = new double[slopes + design.layout().levels()];
    Arrays.fill(squares, 0, slopes, design.slots());
    for (int sample = 0; sample < design.slots(); sample++) {
      squares[slopes + design.level(sample)]++;
    }
  }

  /**
   * Not if most calls are lacking, and few are left for each term. That fit would mostly repeat who
   * the carriers are, and leave no test its power.
   */
  boolean isWorthFitting(int called) {
    int needed = CALLS_PER_SLOPE * slopes + CALLS_PER_LEVEL * design.layout().levels();
    return terms() > 1 && called >= Math.min(design.slots() - called, needed);
  }

  private int terms() {
    return squares.length;
  }

  /**
   * The copies for each gap, which may be below 0.
   *
   * @param mean that of the calls
   */
  double[] predict(int[] gaps, int[] carriers, double[] copies, double mean) {
    // Σ(g − mean)x over the calls. Over the whole group, only the levels' sums are not 0.
    double[] left = new double[terms()];
    Arrays.setAll(left, term -> term < slopes ? 0 : -mean * squares[term]);
    // For the slopes it is a sample each, if all calls are lacking.
    double ridge = (double) slopes * gaps.length / design.slots();
    double[] whole = new double[terms()];
    Arrays.setAll(whole, term -> squares[term] + (term < slopes ? ridge : RIDGE_OF_LEVELS));
    double[] diagonal = whole.clone();
    for (int gap : gaps) {
      design.addRow(gap, mean, left);
      diagonal[slopes + design.level(gap)]--;
    }
    for (int i = 0; i < carriers.length; i++) {
      design.addRow(carriers[i], copies[i], left);
    }

    double[] predicted = new double[gaps.length];
    Arrays.fill(predicted, mean);
    double[] moves = new double[gaps.length];
    double[] direction = divided(left, diagonal);
    double size = Vectors.dot(left, direction);
    double enough = LEFT * Math.max(size, LEFT * mean * mean);
    for (int steps = 0; steps < MOST_STEPS && size > enough; steps++) {
      double[] product = times(direction, whole, gaps, moves);
      double length = size / Vectors.dot(direction, product);
      Vectors.addScaled(predicted, length, moves);
      Vectors.addScaled(left, -length, product);
      double[] next = divided(left, diagonal);
      double before = size;
      size = Vectors.dot(left, next);
      Vectors.addScaled(next, size / before, direction);
      direction = next;
    }
    return predicted;
  }

  /**
   * The equations' matrix times some coefficients. It also notes what they predict at the gaps.
   *
   * @param whole that matrix's diagonal if nobody lacked a call
   */
  private double[] times(double[] coefficients, double[] whole, int[] gaps, double[] predicted) {
    double[] product = new double[terms()];
    Arrays.setAll(product, term -> whole[term] * coefficients[term]);
    for (int i = 0; i < gaps.length; i++) {
      predicted[i] = design.predict(gaps[i], coefficients);
      design.addRow(gaps[i], -predicted[i], product);
    }
    return product;
  }

  private static double[] divided(double[] values, double[] by) {
    double[] quotients = new double[values.length];
    Arrays.setAll(quotients, i -> values[i] / by[i]);
    return quotients;
  }
}

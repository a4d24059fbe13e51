package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;
import static roost.scan.stats.Vectors.dot;

import java.util.BitSet;
import roost.scan.stats.Vectors;

/**
 * Mends a {@link FirstStep} that was too long, as it is where many batches lack a rare variant. A
 * small draw gives what the step left of the gradient, and a second step with the same matrix takes
 * that away. U and V are then sums over the carriers. See journal/first-step.md. It is reused.
 */
final class SecondStep {
  /** How much longer than the second step the way left may be, beside what the uncalled do. */
  private static final double STEPS_LEFT = 1.5;

  /** A draw's sum of squares stands for at most so many times its size. */
  private static final double SQUARES_MARGIN = 2;

  /** Guesses the members that a row needs, for each unit of its step and of its need. */
  private static final double LIKELY_MEMBERS = 50;

  private static final int MOST_MEMBERS = 4096;

  private final Samples samples;
  private final RowSums sums;
  private final Score score;
  private final NullShift shift;
  private final DrawnRemainders remainders;
  private final MovedCarriers carriers;
  private final double[] start;
  private final double[] step;
  private final double[] gradient;

  SecondStep(Samples samples, RowSums sums, CallBits bits, Score score, NullShift shift) {
    this.samples = samples;
    this.sums = sums;
    this.score = score;
    this.shift = shift;
    remainders = new DrawnRemainders(samples, bits);
    carriers = new MovedCarriers(samples);
    start = samples.newVector();
    step = samples.newVector();
    gradient = samples.newVector();
  }

  /**
   * Follows a first step that was taken, and returns whether the score now fits the accuracy.
   *
   * @param leverage bounds the carriers' Σwg²xᵀH⁻¹x
   * @param regressed the length of the score's regression, along which the draw's error is known
   */
  boolean test(Row row, double leverage, double regressed) {
    if (row.genotype().common || row.genotype().carriers > samples.usualList) {
      return false;
    }
    BitSet sound = row.model().soundDraws();
    for (int draw = sound.nextSetBit(Draws.having(likelyMembers()));
        draw >= 0 && Draws.SMALLEST << draw <= MOST_MEMBERS;
        draw = sound.nextSetBit(draw + 1)) {
      if (test(row, draw, leverage, regressed)) {
        return true;
      }
    }
    return false;
  }

  private boolean test(Row row, int draw, double leverage, double regressed) {
    double left = STEPS_LEFT * takeSteps(row, draw) / (1 - shift.lost);
    carriers.sum(row, score.shift);
    double move = Math.max(remainders.move, carriers.move);
    if (!(move <= DrawnRemainders.LONGEST_MOVE)) {
      return false;
    }
    double along =
        (remainders.doubt.figure() + left * Math.sqrt(SQUARES_MARGIN * remainders.weightErrors))
            / regressed;
    double distance = Math.max(left, along);
    double explained = shift.solver.squaredLength(carriers.products);
    double exposed = shift.solver.squaredLength(carriers.exposure);
    double growth = Math.max(1, carriers.squares / score.weightedSquares);
    double curved = distance * distance * growth * leverage;
    // The matrix of the regression still has the uncalled, and the disease's weights.
    double ofRegression = explained * (shift.lost / (1 - shift.lost) + move / 2);
    score.score = carriers.score;
    score.variance = carriers.squares - explained;
    score.scoreError =
        errorOf(carriers.products, explained, regressed, along, distance)
            + (row.genotype().isWhole() ? curved : distance * Math.sqrt(curved * score.rank))
            + sums.scoreRounding
            + sums.gradientRounding(score.regression)
            + SlotSums.ROUNDING * move * growth * score.weightedCopies;
    score.varianceError =
        errorOf(carriers.exposure, exposed, regressed, along, distance)
            + curved
            + ofRegression
            + SlotSums.ROUNDING * carriers.squares;
    score.regressionError = Math.sqrt(ofRegression) + Math.sqrt(explained);
    score.carrierMoves = carriers.moves;
    shift.mend(requireNonNull(row.model().leverages()), left, distance);
    return score.fits();
  }

  /**
   * The error figure of the fit's product with a sum of covariates, which mostly lies along the
   * score's regression.
   *
   * @param along the figure of the fit in that direction
   * @param distance the same in any other
   */
  private double errorOf(
      double[] sum, double squaredLength, double regressed, double along, double distance) {
    double part = dot(sum, score.regression) / regressed;
    return Math.abs(part) * along + Math.sqrt(Math.abs(squaredLength - part * part)) * distance;
  }

  private double likelyMembers() {
    double variance = score.firstVariance;
    double explained = Math.sqrt(Math.max(0, score.weightedSquares - variance));
    double need = explained * Math.max(1 / Math.sqrt(variance) / 0.015, 1 / variance / 0.03);
    double members = LIKELY_MEMBERS * shift.stepLength * need * shift.inflation;
    return members <= MOST_MEMBERS ? members : 2 * MOST_MEMBERS;
  }

  /** Sets the score's shift to both steps, and returns the length of the second. */
  private double takeSteps(Row row, int draw) {
    // Moves to either side raise a rare outcome's mean chance, and the intercepts undo that.
    double sign = 1 - 2 * row.model().overall().typicalChance;
    double fall = sign * shift.stepLength * shift.stepLength / shift.weight / 2;
    for (int i = 0; i < step.length; i++) {
      start[i] = shift.step[i] - (i > samples.slopes ? fall : 0);
    }
    remainders.sum(row, draw, start, score.regression, sums.hasGaps);
    sums.present.multiplyLevels(fall, gradient);
    Vectors.addScaled(gradient, -1, remainders.products);
    shift.solver.solve(gradient, false, step);
    System.arraycopy(start, 0, score.shift, 0, start.length);
    Vectors.addScaled(score.shift, 1, step);
    return Math.sqrt(Math.abs(dot(step, gradient)));
  }
}

package roost.scan.casecontrol;

import static java.util.Objects.requireNonNull;
import static roost.scan.casecontrol.Floats.STRIP;

import roost.scan.stats.Exponential;
import roost.scan.stats.Reporting;

/**
 * Mends a {@link FirstStep} that was too long, as it is where many batches lack a rare variant. A
 * small draw gives what the step left of the gradient, and a second step with the same matrix takes
 * that away. U and V are then sums over the carriers. If they don't fit, a larger draw starts where
 * that step ended. See journal/first-step.md. It is reused.
 */
final class SecondStep {
  /** What a row waits for, or how it has ended. */
  enum State {
    DRAW,
    STEP,
    CARRIERS,
    FITS,
    DOUBTED
  }

  /** How much longer than the last step the way left may be, beside what the uncalled do. */
  private static final double STEPS_LEFT = 1.5;

  /** A draw's sum of squares stands for at most so many times its size. */
  private static final double SQUARES_MARGIN = 2;

  /** Guesses the members that a row needs, for each unit of its step and of its need. */
  private static final double LIKELY_MEMBERS = 65;

  private static final int MOST_MEMBERS = 16384;

  /** No first try has more, since the next starts nearer the end. */
  private static final int MOST_AT_FIRST = 2048;

  /** Tails need more than Z does, so a larger draw is taken beyond this share of the accuracy. */
  private static final double SHARE_FOR_TAILS = 0.5;

  /** What {@link Floats#setGains} may do to the odds, as a share for each unit of their move. */
  private static final double SERIES_ERROR = 5e-5;

  /**
   * From so many members on, such a λ, or such a share of V, {@link NullShift#tighten} is worth its
   * pass.
   */
  private static final int TIGHTENING_MEMBERS = 4096;

  private static final double MUCH_LOST = 0.6;
  private static final double MUCH_REGRESSED = 0.005;

  State state = State.DOUBTED;

  private final int firstLevel;
  private final FirstStep first;
  private final Score score;
  private final NullShift shift;
  private final int lane;

  /** The last draw's products, or what stands in for them, and how far they fell with it. */
  private final double[] products;

  private final double[] change;

  /** The next draw, and then the one that was taken. */
  private int draw;

  /** What it gave. */
  private double drawnMove;

  private double drawnFigure;
  private double weightErrors;
  private double stepLength;

  /** The way left, the figure of the fit along the score's regression, and in any direction. */
  private double left;

  private double along;
  private double distance;

  /** For the disease in one lane of a strip. */
  SecondStep(Samples samples, FirstStep first, int lane) {
    this.first = first;
    this.lane = lane;
    firstLevel = samples.slopes + 1;
    score = first.score;
    shift = first.shift;
    products = samples.newVector();
    change = samples.newVector();
  }

  /** Follows a first step that was taken and doubted. */
  void start(RowSource source) {
    // Moves to either side raise a rare outcome's mean chance, and the intercepts undo that.
    double sign = 1 - 2 * source.row().model().overall().typicalChance;
    double fall = sign * shift.stepLength * shift.stepLength / shift.weight / 2;
    for (int i = 0; i < products.length; i++) {
      score.shift[i] = shift.step[i] - (i >= firstLevel ? fall : 0);
    }
    source.totals().multiplyLevels(fall, products);
    double members = LIKELY_MEMBERS * shift.stepLength * shift.inflation * need(source.row());
    int least = drawFrom(source.row(), Draws.having(Math.min(members, MOST_AT_FIRST)));
    // With hundreds of levels no small draw is sound, and the large ones seldom settle a row.
    if (members <= MOST_MEMBERS && least <= Draws.having(2 * MOST_AT_FIRST)) {
      askFor(least);
    }
  }

  /** The excess that each unit of the fit's error would make. */
  private double need(Row row) {
    double little = 1e-3;
    return guessExcess(row, little, 0, 0) / little;
  }

  /** The first sound draw from one on, or −1. */
  private static int drawFrom(Row row, int least) {
    int next = row.model().soundDraws().nextSetBit(least);
    return next >= 0 && Draws.SMALLEST << next <= MOST_MEMBERS ? next : -1;
  }

  private void askFor(int next) {
    draw = next;
    state = next < 0 ? State.DOUBTED : State.DRAW;
  }

  /** Sums over its draw, where the last step ended, and puts the products in its lane. */
  void takeDraw(Row row, DrawnRemainders remainders, double[] into) {
    remainders.sum(row, draw, score.shift, score.regression, first.sums.hasGaps);
    StripSolver.put(remainders.products, lane, into);
    for (int i = 0; i < products.length; i++) {
      change[i] = products[i] - remainders.products[i];
      products[i] = remainders.products[i];
    }
    drawnMove = remainders.move;
    drawnFigure = remainders.doubt.figure();
    weightErrors = remainders.weightErrors;
    state = drawnMove <= DrawnRemainders.LONGEST_MOVE ? State.STEP : State.DOUBTED;
  }

  /** Takes H⁻¹ times the products. The score's shift is the first step less that. */
  void takeStep(Row row, double[] solved) {
    double squared = 0;
    for (int i = 0; i < score.shift.length; i++) {
      double next = shift.step[i] - solved[i * STRIP + lane];
      squared += (next - score.shift[i]) * change[i];
      score.shift[i] = next;
    }
    stepLength = Math.sqrt(Math.abs(squared));
    state = State.CARRIERS;
    int larger = drawFrom(row, draw + 1);
    if (larger >= 0 && !mayFit(row) && !(tightens(row) && mayFit(row))) {
      askFor(larger);
    }
  }

  /** A larger draw costs less at first, but does nothing for the error of the regression. */
  private boolean tightens(Row row) {
    boolean isRegressed =
        first.explained * first.explained * shift.lost > MUCH_REGRESSED * score.variance;
    return (isRegressed || shift.lost > MUCH_LOST || Draws.SMALLEST << draw >= TIGHTENING_MEMBERS)
        && shift.tighten(row);
  }

  /** Guesses it from the latest U and V, which saves moving the carriers in vain. */
  private boolean mayFit(Row row) {
    setDistances();
    double curved = distance * distance * first.carriersLeverage();
    double ofRegression = errorOfRegression(first.explained * first.explained, drawnMove);
    return guessExcess(row, along, curved, ofRegression) <= 1;
  }

  /**
   * The matrix of the regression still has the uncalled, and the disease's weights. No weight
   * changes by more than the factor eᵈ, and a whole ancestry's may do so together.
   */
  private double errorOfRegression(double explained, double move) {
    return explained * (Exponential.of(move) / (1 - shift.lost) - 1);
  }

  /** It takes Σwg² to change along the regression alone, and as it would at the typical chance. */
  private double guessExcess(Row row, double error, double curved, double ofRegression) {
    double ofScore = first.explained * error;
    double ofVariance =
        (1 - 2 * row.model().overall().typicalChance)
            * ofScore
            * score.weightedSquares
            / score.weightedCopies;
    double cancelled =
        cancelled(ofScore, Math.abs(ofVariance), Math.abs(ofScore + pull() * ofVariance));
    return Score.excess(
            score.score,
            score.variance,
            ofScore + curved,
            Math.abs(ofVariance) + curved + ofRegression,
            cancelled)
        / shareAllowed();
  }

  /** A rise of V by 1 does to Z what a fall of U by this does. */
  private double pull() {
    return score.score / score.variance / 2;
  }

  /**
   * Higher odds lower U and raise V, so where U is negative their errors work against each other in
   * Z. Tails need U and V themselves.
   *
   * @param ofBoth the figure of U's error plus the {@link #pull} times V's
   */
  private double cancelled(double ofScore, double ofVariance, double ofBoth) {
    double apart = ofScore + Math.abs(pull()) * ofVariance;
    return isNormal() ? Math.max(0, apart - ofBoth) / Math.sqrt(score.variance) : 0;
  }

  private double shareAllowed() {
    return isNormal() ? 1 : SHARE_FOR_TAILS;
  }

  private boolean isNormal() {
    return Reporting.isNormal(score.score / Math.sqrt(score.variance));
  }

  private void setDistances() {
    left = STEPS_LEFT * stepLength / (1 - shift.lost);
    along = (drawnFigure + left * Math.sqrt(SQUARES_MARGIN * weightErrors)) / first.explained;
    distance = Math.max(left, along);
  }

  /** Takes the sums over the carriers at the score's shift. */
  void judge(Row row, MovedCarriers carriers) {
    int larger = drawFrom(row, draw + 1);
    if (!(carriers.move(lane) <= DrawnRemainders.LONGEST_MOVE)) {
      askFor(larger);
      return;
    }
    double excess = setScore(row, carriers);
    double allowed = larger < 0 ? 1 : shareAllowed();
    if (!(excess <= allowed) && (larger < 0 ? shift.tighten(row) : tightens(row))) {
      excess = setScore(row, carriers);
    }
    if (excess <= allowed) {
      state = State.FITS;
      score.carrierMoves = isNormal() ? null : carriers.movesOf(lane);
    } else {
      askFor(larger);
    }
  }

  /** Returns its {@link Score#excess}. */
  private double setScore(Row row, MovedCarriers carriers) {
    setDistances();
    double move = Math.max(drawnMove, carriers.move(lane));
    double squares = carriers.squares[lane];
    double explained = carriers.explained[lane];
    double growth = Math.max(1, squares / score.weightedSquares);
    double curved = distance * distance * growth * first.carriersLeverage();
    double ofRegression = errorOfRegression(explained, move);
    score.score = carriers.scores[lane];
    score.variance = squares - explained;
    double product = partOf(carriers.products);
    double exposure = partOf(carriers.exposures);
    double exposed = carriers.exposed[lane];
    double ofScore = errorOf(product, explained);
    double ofVariance = errorOf(exposure, exposed);
    score.scoreError =
        ofScore
            + (row.genotype().isWhole() ? curved : distance * Math.sqrt(curved * score.rank))
            + first.sums.scoreRounding
            + first.sums.gradientRounding(score.regression)
            + (SlotSums.ROUNDING + SERIES_ERROR) * move * growth * score.weightedCopies;
    score.varianceError =
        ofVariance + curved + ofRegression + (SlotSums.ROUNDING + SERIES_ERROR * move) * squares;
    score.regressionError = Math.sqrt(ofRegression) + Math.sqrt(explained);
    shift.mend(requireNonNull(row.model().leverages()), left, distance);
    double pull = pull();
    double mixed = carriers.together[lane] - explained - exposed;
    double ofBoth = errorOf(product + pull * exposure, explained + pull * (mixed + pull * exposed));
    return Score.excess(
        score.score,
        score.variance,
        score.scoreError,
        score.varianceError,
        cancelled(ofScore, ofVariance, ofBoth));
  }

  /** How far a sum of covariates goes along the score's regression. */
  private double partOf(double[] sums) {
    double product = 0;
    for (int i = 0; i < score.regression.length; i++) {
      product += sums[i * STRIP + lane] * score.regression[i];
    }
    return product / first.explained;
  }

  /** The error figure of the fit's product with such a sum, which mostly lies that way. */
  private double errorOf(double part, double squaredLength) {
    return Math.abs(part) * along + Math.sqrt(Math.abs(squaredLength - part * part)) * distance;
  }
}

package roost.scan.exact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.scan.exact.Pass.Largest;
import roost.scan.exact.Pass.Product;
import roost.scan.exact.Pass.Sum;
import roost.scan.stats.Equations;
import roost.scan.stats.Vectors;

/**
 * Newton's method, a pass at a time. The gradient is always exact, so the peak is. The matrix only
 * steers, and is summed again once the log odds have moved. The last step is not taken on the
 * samples: the results allow for it to the first order, and the error figure for the rest.
 */
abstract sealed class Climb permits DiseaseClimb, NullClimb, PenalisedClimb {
  /**
   * The next step.
   *
   * @param move the most that it moves any log odds
   * @param slopesMove the same without the effect
   * @param explained how much of Σwa² the covariates still explain
   * @param staleSpreads how far the log odds have moved since the matrix of the pass's spreads
   * @param shrinking its length over that of the step before
   * @param curvatureMet that along the step before, as a share of what had steered it, or NaN
   */
  record Step(
      double move,
      double slopesMove,
      double explained,
      double staleSpreads,
      double shrinking,
      double curvatureMet) {}

  private enum State {
    GOING,
    ARRIVED,
    LOST
  }

  static final int MOST_PASSES = 60;

  /** No step moves any log odds further. */
  private static final double MOST_MOVE = 4;

  /** The matrix is summed again if any log odds may have moved further since. */
  static final double STALE = 0.1;

  /** The same where it gives no leverages. */
  static final double DRIFTED = 0.4;

  /** The most that floats do to the matrix, as a share of its largest entry. */
  private static final double ROUNDING = 2e-6;

  /** The most that this may do to it in any direction, as a share. */
  private static final double SOUND = 0.05;

  final Pass pass;

  /** The last matrix, and its factors. */
  final double[] matrix;

  final Equations equations;

  /** All steps together, without the genotype's part. */
  final double[] coefficients;

  double effect;

  /** U and V, at the peak. */
  double score;

  double variance;

  /** Σwa² before the first regression. */
  double firstSquares;

  /** Σw, at the last matrix. */
  double weight;

  /** No log odds have moved further since then. */
  double staleness;

  /** The slope along the next step, which is its squared length in standard errors. */
  double rise;

  double leastPivot;

  final Tiles tiles;
  int passes;
  private State state = State.GOING;
  private Whitener whitener;

  /** The last step that moved any log odds, and the slope along it before it was taken. */
  private double[] lastStep;

  private double lastEffectStep;
  private double lastMove;

  /** What the step that the matrix chose has been multiplied by. */
  private double stepScale;

  /** Its first step may be set in the pass. */
  Climb(FitSamples samples) {
    tiles = samples.tiles;
    pass = new Pass(samples);
    pass.sumsMatrix = true;
    equations = new Equations(tiles.design);
    whitener = new Whitener(tiles, equations);
    coefficients = tiles.newVector();
    lastStep = tiles.newVector();
    matrix = new double[pass.matrix.length];
  }

  /** No result depends on which of them run together. */
  static void runTogether(List<Climb> climbs, Sweeper sweeper) {
    List<Climb> going = new ArrayList<>(climbs);
    going.removeIf(climb -> climb.state != State.GOING);
    while (!going.isEmpty()) {
      sweeper.run(going.stream().map(climb -> climb.pass).toList());
      going.forEach(Climb::advance);
      going.removeIf(climb -> climb.state != State.GOING);
    }
  }

  /** Whether to end with the next step. */
  abstract boolean isNear(Step step);

  /** May change a step that is not the last. Returns the most that it then moves any log odds. */
  double revise(Step step) {
    return step.move();
  }

  int mostPasses() {
    return MOST_PASSES;
  }

  /** Chooses the sums of the next pass, from the most that its step moves. */
  abstract void plan(double move);

  /** Starts by giving all samples their share of cases, beside their offsets. */
  void startLevel() {
    Arrays.fill(pass.step, tiles.slopes, pass.step.length, pass.samples.level());
  }

  /** Gives the next pass leverages from the present matrix. */
  void useLeverages() {
    pass.whitener = whitener;
  }

  boolean isLost() {
    return state == State.LOST;
  }

  boolean hasArrived() {
    return state == State.ARRIVED;
  }

  /** Spares the first pass its matrix. This one was summed where no log odds were further away. */
  void startWith(double[] known, double noise, double distance) {
    pass.sumsMatrix = false;
    state = factor(known, noise) ? state : State.LOST;
    staleness = distance;
  }

  void advance() {
    double moved = pass.get(Largest.MOVE);
    if (++passes > mostPasses() || Double.isNaN(moved)) {
      state = State.LOST;
    } else if (pass.isTrial) {
      pass.isTrial = false;
      scaleStep(Math.min(1, MOST_MOVE / moved));
    } else {
      noteStep(moved);
      double staleSpreads = staleness;
      if (pass.sumsMatrix && !factor(pass.matrix, noiseOf(pass.matrix))) {
        state = State.LOST;
      } else if (!hasGradient()) {
        regress();
        plan(0);
      } else if (lastMove > STALE && rise > 0 && slopeAlongLastStep() < -rise / 2) {
        stepBack();
      } else {
        stepOn(staleSpreads);
      }
    }
  }

  /** Whether the last pass has summed all that the gradient needs. */
  boolean hasGradient() {
    return true;
  }

  void noteStep(double moved) {
    Vectors.addScaled(coefficients, 1, pass.step);
    effect += pass.effectStep;
    staleness += moved;
    pass.evenSpread = passes == 1 ? pass.evenSpread : 0;
    pass.roughSpreads = null;
    if (moved > 0) {
      lastStep = pass.step.clone();
      lastEffectStep = pass.effectStep;
      lastMove = moved;
    } else {
      // The same move, along the genotype as it is now adjusted.
      Vectors.addScaled(lastStep, lastEffectStep, pass.regression);
    }
    Arrays.fill(pass.step, 0);
    Arrays.fill(pass.regression, 0);
    pass.effectStep = 0;
  }

  void scaleStep(double share) {
    stepScale *= share;
    Arrays.setAll(pass.step, i -> share * pass.step[i]);
    pass.effectStep *= share;
    rise *= share;
  }

  private double slopeAlongLastStep() {
    double inverse = inverseOf(pass.get(Sum.SQUARES));
    return Vectors.dot(gradient(inverse), lastStep) + lastEffectStep * slopeOfEffect(inverse);
  }

  /** What the genotype's part of the penalty is multiplied by. */
  double inverseOf(double information) {
    return 0;
  }

  private double[] gradient(double inverse) {
    double[] gradient = pass.get(Product.GRADIENT).clone();
    Vectors.addScaled(gradient, inverse, pass.get(Product.SKEW));
    return gradient;
  }

  private double slopeOfEffect(double inverse) {
    return pass.get(Sum.SCORE) + inverse * pass.get(Sum.SKEW);
  }

  /** The step went far past the top. */
  private void stepBack() {
    Vectors.addScaled(pass.step, 1, lastStep);
    pass.effectStep = lastEffectStep;
    scaleStep(-0.5);
    plan(lastMove / 2);
  }

  /** Returns how much of Σwa² the covariates still explain. */
  private double regress() {
    double explained = solve(equations, pass.get(Product.SHARED).clone(), pass.regression);
    variance = pass.get(Sum.SQUARES) - explained;
    firstSquares = passes == 1 ? pass.get(Sum.SQUARES) : firstSquares;
    return explained;
  }

  private void stepOn(double staleSpreads) {
    double explained = regress();
    double inverse = inverseOf(variance);
    double[] gradient = gradient(inverse);
    score = slopeOfEffect(inverse) - Vectors.dot(pass.regression, gradient);
    double riseBefore = rise;
    double met = riseBefore > 0 ? (1 - slopeAlongLastStep() / riseBefore) / stepScale : Double.NaN;
    rise = solve(steering(), gradient, pass.step);
    stepScale = 1;
    double slopesMove = boundOnMove();
    addEffectStep();
    double move = slopesMove + Math.abs(pass.effectStep) * pass.get(Largest.ADJUSTED);
    double shrinking = riseBefore > 0 ? Math.sqrt(rise / riseBefore) : 0;
    Step step = new Step(move, slopesMove, explained, staleSpreads, shrinking, met);
    if (isNear(step)) {
      arrive();
    } else if (Double.isNaN(move) || variance < 0) {
      state = State.LOST;
    } else {
      double revised = revise(step);
      pass.isTrial = revised > MOST_MOVE + DRIFTED;
      plan(revised);
    }
  }

  /** What floats may have done to a matrix that a pass has summed. */
  double noiseOf(double[] sums) {
    return ROUNDING * equations.largestOf(sums);
  }

  boolean factor(double[] sums, double noise) {
    System.arraycopy(sums, 0, matrix, 0, matrix.length);
    leastPivot = noise / SOUND / 2;
    equations.factorAbove(matrix, leastPivot);
    whitener = new Whitener(tiles, equations);
    staleness = 0;
    weight = 0;
    for (int level = 0; level < tiles.levels; level++) {
      weight += matrix[tiles.design.layout().weights(level)];
    }
    return weight > 0 && noise * whitener.trace <= SOUND;
  }

  /** The matrix that chooses the step. */
  Equations steering() {
    return equations;
  }

  /** Unless the effect is held at 0. */
  void addEffectStep() {}

  /** Gives H⁻¹v, and returns vᵀH⁻¹v. It changes v. */
  private static double solve(Equations equations, double[] vector, double[] into) {
    equations.whiten(vector);
    equations.solve(vector, into);
    return Vectors.dot(vector, vector);
  }

  /** By the step of the slopes and levels. */
  private double boundOnMove() {
    double squares = 0;
    for (int j = 0; j < tiles.slopes; j++) {
      squares += pass.step[j] * pass.step[j];
    }
    double ofLevels = 0;
    for (int i = tiles.slopes; i < pass.step.length; i++) {
      ofLevels = Math.max(ofLevels, Math.abs(pass.step[i]));
    }
    double bound = ofLevels + tiles.radius * Math.sqrt(squares);
    return pass.whitener == null || pass.sumsMatrix || staleness > DRIFTED
        ? bound
        : Math.min(bound, Math.sqrt(2 * rise * pass.get(Largest.SPREAD)));
  }

  private void arrive() {
    state = State.ARRIVED;
    Vectors.addScaled(coefficients, 1, pass.step);
    effect += pass.effectStep;
    variance +=
        2 * (Vectors.dot(pass.get(Product.SKEW), pass.step) + pass.effectStep * pass.get(Sum.SKEW));
  }
}

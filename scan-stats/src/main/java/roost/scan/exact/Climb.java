package roost.scan.exact;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.Pass.Largest;
import roost.scan.exact.Pass.Product;
import roost.scan.exact.Pass.Sum;
import roost.scan.stats.Equations;
import roost.scan.stats.Vectors;
import roost.scan.sums.NarrowSums;

/**
 * Newton's method, a pass at a time. The gradient is always exact, so the peak is. The matrix only
 * steers, and is summed again once the log odds have moved. The last step is not taken on the
 * samples: the results allow for it to the first order, and the error figure for the rest.
 */
final class Climb {
  /** What is fitted. */
  enum Goal {
    /** The likelihood, with the genotype's effect held at 0. */
    NULL_FIT,
    /** Firth's likelihood, with the effect. */
    EFFECT,
    /** The same without a genotype, and only roughly. */
    SOFT_FIT,
    /** The likelihood without a genotype. */
    DISEASE;

    boolean hasPenalty() {
      return this == EFFECT || this == SOFT_FIT;
    }
  }

  private enum State {
    GOING,
    ARRIVED,
    LOST
  }

  private static final int MOST_PASSES = 60;

  /** No step moves any log odds further. */
  private static final double MOST_MOVE = 4;

  /** A start is near if its first step moves the log odds by no greater mean square. */
  private static final double NEAR_START = 0.05;

  /** The matrix is summed again if any log odds may have moved further since. */
  private static final double STALE = 0.1;

  /** The same where it gives no leverages. */
  private static final double DRIFTED = 0.4;

  /** About twice the share of the curvature that the penalty may have. */
  private static final double GREAT_SPREAD = 0.2;

  /** The most that floats do to the matrix, as a share of its largest entry. */
  private static final double ROUNDING = 2e-6;

  /** The most that this may do to it in any direction, as a share. */
  private static final double SOUND = 0.05;

  /** A null fit's last step moves no log odds further. */
  private static final double LAST_MOVE = 0.01;

  /** Nor does a stale matrix leave that step further from the true one. */
  private static final double LAST_MISS = 1e-3;

  /** A disease's last step, which is taken, moves none further. Its rows correct what is left. */
  private static final double SETTLED = 0.035;

  /** The share of Σwa² that the covariates may still explain then. */
  private static final double LAST_EXPLAINED = 1e-6;

  /** The largest error figure of the effect, in standard errors. The stated accuracy is 0.25. */
  private static final double EFFECT_ERROR = 0.03;

  /**
   * Steps that shrink slowly have far to go. Those that shrink more slowly than this are rounding.
   */
  private static final double SLOWEST = 0.98;

  /** Where the penalty takes more of the curvature, there may be a ridge in place of a peak. */
  private static final double LEAST_CURVATURE = 0.5;

  /** In standard errors: what samples of great leverage, who may have two peaks, can do. */
  private static final double MOST_LEVERED = 0.1;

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

  private final Tiles tiles;
  private final Goal goal;
  private State state = State.GOING;
  private int passes;
  private Whitener whitener;
  private double leastPivot;
  private double largestSpread;

  /** The last step that moved any log odds, and the slope along it before it was taken. */
  private double[] lastStep;

  private double lastEffectStep;
  private double lastMove;
  private double rise;

  /** Its first step may be set in the pass. */
  Climb(FitSamples samples, Goal goal) {
    this.goal = goal;
    tiles = samples.tiles;
    pass = new Pass(samples);
    pass.sumsMatrix = true;
    equations = new Equations(tiles.design);
    whitener = new Whitener(tiles, equations);
    coefficients = tiles.newVector();
    lastStep = tiles.newVector();
    matrix = new double[pass.matrix.length];
  }

  /** Starts by giving all samples their share of cases, beside their offsets. */
  static Climb fromLevel(FitSamples samples, Goal goal) {
    Climb climb = new Climb(samples, goal);
    Arrays.fill(climb.pass.step, samples.tiles.slopes, climb.pass.step.length, samples.level());
    return climb;
  }

  /**
   * Starts from the difference between the cases' and the controls' covariates, which is the peak
   * itself if those are normal, and takes one pass. Null if that shows the start to be far off.
   */
  static @Nullable Climb fromMeans(FitSamples samples, Sweeper sweeper) {
    Climb climb = new Climb(samples, Goal.DISEASE);
    samples.discriminate(climb.pass.step);
    sweeper.run(List.of(climb.pass));
    climb.advance();
    return climb.state != State.LOST && climb.rise <= NEAR_START * climb.weight ? climb : null;
  }

  /** The covariates that are surely not redundant at the samples' present weights. */
  static int slopesAt(FitSamples samples, Sweeper sweeper) {
    Climb climb = new Climb(samples, Goal.DISEASE);
    sweeper.run(List.of(climb.pass));
    double[] sums = climb.pass.matrix;
    return climb.factor(sums, climb.noiseOf(sums)) ? climb.equations.keptSlopes() : 0;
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

  /** Gives the next pass leverages from the present matrix. */
  void useLeverages() {
    pass.whitener = whitener;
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

  private void advance() {
    double moved = pass.get(Largest.MOVE);
    if (++passes > MOST_PASSES || Double.isNaN(moved)) {
      state = State.LOST;
    } else if (pass.isTrial) {
      pass.isTrial = false;
      scaleStep(Math.min(1, MOST_MOVE / moved));
    } else {
      noteStep(moved);
      double staleSpreads = staleness;
      if (pass.sumsMatrix && !factor(pass.matrix, noiseOf(pass.matrix))) {
        state = State.LOST;
      } else if (goal.hasPenalty() && pass.whitener == null && pass.evenSpread == 0) {
        regress();
        plan(0);
      } else if (lastMove > STALE && rise > 0 && slopeAlongLastStep() < -rise / 2) {
        stepBack();
      } else {
        stepOn(staleSpreads);
      }
    }
  }

  private void noteStep(double moved) {
    Vectors.addScaled(coefficients, 1, pass.step);
    effect += pass.effectStep;
    staleness += moved;
    pass.evenSpread = passes == 1 ? pass.evenSpread : 0;
    largestSpread = pass.whitener == null ? largestSpread : pass.get(Largest.SPREAD);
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

  private void scaleStep(double share) {
    Arrays.setAll(pass.step, i -> share * pass.step[i]);
    pass.effectStep *= share;
    rise *= share;
  }

  private double slopeAlongLastStep() {
    double inverse = inverseOf(pass.get(Sum.SQUARES));
    return Vectors.dot(gradient(inverse), lastStep) + lastEffectStep * slopeOfEffect(inverse);
  }

  /** What the genotype's part of the penalty is multiplied by. */
  private double inverseOf(double information) {
    return goal == Goal.EFFECT ? 1 / information : 0;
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
    double curvature = curvature(inverse);
    double riseBefore = rise;
    rise = solve(steering(), gradient, pass.step);
    double slopesMove = boundOnMove();
    if (goal == Goal.EFFECT) {
      pass.effectStep = score / Math.max(curvature, LEAST_CURVATURE * variance);
      rise += pass.effectStep * score;
    }
    double move = slopesMove + Math.abs(pass.effectStep) * pass.get(Largest.ADJUSTED);
    double shrinking = riseBefore > 0 ? Math.sqrt(rise / riseBefore) : 0;
    boolean isNear =
        switch (goal) {
          case NULL_FIT ->
              move <= LAST_MOVE
                  && staleness <= DRIFTED
                  && move * staleness <= LAST_MISS
                  && explained <= LAST_EXPLAINED * variance;
          case EFFECT ->
              pass.whitener != null
                  && move <= STALE / 2
                  && errorOfEffect(staleSpreads + move, slopesMove, explained)
                      <= EFFECT_ERROR * (1 - Math.min(SLOWEST, shrinking));
          case SOFT_FIT -> move <= STALE;
          case DISEASE -> staleness + move <= SETTLED;
        };
    if (isNear) {
      arrive(curvature);
    } else if (Double.isNaN(move) || variance < 0) {
      state = State.LOST;
    } else {
      pass.isTrial = move > MOST_MOVE + DRIFTED;
      plan(move);
    }
  }

  /**
   * Chooses the sums of the next pass, from the most that its step moves. Where the penalty
   * matters, as in a group without cases, leverages from the matrix of a step ago would make the
   * fit swing. Then each step has one pass for the matrix, and another for the leverages.
   */
  private void plan(double move) {
    boolean swings = move > 0 && (largestSpread > GREAT_SPREAD || move > 1);
    pass.sumsMatrix =
        switch (goal) {
          case NULL_FIT -> staleness + move > DRIFTED;
          case DISEASE -> true;
          case EFFECT, SOFT_FIT ->
              swings || staleness + move > STALE || staleness > 2 * move + LAST_MOVE / 3;
        };
    pass.whitener = goal.hasPenalty() && !swings ? whitener : null;
  }

  /** What floats may have done to a matrix that a pass has summed. */
  double noiseOf(double[] sums) {
    return ROUNDING * equations.largestOf(sums);
  }

  private boolean factor(double[] sums, double noise) {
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

  /** The penalty doubles the curvature at a sample whose leverage is 1. */
  private Equations steering() {
    if (pass.levered.isEmpty()) {
      return equations;
    }
    double[] sums = new double[matrix.length];
    new NarrowSums(tiles.design)
        .sumWeights(
            pass.levered.stream().mapToInt(Pass.Levered::slot).toArray(),
            pass.levered.stream().mapToDouble(Pass.Levered::weight).toArray(),
            sums);
    Vectors.addScaled(sums, 1, matrix);
    Equations stiffer = new Equations(tiles.design);
    stiffer.factorAbove(sums, leastPivot);
    return stiffer.rank() == equations.rank() ? stiffer : equations;
  }

  /** Gives H⁻¹v, and returns vᵀH⁻¹v. It changes v. */
  private static double solve(Equations equations, double[] vector, double[] into) {
    equations.whiten(vector);
    equations.solve(vector, into);
    return Vectors.dot(vector, vector);
  }

  /** Along the effect, with the penalty's. */
  private double curvature(double inverse) {
    double skew = 2 * inverse * pass.get(Sum.SKEW);
    double kurtosis = inverse * (pass.get(Sum.FOURTHS) - 6 * pass.get(Sum.WEIGHTED_FOURTHS));
    return variance + (skew * skew - kurtosis) / 2;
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

  /**
   * In standard errors. A move of the log odds changes every weight and leverage by at most that
   * share, and the penalty's curvature is at most the largest spread times the likelihood's.
   */
  private double errorOfEffect(double drift, double slopesMove, double explained) {
    double length = Math.sqrt(rise);
    double root = Math.sqrt(variance);
    return StrictMath.expm1(drift) * (length + pass.get(Sum.LEVERED) / root / 2)
        + Math.min(1, largestSpread) * Math.abs(pass.effectStep) * root
        + (slopesMove * (largestSpread > GREAT_SPREAD ? 2 : 0.5) + Math.sqrt(explained) / root)
            * pass.get(Largest.ADJUSTED)
            / root;
  }

  private void arrive(double curvature) {
    boolean isPeak =
        goal != Goal.EFFECT
            || (curvature >= LEAST_CURVATURE * variance
                && pass.get(Sum.HEAVILY_LEVERED) <= MOST_LEVERED * Math.sqrt(variance));
    state = isPeak ? State.ARRIVED : State.LOST;
    Vectors.addScaled(coefficients, 1, pass.step);
    effect += pass.effectStep;
    variance +=
        2 * (Vectors.dot(pass.get(Product.SKEW), pass.step) + pass.effectStep * pass.get(Sum.SKEW));
  }
}

package roost.scan.exact;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.Pass.Largest;
import roost.scan.exact.Pass.Sum;
import roost.scan.stats.Vectors;

/**
 * Firth's fit of all coefficients, with the genotype's effect. It ends early where its sums show a
 * plain peak. Elsewhere it goes on with a {@link Crawl}, since a round in doubles costs 30 passes.
 */
final class EffectClimb extends PenalisedClimb {
  /** The largest error figure of the effect, in standard errors. The stated accuracy is 0.25. */
  private static final double EFFECT_ERROR = 0.03;

  /**
   * Steps that shrink slowly have far to go. Those that shrink more slowly than this are rounding.
   */
  private static final double SLOWEST = 0.98;

  /** Where the penalty takes more of the curvature, there may be a ridge in place of a peak. */
  private static final double LEAST_CURVATURE = 0.5;

  /** So much is enough beside the largest spread, which bounds what the covariates can take. */
  private static final double SPARE_CURVATURE = 0.25;

  /** With less V, a fit whose covariates have a great spread may have stopped on a ridge. */
  private static final double LEAST_INFORMATION = 0.05;

  /** The same for any fit. */
  private static final double LEAST_INFORMATION_ALONE = 1e-3;

  /** In standard errors: what samples of great leverage, who may have two peaks, can do. */
  private static final double MOST_LEVERED = 0.1;

  /** A fit that has taken more passes is on flat ground. */
  private static final int HASTY_PASSES = 24;

  private @Nullable Crawl crawl;

  EffectClimb(FitSamples samples) {
    super(samples);
  }

  @Override
  double inverseOf(double information) {
    return 1 / information;
  }

  @Override
  void addEffectStep() {
    pass.effectStep = score / Math.max(curvature(), leastCurvature());
    rise += pass.effectStep * score;
  }

  @Override
  boolean isNear(Step step) {
    if (crawl == null) {
      return seemsNear(step) && isPlainPeak();
    }
    crawl.note(step);
    return crawl.isStill(step, Math.sqrt(rise))
        && errorOfEffect(step) <= EFFECT_ERROR * crawl.flattest();
  }

  @Override
  double revise(Step step) {
    if (crawl != null) {
      double times = crawl.lengthening(step);
      scaleStep(times);
      return times * step.move();
    }
    if (passes <= HASTY_PASSES && !seemsNear(step)) {
      return step.move();
    }
    crawl = new Crawl();
    return step.move() + nudge();
  }

  /** Returns the most that it moves any log odds. */
  private double nudge() {
    double[] whitened = tiles.newVector();
    Arrays.setAll(whitened, Crawl::nudgeOf);
    double[] further = tiles.newVector();
    equations.solve(whitened, further);
    Vectors.addScaled(pass.step, 1, further);
    rise = 0; // The slope along this step is unknown.
    return Math.sqrt(Vectors.dot(whitened, whitened) * largestSpread);
  }

  @Override
  int mostPasses() {
    return crawl == null ? MOST_PASSES : 3 * MOST_PASSES;
  }

  private boolean seemsNear(Step step) {
    return pass.whitener != null
        && step.move() <= STALE / 2
        && errorOfEffect(step)
            <= EFFECT_ERROR
                * (1 - Math.min(SLOWEST, step.shrinking()))
                * Math.min(
                    1, Math.max(curvature(), leastCurvature()) / (LEAST_CURVATURE * variance));
  }

  private boolean isPlainPeak() {
    return curvature() >= leastCurvature()
        && variance >= (isAlone() ? LEAST_INFORMATION_ALONE : LEAST_INFORMATION)
        && pass.get(Sum.HEAVILY_LEVERED) <= MOST_LEVERED * Math.sqrt(variance);
  }

  /**
   * Whether the covariates are so well known that only the effect can be flat. It is where no case
   * has more than a tiny dosage.
   */
  private boolean isAlone() {
    return largestSpread > 0 && largestSpread <= GREAT_SPREAD;
  }

  private double leastCurvature() {
    return variance * (isAlone() ? largestSpread + SPARE_CURVATURE : LEAST_CURVATURE);
  }

  /** Along the effect, with the penalty's. */
  private double curvature() {
    double inverse = 1 / variance;
    double skew = 2 * inverse * pass.get(Sum.SKEW);
    double kurtosis = inverse * (pass.get(Sum.FOURTHS) - 6 * pass.get(Sum.WEIGHTED_FOURTHS));
    return variance + (skew * skew - kurtosis) / 2;
  }

  /**
   * In standard errors. A move of the log odds changes every weight and leverage by at most that
   * share, and the penalty's curvature is at most the largest spread times the likelihood's.
   */
  private double errorOfEffect(Step step) {
    double drift = step.staleSpreads() + step.move();
    double length = Math.sqrt(rise);
    double root = Math.sqrt(variance);
    return StrictMath.expm1(drift) * (length + pass.get(Sum.LEVERED) / root / 2)
        + Math.min(1, largestSpread) * Math.abs(pass.effectStep) * root
        + (step.slopesMove() * (largestSpread > GREAT_SPREAD ? 2 : 0.5)
                + Math.sqrt(step.explained()) / root)
            * pass.get(Largest.ADJUSTED)
            / root;
  }
}

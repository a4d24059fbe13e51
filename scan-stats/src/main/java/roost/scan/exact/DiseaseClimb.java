package roost.scan.exact;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A disease's fit of the plain likelihood, without a genotype. Every pass sums its matrix. */
final class DiseaseClimb extends Climb {
  /** The last step, which is taken, moves none further. The rows correct what is left. */
  private static final double SETTLED = 0.035;

  /** A start is near if its first step moves the log odds by no greater mean square. */
  private static final double NEAR_START = 0.05;

  DiseaseClimb(FitSamples samples) {
    super(samples);
  }

  /**
   * Starts from the difference between the cases' and the controls' covariates, which is the peak
   * itself if those are normal, and takes one pass. Null if that shows the start to be far off.
   */
  static @Nullable Climb fromMeans(FitSamples samples, Sweeper sweeper) {
    Climb climb = new DiseaseClimb(samples);
    samples.discriminate(climb.pass.step);
    sweeper.run(List.of(climb.pass));
    climb.advance();
    return !climb.isLost() && climb.rise <= NEAR_START * climb.weight ? climb : null;
  }

  /** The covariates that are surely not redundant at the samples' present weights. */
  static int slopesAt(FitSamples samples, Sweeper sweeper) {
    Climb climb = new DiseaseClimb(samples);
    sweeper.run(List.of(climb.pass));
    double[] sums = climb.pass.matrix;
    return climb.factor(sums, climb.noiseOf(sums)) ? climb.equations.keptSlopes() : 0;
  }

  @Override
  boolean isNear(Step step) {
    return staleness + step.move() <= SETTLED;
  }

  @Override
  void plan(double move) {
    pass.sumsMatrix = true;
  }
}

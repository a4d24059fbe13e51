package roost.scan.exact;

/** A row's fit of the plain likelihood, with the genotype's effect held at 0. */
final class NullClimb extends Climb {
  /** The last step moves no log odds further. */
  static final double LAST_MOVE = 0.01;

  /** Nor does a stale matrix leave that step further from the true one. */
  private static final double LAST_MISS = 1e-3;

  /** The share of Σwa² that the covariates may still explain then. */
  private static final double LAST_EXPLAINED = 1e-6;

  NullClimb(FitSamples samples) {
    super(samples);
  }

  @Override
  boolean isNear(Step step) {
    return step.move() <= LAST_MOVE
        && staleness <= DRIFTED
        && step.move() * staleness <= LAST_MISS
        && step.explained() <= LAST_EXPLAINED * variance;
  }

  @Override
  void plan(double move) {
    pass.sumsMatrix = staleness + move > DRIFTED;
  }
}

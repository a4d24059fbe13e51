package roost.scan.exact;

import roost.scan.exact.Pass.Largest;
import roost.scan.stats.Equations;
import roost.scan.stats.Vectors;
import roost.scan.sums.NarrowSums;

/** A fit of Firth's likelihood. By itself it has no genotype, and ends only roughly at the peak. */
sealed class PenalisedClimb extends Climb permits EffectClimb {
  /** About twice the share of the curvature that the penalty may have. */
  static final double GREAT_SPREAD = 0.2;

  /** As of the last pass that had leverages. */
  double largestSpread;

  PenalisedClimb(FitSamples samples) {
    super(samples);
  }

  @Override
  boolean isNear(Step step) {
    return step.move() <= STALE;
  }

  /**
   * Where the penalty matters, as in a group without cases, leverages from the matrix of a step ago
   * would make the fit swing. Then each step has one pass for the matrix, and another for them.
   */
  @Override
  void plan(double move) {
    boolean swings = move > 0 && (largestSpread > GREAT_SPREAD || move > 1);
    pass.sumsMatrix =
        swings || staleness + move > STALE || staleness > 2 * move + NullClimb.LAST_MOVE / 3;
    if (swings) {
      pass.whitener = null;
    } else {
      useLeverages();
    }
  }

  @Override
  boolean hasGradient() {
    return pass.whitener != null || pass.evenSpread != 0;
  }

  @Override
  void noteStep(double moved) {
    super.noteStep(moved);
    largestSpread = pass.whitener == null ? largestSpread : pass.get(Largest.SPREAD);
  }

  /** The penalty doubles the curvature at a sample whose leverage is 1. */
  @Override
  Equations steering() {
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
}

package roost.scan.stats;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Design;
import roost.scan.sums.Listed;
import roost.scan.sums.Panel;
import roost.scan.sums.SampleLists;

/**
 * A step that is short on average can be long for a sample whose covariates lie far out. This
 * measures what one step leaves out for those. See journal/case-control.md. Not thread-safe.
 */
final class FarSamples {
  /** With this leverage a sample holds a slope in place, which runs on once its weight falls. */
  private static final double PINNING = 0.3;

  /** U / V overstates the saddlepoint of a rare variant, which is about a log odds ratio. */
  private static final double MAX_TILT = 5;

  private final Design design;
  private final SampleLists lists;
  private final CarrierLister lister;
  private final Adjusted adjusted;
  private final double[] step;
  private final double[] regression;
  private final Map<Integer, BitSet> listsBySlot = new HashMap<>();

  FarSamples(Design design, SampleLists lists, CarrierLister lister, Adjusted adjusted) {
    this.design = design;
    this.lists = lists;
    this.lister = lister;
    this.adjusted = adjusted;
    step = adjusted.equations.newVector();
    regression = adjusted.equations.newVector();
  }

  /** Whether it is well within the tolerances, for the subject whose sums were just set. */
  boolean allowOneStep(Subject subject) {
    if (design.farSlots().size() == 0) {
      return true;
    }
    adjusted.equations.solve(adjusted.residual, step);
    adjusted.equations.solve(adjusted.genotype, regression);
    double scoreError = 0;
    double varianceError = 0;
    for (int slot : design.farSlots().slots()) {
      double move = design.predict(slot, step);
      if (Math.abs(move) > Score.MAX_STEP && isCalled(subject, slot)) {
        double before = Panel.chance(subject.residual(slot));
        double weight = Panel.weight(subject.residual(slot));
        double ifCase = before * Exponential.of(move);
        double after = ifCase / (1 - before + ifCase);
        double newWeight = after * (1 - after);
        if (newWeight < weight / 2
            && weight * adjusted.equations.leverage(design, slot) > PINNING) {
          return false;
        }
        double a = copies(subject.calls(), slot) - design.predict(slot, regression);
        scoreError += Math.abs(a * (after - before - weight * move));
        varianceError += a * a * Math.abs(newWeight - weight);
      }
    }
    double spread = Math.sqrt(adjusted.variance);
    double z = Math.abs(adjusted.score) / spread;
    return scoreError / spread + z * varianceError / adjusted.variance / 2 <= 0.006 + 0.003 * z
        && (z < CaseControlTest.TAIL || tailError(subject, z / spread) <= 0.1 + 0.005 * z * z);
  }

  /** About how far ln P is off, in both tails, if these samples' terms are taken as normal. */
  private double tailError(Subject subject, double tilt) {
    double error = 0;
    for (int slot : design.farSlots().slots()) {
      double move = Math.min(tilt, MAX_TILT) * Math.abs(design.predict(slot, regression));
      if (move > Score.MAX_STEP && isCalled(subject, slot)) {
        double chance = Panel.chance(subject.residual(slot));
        error += beyondNormal(chance, move) + beyondNormal(chance, -move);
      }
    }
    return error;
  }

  /** What the first two cumulants leave of one sample's generating function. */
  private static double beyondNormal(double chance, double move) {
    double exact = StrictMath.log(1 - chance + chance * Exponential.of(move));
    return Math.abs(exact - chance * move - chance * (1 - chance) * move * move / 2);
  }

  private boolean isCalled(Subject subject, int slot) {
    return subject.residual(slot) != 0
        && subject.calls().missing().placeOf(slot) < 0
        && listsBySlot.computeIfAbsent(slot, lists::listsWith).intersects(subject.calls().lists());
  }

  private double copies(Calls calls, int slot) {
    Listed carriers = lister.of(calls.carriers());
    int place = carriers.placeOf(slot);
    return place < 0 ? 0 : (double) carriers.units()[place] / UNITS_PER_COPY;
  }
}

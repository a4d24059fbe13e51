package roost.scan.stats;

import java.util.Arrays;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.Listed;
import roost.scan.sums.NarrowSums;
import roost.scan.sums.Panel;

/**
 * The logistic model without a genotype, fitted on some slots by Newton's method. Immutable.
 *
 * <p>Where a group has no cases, as at a site that sent only controls, its μ tends to 0 and its
 * weight with it. That limit is the right fit, so it is no error.
 */
public final class LogisticFit {
  private static final int MAX_STEPS = 100;

  /** Twice the log-likelihood that a further step would gain. */
  private static final double CONVERGED = 1e-6;

  /** The log odds of a level that has only cases. */
  private static final double CERTAIN = 32;

  private final Design design;
  private final double[] coefficients;

  /**
   * Fits the model.
   *
   * @param outcomes by slot: above 0 for a case. It is left with these slots' residuals
   */
  public static LogisticFit fit(Design design, int[] slots, double[] outcomes) {
    return new LogisticFit(design, slots, outcomes);
  }

  private LogisticFit(Design design, int[] slots, double[] outcomes) {
    this.design = design;
    Layout layout = design.layout();
    coefficients = levelLogOdds(design, slots, outcomes, 0);
    double[] sums = Layout.allocate(layout.sampleSums());
    Panel panel = new Panel(design, false, 1, outcomes);
    NarrowSums summer = new NarrowSums(design);
    Equations equations = new Equations(design);
    double[] whitened = equations.newVector();
    double[] step = equations.newVector();
    double likelihood = setResiduals(slots, outcomes);
    double gain = Double.POSITIVE_INFINITY;
    boolean settled = false;
    for (int steps = 0; ; steps++) {
      if (settled) {
        Arrays.fill(sums, 0);
        summer.addResiduals(slots, i -> outcomes[slots[i]], sums);
      } else {
        summer.sumSamples(panel, Listed.of(slots), sums);
        equations.factor(sums);
      }
      equations.whiten(sums, layout::residuals, whitened);
      double before = gain;
      gain = Equations.dot(whitened, whitened);
      if (steps == MAX_STEPS || gain < CONVERGED) {
        return;
      }
      // The weights' sums cost most, and hardly change once steps are small and shrink fast.
      settled = gain < 0.01 * equations.weight() && gain < before / 20;
      equations.solve(whitened, step);
      likelihood = climb(slots, outcomes, step, likelihood);
    }
  }

  /** Coefficients with no slopes, as if each level had some more cases and as many controls. */
  static double[] levelLogOdds(Design design, int[] slots, double[] outcomes, double more) {
    Layout layout = design.layout();
    int[] counts = new int[2 * layout.levels()];
    for (int slot : slots) {
      counts[2 * design.level(slot) + (outcomes[slot] > 0 ? 1 : 0)]++;
    }
    double[] coefficients = new double[layout.slopes() + layout.levels()];
    for (int level = 0; level < layout.levels(); level++) {
      double odds = (counts[2 * level + 1] + more) / (counts[2 * level] + more);
      coefficients[layout.slopes() + level] =
          Double.isNaN(odds) ? 0 : Math.clamp(StrictMath.log(odds), -CERTAIN, CERTAIN);
    }
    return coefficients;
  }

  /** Takes the step, halved until the fit is no worse, and returns the new log-likelihood. */
  private double climb(int[] slots, double[] residuals, double[] step, double before) {
    double[] start = coefficients.clone();
    double after = Double.NEGATIVE_INFINITY;
    for (double share = 1; share > 1e-9 && !(after >= before * (1 + 1e-9)); share /= 2) {
      for (int i = 0; i < start.length; i++) {
        coefficients[i] = start[i] + share * step[i];
      }
      after = setResiduals(slots, residuals);
    }
    return after;
  }

  /** Keeps each residual's sign, and returns the log-likelihood. */
  private double setResiduals(int[] slots, double[] residuals) {
    LogSum likelihood = new LogSum();
    for (int slot : slots) {
      double residual = residual(slot, residuals[slot]);
      residuals[slot] = residual;
      likelihood.addLogOf(1 - Math.abs(residual));
    }
    return likelihood.value();
  }

  /** The residual y − μ of a slot whose outcome is above 0 for a case. It is never 0 or ±1. */
  double residual(int slot, double outcome) {
    double sign = Math.copySign(1, outcome);
    return sign / (1 + 0x1p-52 + Exponential.of(sign * design.predict(slot, coefficients)));
  }
}

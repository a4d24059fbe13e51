package roost.scan.stats;

import java.util.Arrays;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.NarrowSums;

/**
 * Firth's fit of the whole model. Each round gives every sample half a case and half a control,
 * weighted by its leverage, and takes a Newton step.
 */
final class FullFirth {
  private static final int MAX_ROUNDS = 300;
  private static final double MAX_MOVE = 3;

  /** The step's squared length, in standard errors. */
  private static final double CONVERGED = 1e-7;

  private final Design design;
  private final int[] slots;
  private final NarrowSums summer;
  private final Equations equations;
  private final double[] sums;
  private final double[] weights;
  private final double[] residuals;

  private FullFirth(Design design) {
    this.design = design;
    slots = design.allSlots();
    summer = new NarrowSums(design);
    equations = new Equations(design, 1e-14);
    sums = Layout.allocate(design.layout().sampleSums());
    weights = new double[slots.length];
    residuals = new double[slots.length];
  }

  /**
   * Sets the result's beta and standard error.
   *
   * @param design its last column is the genotype
   * @param outcomes above 0 for a case
   */
  static void fit(Design design, double[] outcomes, Result result) {
    new FullFirth(design).fit(outcomes, result);
  }

  private void fit(double[] outcomes, Result result) {
    double[] coefficients = LogisticFit.levelLogOdds(design, slots, outcomes, 0.5);
    double[] whitened = equations.newVector();
    double[] step = equations.newVector();
    for (int round = 0; round < MAX_ROUNDS; round++) {
      for (int slot : slots) {
        double odds = Exponential.of(design.predict(slot, coefficients));
        double ifControl = 1 / (1 + odds);
        weights[slot] = odds * ifControl * ifControl;
        residuals[slot] = outcomes[slot] > 0 ? ifControl : -odds * ifControl;
      }
      factor();
      result.beta = coefficients[design.layout().slopes() - 1];
      result.standardError = equations.lastStandardError();
      for (int slot : slots) {
        double leverage = weights[slot] * equations.leverage(design, slot);
        residuals[slot] += leverage * (residuals[slot] + (outcomes[slot] > 0 ? -0.5 : 0.5));
        weights[slot] *= 1 + leverage;
      }
      factor();
      equations.whiten(sums, design.layout()::residuals, whitened);
      if (Equations.dot(whitened, whitened) < CONVERGED) {
        return;
      }
      equations.solve(whitened, step);
      double share = Math.min(1, MAX_MOVE / largestMove(step));
      for (int i = 0; i < step.length; i++) {
        coefficients[i] += share * step[i];
      }
    }
  }

  private void factor() {
    Arrays.fill(sums, 0);
    summer.addSamples(slots, weights, residuals, sums);
    equations.factor(sums);
  }

  private double largestMove(double[] step) {
    double largest = 0;
    for (int slot : slots) {
      largest = Math.max(largest, Math.abs(design.predict(slot, step)));
    }
    return largest;
  }
}

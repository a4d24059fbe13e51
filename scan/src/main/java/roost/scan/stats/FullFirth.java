package roost.scan.stats;

import java.util.Arrays;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;
import roost.scan.sums.NarrowSums;

/**
 * Firth's fit of the whole model. Each round gives every sample half a case and half a control,
 * weighted by its leverage, and takes a Newton step. The genotype is no column of the design: it
 * enters as what its regression on the covariates leaves. Arrays follow the list of slots.
 */
final class FullFirth {
  private static final int MAX_ROUNDS = 300;
  private static final double MAX_MOVE = 3;

  /** The step's squared length, in standard errors. */
  private static final double CONVERGED = 1e-6;

  private final Design design;
  private final int[] slots;
  private final NarrowSums summer;
  private final Equations equations;
  private final double[] sums;
  private final double[] whitened;
  private final double[] solution;
  private final double[] logOdds;
  private final double[] weights;
  private final double[] residuals;
  private final double[] scratch;

  /** Less any mix of the covariates, which changes nothing but their coefficients. */
  private final double[] genotype;

  /** Takes over the array of copies. */
  FullFirth(Design design, int[] slots, double[] copies) {
    this.design = design;
    this.slots = slots;
    genotype = copies;
    summer = new NarrowSums(design);
    equations = new Equations(design, 1e-14);
    sums = Layout.allocate(design.layout().sampleSums());
    whitened = equations.newVector();
    solution = equations.newVector();
    logOdds = new double[slots.length];
    weights = new double[slots.length];
    residuals = new double[slots.length];
    scratch = new double[slots.length];
  }

  /**
   * Sets the result's beta and standard error.
   *
   * @param outcomes by slot: above 0 for a case
   */
  void fit(double[] outcomes, Result result) {
    double[] start = LogisticFit.levelLogOdds(design, slots, outcomes, 0.5);
    Arrays.setAll(logOdds, i -> design.predict(slots[i], start));
    result.beta = 0;
    for (int round = 0; round < MAX_ROUNDS; round++) {
      for (int i = 0; i < slots.length; i++) {
        double odds = Exponential.of(logOdds[i]);
        double ifControl = 1 / (1 + odds);
        weights[i] = odds * ifControl * ifControl;
        residuals[i] = outcomes[slots[i]] > 0 ? ifControl : -odds * ifControl;
      }
      double variance = adjustGenotype();
      result.standardError = 1 / Math.sqrt(variance);
      for (int i = 0; i < slots.length; i++) {
        double leverage =
            weights[i]
                * (equations.leverage(design, slots[i]) + genotype[i] * genotype[i] / variance);
        residuals[i] += leverage * (residuals[i] + (outcomes[slots[i]] > 0 ? -0.5 : 0.5));
        weights[i] *= 1 + leverage;
      }
      if (step(result) < CONVERGED) {
        return;
      }
    }
  }

  /** Factors the equations, takes the covariates out of the genotype, and returns Σwg̃². */
  private double adjustGenotype() {
    Arrays.setAll(scratch, i -> weights[i] * genotype[i]);
    summer.sumSamples(slots, weights, scratch, sums);
    equations.factor(sums);
    solve();
    double variance = 0;
    for (int i = 0; i < slots.length; i++) {
      genotype[i] -= design.predict(slots[i], solution);
      variance += weights[i] * genotype[i] * genotype[i];
    }
    return variance;
  }

  private void solve() {
    equations.whiten(sums, design.layout()::residuals, whitened);
    equations.solve(whitened, solution);
  }

  /** Returns the step's squared length. */
  private double step(Result result) {
    double variance = adjustGenotype();
    double betaStep = Equations.dot(genotype, residuals) / variance;
    Arrays.fill(sums, 0);
    summer.addResiduals(slots, i -> residuals[i], sums);
    solve();
    double largest = 0;
    for (int i = 0; i < slots.length; i++) {
      scratch[i] = design.predict(slots[i], solution) + betaStep * genotype[i];
      largest = Math.max(largest, Math.abs(scratch[i]));
    }
    double share = Math.min(1, MAX_MOVE / largest);
    Arrays.setAll(logOdds, i -> logOdds[i] + share * scratch[i]);
    result.beta += share * betaStep;
    return Equations.dot(whitened, whitened) + betaStep * betaStep * variance;
  }
}

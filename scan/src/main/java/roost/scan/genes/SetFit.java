package roost.scan.genes;

import java.util.function.ToDoubleFunction;
import roost.scan.stats.Equations;
import roost.scan.stats.Vectors;

/** A phenotype's null model on one set's samples, as a change of that on all. Immutable. */
final class SetFit {
  final Equations equations;
  final int samples;
  final int cases;

  /** Σw. */
  final double weight;

  /** See {@link SampleSums#shortfalls}. */
  final double[] shortfalls;

  /** What is added to the coefficients of the fit on all samples. Empty for nothing. */
  final double[] shift;

  /** L⁻¹Σrx, before the shift. */
  final double[] score;

  /** The residuals' sum of squares, for a linear phenotype. */
  final double squares;

  /** Whether the equations have the weights from before the shift. */
  final boolean isOneStep;

  /** The most that such a step adds to any sample's log odds, or takes from them. */
  final double farthestMove;

  /**
   * A step of Newton's method, which is all that a linear fit needs.
   *
   * @param farthest bounds the moves that a shift makes
   */
  static SetFit stepFrom(SampleSums sums, ToDoubleFunction<double[]> farthest) {
    return new SetFit(sums, new double[sums.terms()], true, farthest);
  }

  /** From the sums of a fit that has been shifted so. */
  static SetFit settled(SampleSums sums, double[] shift) {
    return new SetFit(sums, shift, false, _ -> 0);
  }

  private SetFit(
      SampleSums sums, double[] shift, boolean isOneStep, ToDoubleFunction<double[]> farthest) {
    this.shift = shift;
    this.isOneStep = isOneStep;
    equations = sums.factor();
    samples = sums.samples;
    cases = sums.cases;
    weight = sums.weight;
    shortfalls = sums.shortfalls();
    score = sums.whitenedScore(equations);
    squares = sums.squares - Vectors.dot(score, score);
    if (isOneStep) {
      equations.solve(score, shift);
    }
    farthestMove = farthest.applyAsDouble(shift);
  }

  /** As {@link SampleSums#spread}. */
  double spread(boolean linear) {
    return linear ? squares : weight;
  }
}

package roost.scan.casecontrol;

import static roost.scan.casecontrol.Floats.STRIP;

/**
 * H of a strip of diseases, over the samples of one variant's batches, and how it compares with
 * that over all of them. It is reused.
 */
final class StripInformation {
  final StripSolver solver;

  /** Σw. */
  final double[] weights = new double[STRIP];

  /**
   * Spreads under H are at most so many times those under the disease's. It is NaN if H may lack
   * much of what is known in some direction.
   */
  final double[] inflations = new double[STRIP];

  private final double[] vector;
  private final double[] lengths = new double[STRIP];

  StripInformation(Samples samples) {
    solver = new StripSolver(samples);
    vector = StripSolver.newVector(samples);
  }

  /** vᵀH⁻¹v for one disease. */
  double squaredLength(double[] own, int lane) {
    StripSolver.put(own, lane, vector);
    solver.measure(vector, lane, lengths);
    return lengths[lane];
  }
}

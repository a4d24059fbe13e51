package roost.scan.stats;

import java.util.Arrays;
import roost.scan.sums.Design;
import roost.scan.sums.FloatError;
import roost.scan.sums.Layout;
import roost.scan.sums.NarrowSums;
import roost.scan.support.Indexes;

/** Fits a linear phenotype to the covariates, on all of its samples. */
public final class LinearFit {
  /** Larger slopes would carry the rounding of the design into the phenotype. */
  private static final double MOST_SQUARES = 100;

  /** Where the covariates leave less of a phenotype's squares, the design's rounding could show. */
  private static final double LEAST_LEFT = 1e-3;

  private LinearFit() {}

  /**
   * Takes the fitted values from a standardised phenotype. Each row fits the covariates anew, so
   * this changes no result. It makes that fit small, and with it what floats can do to the row.
   *
   * @param values by slot, and 0 only where it is not usable
   * @return the columns that were taken out, which are too few if sums have lost digits
   */
  public static int removeCovariates(RawCovariates covariates, int[] usable, double[] values) {
    Design design = covariates.design;
    double[] sums = matrixOf(covariates, usable);
    new NarrowSums(design).addResiduals(usable, Indexes.pick(values, usable), sums);
    Equations equations = new Equations(design);
    equations.factorUnweighted(sums, new FloatError(design.layout()));
    double[] whitened = equations.newVector();
    double[] coefficients = equations.newVector();
    equations.whiten(sums, design.layout()::residuals, whitened);
    equations.solve(whitened, coefficients);
    if (!(equations.isSound()
        && Vectors.dot(coefficients, coefficients) <= MOST_SQUARES * design.layout().levels())) {
      return 0;
    }
    for (int slot : usable) {
      values[slot] -= design.predict(slot, coefficients);
    }
    return equations.rank();
  }

  /** Σxxᵀ of some slots. Mostly it is quicker to take the others from that of all. */
  private static double[] matrixOf(RawCovariates covariates, int[] slots) {
    Design design = covariates.design;
    if (2 * slots.length < design.slots()) {
      return plainMatrix(design, slots);
    }
    boolean[] chosen = new boolean[design.slots()];
    for (int slot : slots) {
      chosen[slot] = true;
    }
    int[] others = Indexes.below(chosen.length, slot -> !chosen[slot]);
    double[] sums = covariates.plainMatrix().clone();
    Vectors.addScaled(sums, -1, plainMatrix(design, others));
    return sums;
  }

  static double[] plainMatrix(Design design, int[] slots) {
    double[] ones = new double[slots.length];
    Arrays.fill(ones, 1);
    double[] sums = Layout.allocate(design.layout().sampleSums());
    new NarrowSums(design).sumWeights(slots, ones, sums);
    return sums;
  }

  /** Replaces some slots' values by their residuals on the table's own covariates. */
  public static void removeRawCovariates(
      RawCovariates covariates, int[] slots, Runnable progress, double[]... columns) {
    var _ =
        covariates.onSlots(
            slots,
            progress,
            raw -> Arrays.stream(columns).mapToDouble(raw.basis()::residuals).sum());
  }

  /**
   * Takes from some slots' values the fit whose whitened products with the covariates are known.
   */
  public static void subtractFit(
      Design design, Equations equations, double[] whitened, int[] slots, double[] values) {
    double[] coefficients = equations.newVector();
    equations.solve(whitened, coefficients);
    for (int i = 0; i < slots.length; i++) {
      values[i] -= design.predict(slots[i], coefficients);
    }
  }

  /**
   * √(RSS / its degrees of freedom), for values by slot that are NaN where not usable.
   *
   * @param rank the most columns that are not redundant
   */
  public static double spread(
      RawCovariates covariates, double[] values, int rank, Runnable progress) {
    int[] usable = Indexes.below(values.length, slot -> !Double.isNaN(values[slot]));
    double[] y = Indexes.pick(values, usable);
    double mean = 0;
    for (double value : y) {
      mean += (value - y[0]) / y.length;
    }
    mean += y.length == 0 ? 0 : y[0];
    double[] left = new double[values.length];
    for (int slot : usable) {
      left[slot] = values[slot] - mean;
    }
    double unit = Math.sqrt(Vectors.dot(left, left) / Math.max(1, y.length));
    for (int slot = 0; slot < left.length; slot++) {
      left[slot] /= unit;
    }
    if (unit > 0 && removeCovariates(covariates, usable, left) >= rank) {
      double squares = Vectors.dot(left, left);
      if (squares > LEAST_LEFT * y.length) {
        return unit * Math.sqrt(squares / Math.max(1, y.length - rank));
      }
    }
    return covariates.onSlots(
        usable,
        progress,
        raw -> Math.sqrt(raw.basis().residuals(y) / Math.max(1, y.length - raw.rank())));
  }
}

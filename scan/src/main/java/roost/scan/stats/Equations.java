package roost.scan.stats;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;

/**
 * The normal equations H = Σwxxᵀ of some samples, factored as LLᵀ. Levels and covariates that add
 * nothing among these samples are left out. Vectors have the slopes first, and then the levels.
 */
public final class Equations {
  /** Rounding in the sums is about 1e-14 of the slots, since they come from differences. */
  private static final double REDUNDANT = 1e-11;

  private final Layout layout;
  private final int slopes;
  private final double leastPivot;

  /** The lower triangle of the slopes' part of L. */
  private final double[] lower;

  /** One over each diagonal entry of L, or 0 where that column is left out. */
  private final double[] inverses;

  /** Each level's weighted mean of each covariate. */
  private final double[] means;

  private final double[] row;
  private double weight;
  private int rank;

  public Equations(Design design) {
    this(design, REDUNDANT);
  }

  /** Leaves out what adds less than a share of the number of slots. */
  public Equations(Design design, double redundant) {
    layout = design.layout();
    slopes = layout.slopes();
    leastPivot = redundant * design.slots();
    lower = new double[slopes * (slopes + 1) / 2];
    inverses = newVector();
    means = new double[slopes * layout.levels()];
    row = new double[slopes];
  }

  double[] newVector() {
    return new double[layout.slopes() + layout.levels()];
  }

  /** Takes one phenotype's sums over samples. */
  public void factor(double[] sums) {
    System.arraycopy(sums, Layout.TRIANGLE, lower, 0, lower.length);
    weight = 0;
    rank = 0;
    for (int level = 0; level < layout.levels(); level++) {
      absorb(level, sums, layout.weights(level));
    }
    for (int i = 0, rowI = 0; i < slopes; rowI += ++i) {
      double pivot = lower[rowI + i];
      for (int j = 0, rowJ = 0; j < i; rowJ += ++j) {
        double rest = lower[rowI + j];
        for (int m = 0; m < j; m++) {
          rest -= lower[rowI + m] * lower[rowJ + m];
        }
        rest *= inverses[j];
        lower[rowI + j] = rest;
        pivot -= rest * rest;
      }
      inverses[i] = invert(pivot);
    }
  }

  private void absorb(int level, double[] sums, int at) {
    weight += sums[at];
    double inverse = invert(sums[at]);
    inverses[slopes + level] = inverse;
    for (int i = 0, rowI = 0; i < slopes; rowI += ++i) {
      double mean = sums[at + 1 + i] * (inverse * inverse);
      means[level * slopes + i] = mean;
      for (int j = 0; j <= i; j++) {
        lower[rowI + j] -= mean * sums[at + 1 + j];
      }
    }
  }

  private double invert(double pivot) {
    if (pivot > leastPivot) {
      rank++;
      return 1 / Math.sqrt(pivot);
    }
    return 0;
  }

  /** The levels and covariates that were kept. */
  public int rank() {
    return rank;
  }

  /** The covariates that were kept. */
  public int keptSlopes() {
    return (int) Arrays.stream(inverses, 0, slopes).filter(inverse -> inverse > 0).count();
  }

  /** Σw. */
  double weight() {
    return weight;
  }

  /**
   * Gives L⁻¹v, so that the dot product of two results is uᵀH⁻¹v.
   *
   * @param start where each level's part of v is in the sums
   */
  void whiten(double[] sums, IntUnaryOperator start, double[] into) {
    Arrays.fill(into, 0, slopes, 0);
    for (int level = 0; level < layout.levels(); level++) {
      int at = start.applyAsInt(level);
      into[slopes + level] = sums[at] * inverses[slopes + level];
      for (int j = 0; j < slopes; j++) {
        into[j] += sums[at + 1 + j] - means[level * slopes + j] * sums[at];
      }
    }
    substitute(into);
  }

  private void substitute(double[] vector) {
    for (int i = 0, rowI = 0; i < slopes; rowI += ++i) {
      double rest = vector[i];
      for (int j = 0; j < i; j++) {
        rest -= lower[rowI + j] * vector[j];
      }
      vector[i] = rest * inverses[i];
    }
  }

  /** Gives the coefficients H⁻¹v from L⁻¹v. */
  void solve(double[] whitened, double[] into) {
    System.arraycopy(whitened, 0, into, 0, slopes);
    for (int i = slopes - 1; i >= 0; i--) {
      into[i] *= inverses[i];
      for (int j = 0, rowI = i * (i + 1) / 2; j < i; j++) {
        into[j] -= lower[rowI + j] * into[i];
      }
    }
    for (int level = 0; level < layout.levels(); level++) {
      double intercept = whitened[slopes + level] * inverses[slopes + level];
      for (int j = 0; j < slopes; j++) {
        intercept -= means[level * slopes + j] * into[j];
      }
      into[slopes + level] = intercept;
    }
  }

  /** xᵀH⁻¹x for one slot. */
  double leverage(Design design, int slot) {
    int level = design.level(slot);
    for (int j = 0; j < slopes; j++) {
      row[j] = design.covariate(slot, j) - means[level * slopes + j];
    }
    substitute(row);
    return dot(row, row) + inverses[slopes + level] * inverses[slopes + level];
  }

  static double dot(double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }
}

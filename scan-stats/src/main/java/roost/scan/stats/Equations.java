package roost.scan.stats;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import roost.scan.sums.Design;
import roost.scan.sums.FloatError;
import roost.scan.sums.Layout;

/**
 * The normal equations H = Σwxxᵀ of some samples, factored as LLᵀ. Levels and covariates that add
 * nothing among these samples are left out. Vectors have the slopes first, and then the levels.
 */
public final class Equations {
  /** The relative error that rounding may have given H at worst, for it to be of any use. */
  private static final double SOUND = 1e-3;

  private static final int CHUNK = 256;

  private final Design design;
  private final Layout layout;
  private final int slopes;

  /** The most that rounding does to a sum over the slots, as a share of its terms' sizes. */
  private final double rounding;

  /** The lower triangle of the slopes' part of L. */
  private final double[] lower;

  /** One over each diagonal entry of L, or 0 where that column is left out. */
  private final double[] inverses;

  /** Each level's weighted mean of each covariate. */
  private final double[] means;

  private final double[] row;
  private int rank;
  private int keptSlopes;
  private double amplification;

  /** The most that rounding can have changed vᵀHv for any slopes v, as a share of it. */
  private double error;

  public Equations(Design design) {
    this.design = design;
    layout = design.layout();
    slopes = layout.slopes();
    rounding = (design.slots() + 8.0 * layout.columns()) * 0x1p-53;
    lower = new double[slopes * (slopes + 1) / 2];
    inverses = newVector();
    means = new double[slopes * layout.levels()];
    row = new double[slopes];
  }

  public double[] newVector() {
    return new double[layout.slopes() + layout.levels()];
  }

  /** Takes sums with weights of 0 and 1, which are differences of sums over up to all slots. */
  void factorUnweighted(double[] sums, FloatError floats) {
    factor(sums, rounding * design.slots(), floats.ofOneProduct());
  }

  /** Takes weighted sums that were added up sample by sample. */
  public void factorDirect(double[] sums) {
    factor(sums, rounding * largestOf(sums), 0);
  }

  /** Takes weighted sums from floats, and leaves out the pivots that are not over a limit. */
  public void factorAbove(double[] sums, double leastPivot) {
    factor(sums, 0, leastPivot * SOUND);
  }

  /** Σw, or a covariate's Σwx² if that is larger. */
  public double largestOf(double[] sums) {
    double largest = 0;
    for (int level = 0; level < layout.levels(); level++) {
      largest += sums[layout.weights(level)];
    }
    for (int i = 0, rowI = 0; i < slopes; rowI += ++i) {
      largest = Math.max(largest, sums[Layout.TRIANGLE + rowI + i]);
    }
    return largest;
  }

  /** Takes the most that doubles, and floats, can have done to a sum of products. */
  private void factor(double[] sums, double noise, double floatNoise) {
    System.arraycopy(sums, Layout.TRIANGLE, lower, 0, lower.length);
    rank = 0;
    keptSlopes = 0;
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
      inverses[i] = invert(pivot, (noise + floatNoise) / SOUND);
      keptSlopes += inverses[i] > 0 ? 1 : 0;
    }
    amplification = amplification();
    error = noise * amplification;
  }

  /** See {@link FloatError#share}. */
  double shareOf(FloatError floats, double[] sums) {
    double farthest = 0;
    for (double mean : means) {
      farthest = Math.max(farthest, Math.abs(mean));
    }
    return floats.share(amplification, farthest, sums);
  }

  /** A bound on |L⁻¹s|² for all s of ±1, and so on (Σ|v|)² / vᵀHv. */
  private double amplification() {
    for (int i = 0, rowI = 0; i < slopes; rowI += ++i) {
      double sum = 1;
      for (int j = 0; j < i; j++) {
        sum += Math.abs(lower[rowI + j]) * row[j];
      }
      row[i] = sum * inverses[i];
    }
    return Vectors.dot(row, row);
  }

  /** Whether the columns that were kept are more than rounding. */
  boolean isSound() {
    return error <= SOUND;
  }

  /**
   * Bounds rounding in what the covariates leave of a vector. The product of two such bounds is
   * that for the two vectors' dot product.
   *
   * @param whitened L⁻¹ of its products with the covariates
   * @param squares its squares, over all samples that went into the sums
   */
  double roundingOf(double[] whitened, double squares) {
    double explained = 0;
    for (int j = 0; j < slopes; j++) {
      explained += whitened[j] * whitened[j];
    }
    return Math.sqrt(error * explained) + Math.sqrt(rounding * squares);
  }

  private void absorb(int level, double[] sums, int at) {
    double inverse = invert(sums[at], 0);
    inverses[slopes + level] = inverse;
    for (int i = 0, rowI = 0; i < slopes; rowI += ++i) {
      double mean = sums[at + 1 + i] * (inverse * inverse);
      means[level * slopes + i] = mean;
      for (int j = 0; j <= i; j++) {
        lower[rowI + j] -= mean * sums[at + 1 + j];
      }
    }
  }

  private double invert(double pivot, double least) {
    if (pivot > least) {
      rank++;
      return 1 / Math.sqrt(pivot);
    }
    return 0;
  }

  /** The levels and covariates that were kept. */
  public int rank() {
    return rank;
  }

  /** A covariate's weighted mean in a level. */
  public double mean(int level, int slope) {
    return means[level * slopes + slope];
  }

  /** xᵀH⁻¹x at a level's means. */
  public double spreadOf(int level) {
    return inverses[slopes + level] * inverses[slopes + level];
  }

  /** The covariates that were kept. */
  public int keptSlopes() {
    return keptSlopes;
  }

  /**
   * Gives L⁻¹v, so that the dot product of two results is uᵀH⁻¹v.
   *
   * @param start where each level's part of v is in the sums
   */
  public void whiten(double[] sums, IntUnaryOperator start, double[] into) {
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

  /** Replaces a vector v by L⁻¹v. */
  public void whiten(double[] vector) {
    for (int level = 0; level < layout.levels(); level++) {
      double sum = vector[slopes + level];
      for (int j = 0; sum != 0 && j < slopes; j++) {
        vector[j] -= means[level * slopes + j] * sum;
      }
      vector[slopes + level] = sum * inverses[slopes + level];
    }
    substitute(vector);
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
  public void solve(double[] whitened, double[] into) {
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

  /** Gives xᵀH⁻¹x for some slots. It takes many at once, so that its loops are vectorised. */
  void spreads(int[] slots, double[] into) {
    double[][] columns = new double[slopes][CHUNK];
    double[] total = new double[CHUNK];
    for (int from = 0; from < slots.length; from += CHUNK) {
      int count = Math.min(CHUNK, slots.length - from);
      for (int i = 0; i < count; i++) {
        int slot = slots[from + i];
        int level = design.level(slot);
        total[i] = inverses[slopes + level] * inverses[slopes + level];
        for (int j = 0; j < slopes; j++) {
          columns[j][i] = design.covariate(slot, j) - means[level * slopes + j];
        }
      }
      for (int j = 0, rowJ = 0; j < slopes; rowJ += ++j) {
        double[] column = columns[j];
        for (int m = 0; m < j; m++) {
          Vectors.addScaled(column, -lower[rowJ + m], columns[m]);
        }
        double inverse = inverses[j];
        for (int i = 0; i < CHUNK; i++) {
          column[i] *= inverse;
          total[i] += column[i] * column[i];
        }
      }
      System.arraycopy(total, 0, into, from, count);
    }
  }
}

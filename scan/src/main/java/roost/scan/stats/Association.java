package roost.scan.stats;

import static roost.scan.stats.Triangles.diagonal;
import static roost.scan.stats.Triangles.triangle;

/** Tests one variant after another against one phenotype, and holds the last result. */
public final class Association {
  /** Whether a variant has statistics, or why not. */
  public enum Outcome {
    TESTED,
    /** All but P, for which the normal approximation can't be trusted. */
    TOO_RARE_FOR_P,
    TOO_FEW_SAMPLES,
    SINGULAR,
    MONOMORPHIC,
    PERFECT_FIT
  }

  private static final double MONOMORPHIC = 1e-9;
  private static final double MIN_EXPECTED_ALLELES = 5;

  /** Shares of a sum of squares before the uncalled were taken out, which sets its rounding. */
  private static final double SINGULAR = 1e-10;

  private static final double PERFECT = 1e-12;

  private final Model model;
  private final int y;
  private final int g;

  /** The lower triangle of the products of (x, y, g). */
  private final double[] matrix;

  private final double[] multipliers;
  private int samples;
  private double frequency;
  private double beta;
  private double standardError;

  public Association(Model model) {
    this.model = model;
    y = model.width() - 1;
    g = model.width();
    matrix = new double[triangle(g + 1)];
    multipliers = new double[g + 1];
  }

  /**
   * Tests a variant.
   *
   * @param covered the samples of the files that hold the variant
   * @param uncalled those of them that have no call
   * @param halved whether g counts half, as on Y and MT
   */
  public Outcome test(SampleSums covered, SampleSums uncalled, GenotypeSums sums, boolean halved) {
    samples = covered.samples() - uncalled.samples();
    frequency = sums.copies / (2.0 * samples);
    int cases = covered.cases() - uncalled.cases();
    boolean linear = model.test() == Model.Test.LINEAR;
    if (linear ? degreesOfFreedom() < 1 : cases == 0 || cases == samples) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    int gRow = triangle(g);
    for (int i = 0; i < gRow; i++) {
      matrix[i] = covered.products[i] - uncalled.products[i];
    }
    System.arraycopy(sums.products, 0, matrix, gRow, g);
    matrix[gRow + g] = sums.squares;
    if (!eliminateCovariates(covered)) {
      return Outcome.SINGULAR;
    }
    double gg = matrix[gRow + g];
    double gy = matrix[gRow + y];
    if (!(gg > MONOMORPHIC * sums.squares)) {
      return Outcome.MONOMORPHIC;
    }
    double scale = halved ? 2 : 1;
    if (linear) {
      double residual = matrix[diagonal(y)] - gy / gg * gy;
      beta = scale * gy / gg;
      standardError = scale * Math.sqrt(residual / degreesOfFreedom() / gg);
      return residual > PERFECT * covered.products[diagonal(y)]
          ? Outcome.TESTED
          : Outcome.PERFECT_FIT;
    }
    double caseShare = (double) cases / samples;
    double variance = model.test() == Model.Test.TREND ? caseShare * (1 - caseShare) * gg : gg;
    beta = scale * gy / variance;
    standardError = scale / Math.sqrt(variance);
    double minorAlleles = Math.min(sums.copies, 2.0 * samples - sums.copies) / scale;
    boolean rare = minorAlleles * Math.min(cases, samples - cases) < MIN_EXPECTED_ALLELES * samples;
    return rare ? Outcome.TOO_RARE_FOR_P : Outcome.TESTED;
  }

  /** Symmetric Gaussian elimination, which leaves [yy], [gy] and [gg] in the last two rows. */
  private boolean eliminateCovariates(SampleSums covered) {
    for (int pivot = 0; pivot < y; pivot++) {
      if (!(matrix[diagonal(pivot)] > SINGULAR * covered.products[diagonal(pivot)])) {
        return false;
      }
      Triangles.eliminate(matrix, pivot, multipliers);
    }
    return true;
  }

  private int degreesOfFreedom() {
    return samples - model.width();
  }

  /** The called samples. */
  public int samples() {
    return samples;
  }

  public double frequency() {
    return frequency;
  }

  public double beta() {
    return beta;
  }

  public double standardError() {
    return standardError;
  }

  /** T or Z. */
  public double statistic() {
    return beta / standardError;
  }

  public double log10P() {
    return model.test() == Model.Test.LINEAR
        ? PValues.log10StudentT(statistic(), degreesOfFreedom())
        : PValues.log10Normal(statistic());
  }
}

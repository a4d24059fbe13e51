package roost.scan.genes;

import java.util.Arrays;
import roost.scan.stats.Called;
import roost.scan.stats.Vectors;

/** One phenotype's sums over each of a gene's groups, and from those any column's score. */
final class GroupSums {
  /**
   * A column's score U, and its variance V for a residual variance of 1.
   *
   * @param carriers the usable ones whose g is above 0
   * @param weight Σgw
   * @param squares Σg²w
   * @param whitened L⁻¹Σgwx
   * @param error what a fit of one step may have done to Z
   * @param shortfall the share of itself by which small levels leave a disease's V too small
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Score(
      int carriers,
      double score,
      double variance,
      double weight,
      double squares,
      double[] whitened,
      double error,
      double shortfall) {
    boolean varies() {
      return carriers > 0 && variance > Called.MONOMORPHIC * squares;
    }

    /** With a score of 0, and another variance. */
    Score withoutEvidence(double left) {
      return new Score(carriers, 0, left, left, left, new double[whitened.length], error, 0);
    }

    double z() {
      return score / Math.sqrt(variance);
    }
  }

  /** A smaller group's covariates are not summed: with dosages, most groups have one member. */
  private static final int LEAST_SUMMED = 4;

  final CarrierRows rows;

  /** By carrier: its {@link Odds} under the set's fit, or 0 if it is not usable. */
  double[] odds = {};

  /** By carrier. */
  double[] weights = {};

  /** Room for a value for each carrier. */
  double[] scratch = {};

  private final int terms;
  private int[] counts = {};
  private double[] groupWeights = {};
  private double[] groupResiduals = {};
  private int[] ends = {};

  /** For each group: where its Σwx of the slopes are, or −1. */
  private int[] starts = {};

  private double[] products = {};

  GroupSums(CarrierRows rows) {
    this.rows = rows;
    terms = rows.terms();
  }

  void take(Gene gene) {
    rows.take(gene.slots());
    if (odds.length < gene.slots().length) {
      odds = new double[2 * gene.slots().length];
      weights = new double[odds.length];
      scratch = new double[odds.length];
    }
    int groups = gene.groupEnds().length;
    if (counts.length < groups) {
      counts = new int[groups + groups / 4];
      groupWeights = new double[counts.length];
      groupResiduals = new double[counts.length];
      starts = new int[counts.length];
    }
    ends = gene.groupEnds();
    int length = 0;
    for (int group = 0; group < groups; group++) {
      boolean isSummed = ends[group] - gene.groupStart(group) >= LEAST_SUMMED;
      starts[group] = isSummed ? length : -1;
      length += isSummed ? rows.slopes() : 0;
    }
    if (products.length < length) {
      products = new double[length + length / 4];
    }
  }

  /** Passes over the carriers of the gene that was taken. */
  void sum(Gene gene, boolean linear, float[] values, SetFit fit) {
    int[] slots = gene.slots();
    // In so short a loop, many are fetched at once.
    for (int i = 0; i < slots.length; i++) {
      odds[i] = values[slots[i]];
    }
    int groups = gene.groupEnds().length;

    for (int group = 0, from = 0; group < groups; from = gene.groupEnds()[group++]) {
      int to = gene.groupEnds()[group];
      if (linear) {
        sumLinear(group, from, to);
      } else {
        shift(from, to, fit.shift);
        sumDisease(group, from, to);
      }
      if (starts[group] >= 0) {
        Arrays.fill(products, starts[group], starts[group] + rows.slopes(), 0);
        rows.addToSlopes(from, to, weights, products, starts[group]);
      }
    }
  }

  private void sumLinear(int group, int from, int to) {
    int count = 0;
    double residuals = 0;
    for (int i = from; i < to; i++) {
      boolean usable = !Double.isNaN(odds[i]);
      weights[i] = usable ? 1 : 0;
      residuals += usable ? odds[i] : 0;
      count += usable ? 1 : 0;
    }
    counts[group] = count;
    groupWeights[group] = count;
    groupResiduals[group] = residuals;
  }

  private void shift(int from, int to, double[] coefficients) {
    for (int i = from; coefficients.length > 0 && i < to; i++) {
      if (!Double.isNaN(odds[i])) {
        odds[i] = Odds.moved(odds[i], rows.predict(i, coefficients));
      }
    }
  }

  private void sumDisease(int group, int from, int to) {
    int count = 0;
    double weight = 0;
    double residuals = 0;
    for (int i = from; i < to; i++) {
      boolean usable = !Double.isNaN(odds[i]);
      double signed = usable ? odds[i] : 0;
      odds[i] = signed;
      weights[i] = Odds.weight(signed);
      weight += weights[i];
      residuals += Odds.residual(signed);
      count += usable ? 1 : 0;
    }
    counts[group] = count;
    groupWeights[group] = weight;
    groupResiduals[group] = residuals;
  }

  double weightOf(int group) {
    return groupWeights[group];
  }

  /** The usable members of some groups. */
  int countOf(int[] groups) {
    return Arrays.stream(groups).map(group -> counts[group]).sum();
  }

  /** Adds a multiple of a group's Σwx to a vector. */
  private void addGroup(int group, double times, double[] vector) {
    int from = group == 0 ? 0 : ends[group - 1];
    if (starts[group] < 0) {
      for (int i = from; i < ends[group]; i++) {
        rows.addRow(i, times * weights[i], vector);
      }
      return;
    }
    int slopes = rows.slopes();
    for (int j = 0, at = starts[group]; j < slopes; j++) {
      vector[j] += times * products[at + j];
    }
    if (terms == slopes + 1) {
      vector[slopes] += times * groupWeights[group];
    } else {
      rows.addToLevels(from, ends[group], times, weights, vector);
    }
  }

  Score scoreOf(Gene.Column column, boolean linear, SetFit fit) {
    int carriers = 0;
    double score = 0;
    double weight = 0;
    double squares = 0;
    double[] whitened = new double[terms];
    for (Sparse.Cursor entry = column.byGroup().cursor(); entry.next(); ) {
      int group = entry.place;
      double value = entry.copies();
      carriers += counts[group];
      score += value * groupResiduals[group];
      weight += value * groupWeights[group];
      squares += value * value * groupWeights[group];
      addGroup(group, value, whitened);
    }
    fit.equations.whiten(whitened);
    double explained = Vectors.dot(whitened, whitened);
    double variance = squares - explained;
    double shortfall = linear ? 0 : shortfallOf(column, fit.shortfalls, squares);
    if (linear || !fit.isOneStep || carriers == 0) {
      score -= Vectors.dot(whitened, fit.score);
      return new Score(carriers, score, variance, weight, squares, whitened, 0, shortfall);
    }
    // No weight is off by a larger share, so the covariates' whitened score is at most `left`.
    double stale = StrictMath.expm1(fit.farthestMove);
    double left = stale * Math.sqrt(Vectors.dot(fit.score, fit.score)) / 2;
    double ofScore = Math.sqrt(explained) * left;
    double ofVariance = ofScore * squares / weight + explained * stale;
    double root = Math.sqrt(variance);
    double error = ofScore / root + ofVariance / variance * (1 + Math.abs(score) / root) / 2;
    return new Score(carriers, score, variance, weight, squares, whitened, error, shortfall);
  }

  /** The mean of its carriers' levels. */
  private double shortfallOf(Gene.Column column, double[] byLevel, double squares) {
    double sum = 0;
    for (Sparse.Cursor entry = column.byGroup().cursor(); byLevel.length > 0 && entry.next(); ) {
      for (int i = entry.place == 0 ? 0 : ends[entry.place - 1]; i < ends[entry.place]; i++) {
        sum += entry.copies() * entry.copies() * weights[i] * byLevel[rows.levelOf(i)];
      }
    }
    return sum > 0 ? sum / squares : 0;
  }
}

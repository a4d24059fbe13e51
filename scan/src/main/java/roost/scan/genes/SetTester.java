package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import roost.scan.exact.Tiles;
import roost.scan.genes.GroupSums.Score;
import roost.scan.stats.Called;
import roost.scan.stats.Equations;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;

/** Makes a set's rows from its sums, with one design of the covariates. Not thread-safe. */
final class SetTester {
  /** Half of the stated accuracy of Z. */
  private static final double Z_ERROR = 0.01;

  private static final double Z_ERROR_SHARE = 0.005;

  /** Stands for the V of carriers who could have had no other outcome. */
  private static final double NO_INFORMATION = 1e-16;

  /** With less V, the weights may hide whether the covariates explain a column. */
  private static final double LEAST_CLEAR_VARIANCE = 1e-6;

  /**
   * A set's rows.
   *
   * @param hasOwnFit whether the shared model would not do
   */
  record Rows(List<RowResult> results, boolean hasOwnFit) {}

  final Runnable progress;

  private final GeneStudy study;
  private final Design design;
  private final GapSums.Room room;
  private final GroupSums sums;
  private final DiseaseColumn disease;
  private final LinearColumns linearColumns;
  private final Overlaps overlaps;
  private double[] covariance = {};

  /**
   * Takes a bound on what some coefficients of the covariates predict for any slot. NaN rules out
   * the shortcuts that need it.
   */
  SetTester(
      GeneStudy study,
      RawCovariates covariates,
      Supplier<Tiles> tiles,
      ToDoubleFunction<double[]> mostPredicted,
      Runnable progress) {
    this.study = study;
    this.progress = progress;
    design = covariates.design();
    room = new GapSums.Room(design.slots());
    sums = new GroupSums(new CarrierRows(covariates.design(), study.taskRoom() / 8));
    overlaps = new Overlaps(progress);
    disease = new DiseaseColumn(tiles, mostPredicted, sums, progress);
    linearColumns = new LinearColumns();
  }

  void take(Gene gene) {
    sums.take(gene);
  }

  /** Takes the gene that was taken. */
  List<Score> scoresOf(Subject subject) {
    boolean linear = subject.model().linear;
    sums.sum(subject.gene(), linear, subject.values(), subject.fit());
    List<Score> scores = new ArrayList<>(subject.gene().columns().size());
    for (Gene.Column column : subject.gene().columns()) {
      Score score = sums.scoreOf(column, linear, subject.fit());
      boolean isClear =
          linear
              || score.carriers() == 0
              || (score.varies() && score.variance() > LEAST_CLEAR_VARIANCE);
      scores.add(isClear ? score : judgedWithoutWeights(subject, column, score));
    }
    return scores;
  }

  /** As with single variants, no weight has a say in whether a column is monomorphic. */
  private Score judgedWithoutWeights(Subject subject, Gene.Column column, Score score) {
    Gene gene = subject.gene();
    Equations equations = subject.model().unweightedOn(gene);
    double[] products = equations.newVector();
    double[] sum = {0};
    gene.forCarriers(
        column,
        (i, g) -> {
          int slot = gene.slots()[i];
          double copies = Float.isNaN(subject.values()[slot]) ? 0 : g;
          sum[0] += copies * copies;
          subject.model().addRow(slot, copies, products);
        });
    double squares = sum[0];
    equations.whiten(products);
    if (squares - Vectors.dot(products, products) <= Called.MONOMORPHIC * squares) {
      return score.withoutEvidence(0);
    }
    return score.varies() ? score : score.withoutEvidence(NO_INFORMATION);
  }

  /** Takes the scores that were made last. */
  Rows rowsOf(Subject subject, List<Score> scores) {
    linearColumns.take(subject);
    Columns shared = new SharedFit(subject, scores, sums, design, linearColumns, disease);
    SetRows usual = new SetRows(subject, shared, scores, this);
    List<Gene.Row> rows = subject.gene().rows();
    if (subject.whyUntestable() != null) {
      return new Rows(rows.stream().map(usual::resultOf).toList(), false);
    }
    Distortion distortion = new Distortion(subject, scores, GapSums.of(subject, room));
    if (rows.stream().noneMatch(distortion::matters)) {
      return new Rows(rows.stream().map(usual::resultOf).toList(), false);
    }
    boolean isBound = study.traits().get(subject.model().index).boundToBatch();
    IntUnaryOperator batchOf = isBound ? _ -> 0 : study.batches()::tinyBatchOf;
    OwnFit fit = new OwnFit(subject, batchOf, design, room.residuals, linearColumns, progress);
    if (fit.whyUntestable() == Outcome.UNEVEN_CALLS) {
      return new Rows(untested(subject, Outcome.UNEVEN_CALLS), false);
    }
    SetRows own = new SetRows(subject, fit, scores, this);
    return new Rows(
        rows.stream().map(row -> (distortion.matters(row) ? own : usual).resultOf(row)).toList(),
        true);
  }

  /** The same if no row can be tested. */
  List<RowResult> untested(Subject subject, Outcome why) {
    return subject.gene().rows().stream()
        .map(row -> RowResult.untested(why, carriersOf(row)))
        .toList();
  }

  /** Whether a fit of one step will do. */
  static boolean areAccurate(Subject subject, List<Score> scores) {
    return subject.whyUntestable() == Outcome.NO_CASE_OR_CONTROL
        || scores.stream().allMatch(SetTester::isAccurate);
  }

  private static boolean isAccurate(Score score) {
    return score.error() == 0 || score.error() <= Z_ERROR + Z_ERROR_SHARE * Math.abs(score.z());
  }

  /** The usable ones, by the scores that were made last. */
  int carriersOf(Gene.Row row) {
    return sums.countOf(row.carriers());
  }

  /** GᵀWG of some columns, less what the covariates explain. It is valid until the next. */
  double[] covarianceOf(List<Sparse> columns, List<Score> scores) {
    int entries = Skat.at(columns.size(), 0);
    if (covariance.length < entries) {
      covariance = new double[entries];
    }
    double[][] byTerm = new double[sums.rows.terms()][columns.size()];
    double[] line = new double[columns.size()];
    for (int j = 0; j < columns.size(); j++) {
      Score score = scores.get(j);
      Arrays.fill(line, 0, j, 0);
      for (int term = 0; term < byTerm.length; term++) {
        double own = score.whitened()[term];
        double[] others = byTerm[term];
        others[j] = own;
        // With many levels, most have no carrier.
        for (int k = 0; own != 0 && k < j; k++) {
          line[k] -= own * others[k];
        }
      }
      line[j] = score.variance();
      System.arraycopy(line, 0, covariance, Skat.at(j, 0), j + 1);
    }
    overlaps.add(columns, sums::weightOf, covariance);
    return covariance;
  }
}

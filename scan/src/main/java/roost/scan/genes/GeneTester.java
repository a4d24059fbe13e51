package roost.scan.genes;

import static java.util.Objects.requireNonNull;

import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.genes.GroupSums.Score;
import roost.scan.stats.PValues;
import roost.scan.stats.Reporting;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.text.Contigs;

/** Tests one gene against one phenotype after another. Not thread-safe. */
final class GeneTester {
  /** A gene's rows for one phenotype. */
  record Tested(SetFit fit, List<RowResult> rows) {}

  /**
   * A column with its P.
   *
   * @param widened the variance that would give a normal score that P, if that is larger
   */
  private record Column(Score score, double log10P, double cotangent, double widened) {}

  /** Half of the stated accuracy of Z. */
  private static final double Z_ERROR = 0.01;

  private static final double Z_ERROR_SHARE = 0.005;

  /** A fifth of the stated accuracies of SKAT's log₁₀ P. */
  private static final double LINEAR_SKAT_ERROR = 0.002;

  private static final double DISEASE_SKAT_ERROR = 0.02;

  private final GroupSums sums;
  private final DiseaseColumn disease;
  private final GeneStudy study;
  private final Runnable progress;
  private double[] covariance = {};

  /** The covariates that aren't redundant among the gene's samples, or −1 until it is needed. */
  private int slopes;

  GeneTester(GeneStudy study, Runnable progress) {
    this.study = study;
    this.progress = progress;
    sums = new GroupSums(new CarrierRows(study.covariates().design(), study.budget().task() / 8));
    disease = new DiseaseColumn(study, sums, progress);
  }

  void take(Gene gene) {
    sums.take(gene);
    slopes = -1;
  }

  /** Takes the gene that was taken, and the model's values. */
  Tested test(Gene gene, NullFit model, float[] values) throws BadInputException {
    Subject subject = new Subject(gene, model, values, model.on(gene, values));
    refuseLostDigits(subject);
    List<Score> scores = scoresOf(subject);
    if (whyUntestable(subject) != Outcome.NO_CASE_OR_CONTROL
        && !scores.stream().allMatch(GeneTester::isAccurate)) {
      subject = new Subject(gene, model, values, model.exactlyOn(gene, values));
      scores = scoresOf(subject);
    }
    Rows rows = new Rows(subject, scores);
    List<RowResult> results = new ArrayList<>();
    Map<List<Object>, RowResult> alike = new HashMap<>();
    for (Gene.Row row : gene.rows()) {
      List<Object> columns = List.of(row.burden(), IntBuffer.wrap(row.parts()));
      results.add(alike.computeIfAbsent(columns, _ -> rows.test(row)));
    }
    return new Tested(subject.fit(), results);
  }

  /** Sums can't tell a covariate that hardly varies from one that is redundant. */
  private void refuseLostDigits(Subject subject) throws BadInputException {
    int kept = subject.fit().equations.keptSlopes();
    if (kept >= subject.model().slopes() || kept >= slopesOf(subject.gene())) {
      return;
    }
    // Without weights, since a group without cases loses its column rightly.
    int[] slots = subject.model().slotsOf(subject.gene());
    SetFit plain =
        new Regressions(study.covariates(), slots).leastSquares(new double[slots.length]);
    if (slots.length > 0
        && plain.equations.keptSlopes() < study.covariates().slopesAmong(slots, progress)) {
      throw new BadInputException(
          "A covariate varies thousands of times more outside a set's samples than among those that have %s, so gene tests can't adjust for it. Make its far-out values missing."
              .formatted(study.traits().get(subject.model().index).name()));
    }
  }

  private int slopesOf(Gene gene) {
    if (slopes < 0) {
      int[] covered =
          IntStream.range(0, study.lists().slots()).filter(s -> !gene.uncovered().get(s)).toArray();
      slopes = study.covariates().slopesAmong(covered, progress);
    }
    return slopes;
  }

  private List<Score> scoresOf(Subject subject) {
    boolean linear = subject.model().linear;
    sums.sum(subject.gene(), linear, subject.values(), subject.fit());
    List<Score> scores = new ArrayList<>(subject.gene().columns().size());
    for (Gene.Column column : subject.gene().columns()) {
      scores.add(sums.scoreOf(column, linear, subject.fit()));
    }
    return scores;
  }

  private static boolean isAccurate(Score score) {
    return score.error() == 0 || score.error() <= Z_ERROR + Z_ERROR_SHARE * Math.abs(score.z());
  }

  private static @Nullable Outcome whyUntestable(Subject subject) {
    SetFit fit = subject.fit();
    if (!subject.model().linear && (fit.cases == 0 || fit.cases == fit.samples)) {
      return Outcome.NO_CASE_OR_CONTROL;
    }
    if (subject.freedom() < 2) {
      return Outcome.TOO_FEW_SAMPLES;
    }
    return subject.model().isPerfect(fit) ? Outcome.PERFECT_FIT : null;
  }

  /** One subject's rows, which share their columns. */
  private final class Rows {
    private final Subject subject;
    private final boolean linear;
    private final List<Score> scores;
    private final @Nullable Column[] columns;

    Rows(Subject subject, List<Score> scores) {
      this.subject = subject;
      this.scores = scores;
      linear = subject.model().linear;
      columns = new Column[scores.size()];
    }

    RowResult test(Gene.Row row) {
      Score score = scores.get(row.burden());
      int[] live =
          IntStream.range(0, row.parts().length)
              .filter(part -> scores.get(row.parts()[part]).varies())
              .toArray();
      Outcome why = whyUntestable(subject);
      if (why != null || !score.varies() || live.length == 0) {
        return RowResult.untested(why == null ? Outcome.MONOMORPHIC : why, score.carriers());
      }

      double burden = column(row.burden()).log10P();
      double skat = live.length == 1 ? column(row.parts()[live[0]]).log10P() : skat(row, live);
      Cauchy acatV = new Cauchy();
      for (int part : live) {
        Column column = column(row.parts()[part]);
        double frequency = subject.gene().columns().get(row.parts()[part]).frequency();
        double weight = weightOf(frequency);
        acatV.add(
            column.log10P(), column.cotangent(), weight * weight * frequency * (1 - frequency));
      }
      Result effect = effect(row.burden());
      int contig = subject.gene().contig();
      double scale = subject.model().unit * (contig == Contigs.Y || contig == Contigs.MT ? 2 : 1);
      double combined = acatV.log10P();
      return new RowResult(
          Outcome.TESTED,
          score.carriers(),
          scale * effect.beta(),
          scale * effect.standardError(),
          burden,
          skat,
          combined,
          new Cauchy().add(burden).add(skat).add(combined).log10P());
    }

    private Column column(int place) {
      if (columns[place] == null) {
        Score score = scores.get(place);
        double log10P;
        double widened = score.variance();
        if (linear) {
          log10P = PValues.log10StudentT(score.z() / spreadLeft(score), subject.freedom() - 1);
        } else if (Reporting.isNormal(score.z())) {
          log10P = PValues.log10Normal(score.z());
        } else {
          log10P = disease.log10P(subject, subject.gene().columns().get(place), score);
          double deviate = PValues.normalDeviate(Math.min(log10P, -1e-9));
          widened = score.score() * score.score() / (deviate * deviate);
        }
        columns[place] = new Column(score, log10P, Cauchy.cotangentOf(log10P), widened);
      }
      return requireNonNull(columns[place]);
    }

    /** The residuals' standard deviation, with the column in the model. */
    private double spreadLeft(Score score) {
      double squares = subject.fit().squares;
      double left = Math.max(squares - score.z() * score.z(), 1e-14 * squares);
      return Math.sqrt(left / (subject.freedom() - 1));
    }

    private Result effect(int place) {
      Score score = scores.get(place);
      Result result = new Result();
      if (linear) {
        double spread = spreadLeft(score);
        result.setScore(score.score() / (spread * spread), score.variance() / (spread * spread), 0);
        return result;
      }
      result.setScore(score.score(), score.variance(), 0);
      if (!Reporting.isNormal(score.z())) {
        result.setLog10P(column(place).log10P());
        disease.setEffect(subject, subject.gene().columns().get(place), score, result);
      }
      return result;
    }

    private double skat(Gene.Row row, int[] live) {
      setCovariance(row, live);
      double[] factors = new double[live.length];
      Arrays.fill(factors, 1);
      double scale = linear ? subject.fit().squares / subject.freedom() : widen(row, live, factors);
      double statistic = 0;
      for (int j = 0, at = 0; j < live.length; j++) {
        int place = row.parts()[live[j]];
        double weight = weightOf(subject.gene().columns().get(place).frequency());
        double weighted = weight * scores.get(place).score();
        statistic += weighted * weighted;
        factors[j] *= weight;
        for (int k = 0; k <= j; k++) {
          covariance[at++] *= factors[j] * factors[k];
        }
      }
      return Skat.log10P(
          statistic / scale,
          covariance,
          live.length,
          linear ? LINEAR_SKAT_ERROR : DISEASE_SKAT_ERROR);
    }

    /** Sets what each column's deviation is raised by, and returns what all variances are. */
    private double widen(Gene.Row row, int[] live, double[] factors) {
      double total = 0;
      for (int j = 0, at = 0; j < live.length; j++, at++) {
        Column column = column(row.parts()[live[j]]);
        factors[j] = Math.sqrt(Math.max(1, column.widened() / column.score().variance()));
        double sum = 0;
        for (int k = 0; k < j; k++) {
          sum += covariance[at++] * factors[k];
        }
        total += factors[j] * (2 * sum + factors[j] * covariance[at]);
      }
      return scores.get(row.plain()).varies()
          ? Math.max(1, column(row.plain()).widened() / total)
          : 1;
    }

    /** GᵀWG, less what the covariates explain. */
    private void setCovariance(Gene.Row row, int[] live) {
      int entries = Skat.at(live.length, 0);
      if (covariance.length < entries) {
        covariance = new double[entries];
      }
      double[][] byTerm = new double[sums.rows.terms()][live.length];
      int[] placeOfPart = new int[row.parts().length];
      Arrays.fill(placeOfPart, -1);
      double[] line = new double[live.length];
      for (int j = 0; j < live.length; j++) {
        placeOfPart[live[j]] = j;
        Score score = scores.get(row.parts()[live[j]]);
        Arrays.fill(line, 0, j, 0);
        for (int term = 0; term < byTerm.length; term++) {
          double own = score.whitened()[term];
          double[] others = byTerm[term];
          others[j] = own;
          for (int k = 0; k < j; k++) {
            line[k] -= own * others[k];
          }
        }
        line[j] = score.variance();
        System.arraycopy(line, 0, covariance, Skat.at(j, 0), j + 1);
      }
      for (Gene.Overlap overlap : row.overlaps()) {
        addOverlap(overlap, placeOfPart);
      }
    }

    private void addOverlap(Gene.Overlap overlap, int[] placeOfPart) {
      double weight = sums.weightOf(overlap.group());
      for (int a = 1; a < overlap.parts().length; a++) {
        int j = placeOfPart[overlap.parts()[a]];
        for (int b = 0; j >= 0 && b < a; b++) {
          int k = placeOfPart[overlap.parts()[b]];
          if (k >= 0) {
            covariance[Skat.at(j, k)] += weight * overlap.values()[a] * overlap.values()[b];
          }
        }
      }
    }
  }

  /** (1 − f)²⁴, the density of Beta(1, 25) but for a constant. */
  private static double weightOf(double frequency) {
    double cube = (1 - frequency) * (1 - frequency) * (1 - frequency);
    double sixth = cube * cube;
    return (sixth * sixth) * (sixth * sixth);
  }
}

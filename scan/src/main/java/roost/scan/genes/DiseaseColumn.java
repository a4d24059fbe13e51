package roost.scan.genes;

import java.util.Arrays;
import java.util.stream.IntStream;
import roost.scan.genes.GroupSums.Score;
import roost.scan.stats.Exponential;
import roost.scan.stats.FewCarriers;
import roost.scan.stats.Result;
import roost.scan.stats.Saddlepoint;
import roost.scan.stats.SubsetFirth;
import roost.scan.stats.Vectors;
import roost.scan.sums.Design;

/**
 * A case/control column's corrected P, and Firth's effect. Each comes from the carriers alone where
 * its error figure allows, and otherwise from all of the set's samples. Not thread-safe.
 */
final class DiseaseColumn {
  /** A third of the stated accuracy of log₁₀ P. */
  private static final double P_ERROR = 0.05;

  private static final double P_ERROR_SHARE = 0.01;

  /** Three fifths of the stated accuracy of BETA, in standard errors and as a share. */
  private static final double BETA_ERROR = 0.15;

  private static final double BETA_ERROR_SHARE = 0.03;

  /** The share of the information that the covariates may take, once they move too. */
  private static final double MOST_SHARED = 0.1;

  /** A sample with less weight may be in a group without cases. */
  private static final double CERTAIN = 1e-12;

  /** The share of the information that such carriers may add. */
  private static final double MOST_REVIVED = 0.05;

  private static final int MOST_STEPS = 100;

  private final GeneStudy study;
  private final Design design;
  private final GroupSums sums;
  private final Runnable progress;
  private final Terms terms = new Terms();

  DiseaseColumn(GeneStudy study, GroupSums sums, Runnable progress) {
    this.study = study;
    this.sums = sums;
    this.progress = progress;
    design = study.covariates().design();
  }

  double log10P(Subject subject, Gene.Column column, Score score) {
    if (score.carriers() <= FewCarriers.MOST) {
      FewCarriers few = new FewCarriers();
      forCarriers(subject, column, (i, g) -> few.add(g, sums.odds[i] > 0, Math.abs(sums.odds[i])));
      return few.log10P(0);
    }
    double[] slopes = takeCarriers(subject, column, score);
    Saddlepoint.Tails tails = new Saddlepoint(terms, score.variance()).tails(score.score());
    if (tails.error() <= P_ERROR - P_ERROR_SHARE * tails.log10P()) {
      return tails.log10P();
    }
    progress.run();
    int[] slots = subject.model().slotsOf(subject.gene());
    double[] copies = copiesOf(subject, column, slots);
    double[] shift = subject.fit().shift;
    terms.clear();
    for (int i = 0; i < slots.length; i++) {
      double move = shift.length == 0 ? 0 : design.predict(slots[i], shift);
      terms.add(
          copies[i] - design.predict(slots[i], slopes),
          Odds.moved(subject.values()[slots[i]], move));
    }
    return new Saddlepoint(terms, score.variance()).tails(score.score()).log10P();
  }

  @FunctionalInterface
  private interface CarrierTaker {
    void take(int carrier, int copies);
  }

  private void forCarriers(Subject subject, Gene.Column column, CarrierTaker taker) {
    Gene gene = subject.gene();
    for (int at = 0; at < column.groups().length; at++) {
      int group = column.groups()[at];
      for (int i = gene.groupStart(group); i < gene.groupEnds()[group]; i++) {
        if (sums.odds[i] != 0) {
          taker.take(i, column.values()[at]);
        }
      }
    }
  }

  /** Makes the carriers' terms, and returns the column's regression on the covariates. */
  private double[] takeCarriers(Subject subject, Gene.Column column, Score score) {
    double[] coefficients = new double[score.whitened().length];
    subject.fit().equations.solve(score.whitened(), coefficients);
    terms.clear();
    forCarriers(
        subject, column, (i, g) -> terms.add(g - sums.rows.predict(i, coefficients), sums.odds[i]));
    terms.setRest(score.variance(), study.mostPredicted(coefficients));
    return coefficients;
  }

  private double[] copiesOf(Subject subject, Gene.Column column, int[] slots) {
    double[] copies = new double[slots.length];
    int[] carriers = subject.gene().slots();
    forCarriers(subject, column, (i, g) -> copies[Arrays.binarySearch(slots, carriers[i])] = g);
    return copies;
  }

  /** Sets BETA and SE of a result that has its P. */
  void setEffect(Subject subject, Gene.Column column, Score score, Result result) {
    var _ = takeCarriers(subject, column, score);
    if (!setQuickEffect(subject, column, score, result)) {
      int[] slots = subject.model().slotsOf(subject.gene());
      Result firth =
          SubsetFirth.fit(
              study.covariates(),
              slot -> subject.values()[slot] > 0,
              subject.model().offsets(slots, subject.values()),
              slots,
              copiesOf(subject, column, slots),
              progress);
      result.setEffect(firth.beta(), firth.standardError(), score.score());
    }
  }

  /** Moves the log odds along the adjusted genotype, and then asks what the covariates would do. */
  private boolean setQuickEffect(Subject subject, Gene.Column column, Score score, Result result) {
    double beta = 0;
    double information = score.variance();
    double step = Double.POSITIVE_INFINITY;
    for (int steps = 0; step * step * information > 1e-5; steps++) {
      if (steps == MOST_STEPS) {
        return false;
      }
      double slope = score.score() - beta * terms.restVariance;
      double skew = 0;
      double squares = 0;
      information = terms.restVariance;
      for (int i = 0; i < terms.size; i++) {
        double a = terms.adjusted[i];
        double before = Math.abs(terms.odds[i]);
        double after = before * Exponential.of(beta * a);
        double ifControl = 1 / (1 + after);
        double own = after * ifControl * ifControl * a * a;
        slope -= a * (after - before) * ifControl / (1 + before);
        information += own;
        skew += own * a * (2 * ifControl - 1);
        squares += own * own;
      }
      step = (slope + skew / (2 * information)) / (information + squares / information);
      beta += Math.clamp(step, -1, 1);
    }

    double[] pull = covariateSums(subject, column, beta, true);
    double[] shared = covariateSums(subject, column, beta, false);
    double correction = -Vectors.dot(shared, pull) / information;
    double taken = Vectors.dot(shared, shared) / information;
    // The penalty gives everyone's leverage half a case, which the carriers get more of as they
    // move.
    double ofPenalty =
        Math.max(
                subject.fit().equations.rank() / subject.fit().weight,
                Vectors.dot(score.whitened(), score.whitened()) / (score.weight() * score.weight()))
            / 2;
    double ofOthers = terms.errorAt(beta) * 3 / Math.max(1e-9, Math.abs(beta)) / information;
    double error = 1 / Math.sqrt(information * (1 - taken));
    double revived = revivedInformation(subject, column, beta) / information;
    if (!(taken <= MOST_SHARED
        && revived <= MOST_REVIVED
        && Math.abs(correction) / 2 + ofPenalty + ofOthers + revived
            <= Math.max(BETA_ERROR * error, BETA_ERROR_SHARE * Math.abs(beta)))) {
      return false;
    }
    result.setEffect(beta + correction, error, score.score());
    return true;
  }

  /**
   * Firth's fit gives a group without cases half a case, which the quick fit leaves out. This is
   * about what its carriers would then add, with a level's certain samples taken as one group.
   */
  private double revivedInformation(Subject subject, Gene.Column column, double beta) {
    double[] byLevel = new double[design.layout().levels()];
    int[] carriers = subject.gene().slots();
    forCarriers(
        subject,
        column,
        (i, g) -> {
          if (sums.weights[i] < CERTAIN) {
            byLevel[design.level(carriers[i])] += g * g * Exponential.of(Math.abs(beta) * g) / 2;
          }
        });
    if (Arrays.stream(byLevel).allMatch(sum -> sum == 0)) {
      return 0;
    }
    int[] sizes = new int[byLevel.length];
    for (int slot : subject.model().slotsOf(subject.gene())) {
      sizes[design.level(slot)] += Odds.weight(subject.values()[slot]) < CERTAIN ? 1 : 0;
    }
    return IntStream.range(0, sizes.length)
        .mapToDouble(level -> byLevel[level] / Math.max(1, sizes[level]))
        .sum();
  }

  /**
   * L⁻¹ of what an effect does to the carriers beyond the first order.
   *
   * @param ofScore whether to the covariates' score, or to their information shared with the effect
   */
  private double[] covariateSums(
      Subject subject, Gene.Column column, double beta, boolean ofScore) {
    Gene gene = subject.gene();
    double[] changes = new double[gene.slots().length];
    double[] vector = new double[sums.rows.terms()];
    int term = 0;
    for (int group : column.groups()) {
      for (int i = gene.groupStart(group); i < gene.groupEnds()[group]; i++) {
        if (sums.odds[i] != 0) {
          double a = terms.adjusted[term++];
          double after = sums.odds[i] * Exponential.of(beta * a);
          changes[i] =
              ofScore
                  ? Odds.residual(after) - Odds.residual(sums.odds[i]) + sums.weights[i] * beta * a
                  : (Odds.weight(after) - sums.weights[i]) * a;
        }
      }
      sums.rows.addWeighted(gene.groupStart(group), gene.groupEnds()[group], changes, vector, 0);
    }
    subject.fit().equations.whiten(vector);
    return vector;
  }
}

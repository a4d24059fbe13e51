package roost.scan.genes;

import java.util.List;
import roost.scan.genes.GroupSums.Score;

/**
 * Tells whether a row needs an {@link OwnFit}, by how far its gaps and small levels could move the
 * P values of the shared model. No size of a gap or a level decides, only that sum over the row. So
 * its answers on the two sides of the line differ by about as much as P's stated accuracy.
 */
final class Distortion {
  /** What may happen to the natural logarithm of a column's P: this, and a share of it. */
  private static final double ALLOWED = 0.2;

  private static final double ALLOWED_SHARE = 0.02;

  /** A smaller Z counts as this, so that BETA is right in every row. */
  private static final double LEAST_Z = 2;

  /** SKAT's mean may move by so many of its deviations. */
  private static final double ALLOWED_IN_SKAT = 0.1;

  private final Subject subject;
  private final List<Score> scores;
  private final GapSums gaps;
  private final double residualVariance;

  /** Of the samples that the set covers. */
  private final double usableShare;

  Distortion(Subject subject, List<Score> scores, GapSums gaps) {
    this.subject = subject;
    this.scores = scores;
    this.gaps = gaps;
    residualVariance = subject.model().linear ? subject.variance() : 1;
    int covered = subject.values().length - subject.gene().uncovered().cardinality();
    usableShare = (double) subject.fit().samples / covered;
  }

  boolean matters(Gene.Row row) {
    double moved = 0;
    double squares = 0;
    for (int place : row.parts()) {
      if (scores.get(place).varies()) {
        if (movesP(place)) {
          return true;
        }
        double weight = subject.gene().columns().get(place).weight();
        double variance = weight * weight * scores.get(place).variance();
        moved += variance * (bias(place) * bias(place) + spread(place));
        squares += variance * variance;
      }
    }
    return moved > ALLOWED_IN_SKAT * Math.sqrt(2 * squares)
        || (scores.get(row.burden()).varies() && movesP(row.burden()));
  }

  private boolean movesP(int place) {
    double z = Math.abs(scores.get(place).z()) / Math.sqrt(residualVariance);
    double judged = Math.max(z, LEAST_Z);
    double excess = spread(place) + scores.get(place).shortfall();
    return judged * Math.abs(bias(place)) + judged * judged / 2 * excess
        > ALLOWED + ALLOWED_SHARE * z * z / 2;
  }

  /** In deviations of the score. */
  private double bias(int place) {
    double moved = gaps.scoreOf(subject.gene().columns().get(place));
    return moved == 0
        ? 0
        : moved * enrichment(place) / Math.sqrt(scores.get(place).variance() * residualVariance);
  }

  /**
   * How many times as common a column's carriers are among those who have the phenotype, and at
   * least 1. The gaps' means are of all samples, and no covariate need mark a substudy.
   */
  private double enrichment(int place) {
    Gene gene = subject.gene();
    int carriers = 0;
    for (Sparse.Cursor entry = gene.columns().get(place).byGroup().cursor(); entry.next(); ) {
      carriers += gene.groupEnds()[entry.place] - gene.groupStart(entry.place);
    }
    return Math.max(1, scores.get(place).carriers() / (carriers * usableShare));
  }

  /** As a share of V. */
  private double spread(int place) {
    return gaps.varianceOf(subject.gene().columns().get(place)) / scores.get(place).variance();
  }
}

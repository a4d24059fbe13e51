package roost.scan.genes;

import java.util.List;

/**
 * What a phenotype's residuals add up to where a set's calls are lacking. Counting a gap as 0/0
 * takes the first sum from a column's score, and the second tells how much the called samples
 * spread.
 */
final class GapSums {
  /** By the study's slots: the residuals, and their squares' excess, with 0 outside the set. */
  static final class Room {
    final float[] residuals;
    final float[] excesses;

    Room(int slots) {
      residuals = new float[slots];
      excesses = new float[slots];
    }
  }

  private final List<Lack.Sums> sums;

  /** Takes the values of a {@link Room}. A disease has no excesses, since its mean gives those. */
  private GapSums(List<Lack> lacks, float[] residuals, float[] excesses) {
    sums = lacks.stream().map(lack -> lack.sums(residuals, excesses)).toList();
  }

  /** With the residuals of a subject's shared model. */
  static GapSums of(Subject subject, Room room) {
    List<Lack> lacks = subject.gene().kits().lacks();
    boolean linear = subject.model().linear;
    if (!lacks.isEmpty()) {
      float[] residuals = room.residuals;
      subject.model().frame.copyByStudySlot(subject.values(), residuals);
      if (!linear) {
        toResiduals(residuals);
      }
      if (subject.gene().pattern() != 0) {
        keepToSet(subject, residuals);
      }
      finish(residuals, (float) (1 / subject.variance()), room.excesses);
    }
    return new GapSums(lacks, room.residuals, linear ? room.excesses : new float[0]);
  }

  /** As {@link Odds#residual}, in a form that is vectorised. */
  private static void toResiduals(float[] odds) {
    for (int slot = 0; slot < odds.length; slot++) {
      float ofCase = Math.min(1, Math.max(0, odds[slot] * Float.MAX_VALUE));
      odds[slot] = (ofCase + Math.min(0, odds[slot])) / (1 + Math.abs(odds[slot]));
    }
  }

  /** Of the fit on the set's samples only the intercept is allowed for, which is its main part. */
  private static void keepToSet(Subject subject, float[] residuals) {
    subject.gene().uncovered().stream()
        .forEach(slot -> residuals[subject.model().frame.studySlotOf(slot)] = Float.NaN);
    boolean linear = subject.model().linear;
    double sum = 0;
    for (float residual : residuals) {
      sum += Float.isNaN(residual) ? 0 : residual;
    }
    float shift = (float) (sum / subject.fit().weight);
    for (int slot = 0; slot < residuals.length; slot++) {
      float size = Math.abs(residuals[slot]);
      residuals[slot] -= linear ? shift : shift * size * (1 - size);
    }
  }

  private static void finish(float[] residuals, float perVariance, float[] excesses) {
    for (int slot = 0; slot < residuals.length; slot++) {
      float residual = residuals[slot];
      boolean isUsable = !Float.isNaN(residual);
      residuals[slot] = isUsable ? residual : 0;
      excesses[slot] = isUsable ? residual * residual * perVariance - 1 : 0;
    }
  }

  /** What a column's score would gain if its gaps counted as their means. */
  double scoreOf(Gene.Column column) {
    return column.lacked().total(place -> sums.get(place).first());
  }

  /** What its V gains, in residual variances, if its called samples spread more than the others. */
  double varianceOf(Gene.Column column) {
    double excess = -column.lacked().total(place -> sums.get(place).second());
    return Math.max(0, excess * column.usualCopies());
  }
}

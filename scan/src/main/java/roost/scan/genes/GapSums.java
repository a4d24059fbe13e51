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

  GapSums(List<Lack> lacks, Room filled) {
    sums = lacks.stream().map(lack -> lack.sums(filled.residuals, filled.excesses)).toList();
  }

  /** With the residuals of a subject's shared model. */
  static GapSums of(Subject subject, Room room) {
    List<Lack> lacks = subject.gene().kits().lacks();
    if (!lacks.isEmpty()) {
      fill(subject, room);
    }
    return new GapSums(lacks, room);
  }

  /** Of the fit on the set's samples only the intercept is allowed for, which is its main part. */
  private static void fill(Subject subject, Room room) {
    Frame frame = subject.model().frame;
    boolean linear = subject.model().linear;
    float[] residuals = room.residuals;
    float[] weights = room.excesses;
    float[] values = subject.values();
    for (int slot = 0; slot < values.length; slot++) {
      float value = values[frame.slotOf(slot)];
      float ifControl = 1 / (1 + Math.abs(value));
      float residual = linear ? value : (value > 0 ? 1 : value) * ifControl;
      float weight = linear ? 1 : Math.abs(residual) * (1 - Math.abs(residual));
      residuals[slot] = Float.isNaN(value) ? 0 : residual;
      weights[slot] = Float.isNaN(value) ? 0 : weight;
    }
    subject.gene().uncovered().stream()
        .map(frame::studySlotOf)
        .forEach(
            slot -> {
              residuals[slot] = 0;
              weights[slot] = 0;
            });
    double sum = 0;
    double total = Double.MIN_NORMAL;
    double squares = 0;
    for (int slot = 0; slot < values.length; slot++) {
      sum += residuals[slot];
      total += weights[slot];
      squares += residuals[slot] * residuals[slot];
    }
    float shift = (float) (sum / total);
    float variance = (float) (squares / total - shift * shift);
    for (int slot = 0; slot < values.length; slot++) {
      residuals[slot] -= weights[slot] * shift;
      // A disease's variance follows from its mean.
      float excess = residuals[slot] * residuals[slot] / variance - weights[slot];
      room.excesses[slot] = linear && variance > 0 ? excess : 0;
    }
  }

  /** Σer. */
  double ofLack(int place) {
    return sums.get(place).first();
  }

  /** What a column's score would gain if its gaps counted as their means. */
  double scoreOf(Gene.Column column) {
    return column.lacked().total(this::ofLack);
  }

  /** What its V gains, in residual variances, if its called samples spread more than the others. */
  double varianceOf(Gene.Column column) {
    double excess = -column.lacked().total(place -> sums.get(place).second());
    return Math.max(0, excess * column.usualCopies());
  }
}

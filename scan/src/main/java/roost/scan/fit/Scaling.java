package roost.scan.fit;

import static roost.scan.fit.Places.STRIP;

/** The means and spreads of a phenotype's columns, among the samples that have it. */
final class Scaling {
  /** A column with less than this share of its squares around its mean is constant. */
  private static final double CONSTANT = 1e-10;

  private final Outcome outcome;
  private final double[] sums;
  private final double[] squares;
  private int samples;

  Scaling(int columns, Outcome outcome) {
    this.outcome = outcome;
    sums = new double[columns];
    squares = new double[columns];
  }

  /** Takes the strip that starts at a place. */
  void add(float[] strip, int place) {
    int[] lanes = new int[STRIP];
    int count = 0;
    for (int lane = 0; lane < STRIP; lane++) {
      lanes[count] = lane;
      count += outcome.has(place + lane) ? 1 : 0;
    }
    samples += count;
    for (int column = 0; column < sums.length; column++) {
      double sum = 0;
      double square = 0;
      for (int i = 0; i < count; i++) {
        double value = strip[column * STRIP + lanes[i]];
        sum += value;
        square += value * value;
      }
      sums[column] += sum;
      squares[column] += square;
    }
  }

  double mean(int column) {
    return sums[column] / samples;
  }

  /** What gives a centred column a variance of 1, or 0 if it is constant. */
  double scale(int column) {
    double around = squares[column] - sums[column] * mean(column);
    return around > CONSTANT * squares[column] ? Math.sqrt((samples - 1) / around) : 0;
  }
}

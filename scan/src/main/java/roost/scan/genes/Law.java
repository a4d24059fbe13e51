package roost.scan.genes;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import roost.scan.stats.PValues;

/** A distribution whose mean is 0, as rising points with their chances. Immutable. */
final class Law {
  /** A table has the values for normal deviates up to this on both sides. */
  static final int REACH = 8;

  static final int STEPS_PER_DEVIATION = 32;
  static final int TABLE = 2 * REACH * STEPS_PER_DEVIATION;

  /** A point with less lies beyond any table. */
  private static final double LEAST_CHANCE = 1e-17;

  /** The chance of a deviate below the middle of each step of a table's lower half. */
  private static final double[] BELOW =
      IntStream.range(0, TABLE / 2)
          .mapToDouble(step -> REACH - (step + 0.5) / STEPS_PER_DEVIATION)
          .map(z -> StrictMath.pow(10, PValues.log10Normal(z)) / 2)
          .toArray();

  final double variance;

  private final double[] points;
  private final double[] chances;

  /** Takes rising points, and amounts that go with their chances. */
  private Law(double[] given, double[] amounts) {
    double total = Arrays.stream(amounts).sum();
    int[] kept =
        IntStream.range(0, amounts.length).filter(i -> amounts[i] > LEAST_CHANCE * total).toArray();
    chances = Arrays.stream(kept).mapToDouble(i -> amounts[i] / total).toArray();
    double mean = Arrays.stream(kept).mapToDouble(i -> amounts[i] / total * given[i]).sum();
    points = Arrays.stream(kept).mapToDouble(i -> given[i] - mean).toArray();
    variance = IntStream.range(0, kept.length).mapToDouble(this::squareOf).sum();
  }

  private double squareOf(int point) {
    return chances[point] * points[point] * points[point];
  }

  /** That of some weighted values, of which it passes over each NaN. */
  static Law of(int count, IntToDoubleFunction values, IntToDoubleFunction weights) {
    double squares = 0;
    int known = 0;
    for (int i = 0; i < count; i++) {
      double value = values.applyAsDouble(i);
      squares += Double.isNaN(value) ? 0 : value * value;
      known += Double.isNaN(value) ? 0 : 1;
    }
    Bins bins = new Bins(squares / known);
    for (int i = 0; i < count; i++) {
      double value = values.applyAsDouble(i);
      if (!Double.isNaN(value)) {
        bins.add(value, weights.applyAsDouble(i));
      }
    }
    return bins.law();
  }

  /** That of the number of cases among samples with these chances. */
  static Law ofCases(double[] ofSamples) {
    double[] ofCounts = new double[ofSamples.length + 2];
    ofCounts[0] = 1;
    int least = 0;
    int most = 0;
    for (double chance : ofSamples) {
      ofCounts[++most] = 0;
      for (int count = most; count > least; count--) {
        ofCounts[count] += chance * (ofCounts[count - 1] - ofCounts[count]);
      }
      ofCounts[least] *= 1 - chance;
      least += ofCounts[least] < LEAST_CHANCE * LEAST_CHANCE ? 1 : 0;
      most -= ofCounts[most] < LEAST_CHANCE * LEAST_CHANCE ? 1 : 0;
    }
    return new Law(
        IntStream.rangeClosed(least, most).asDoubleStream().toArray(),
        Arrays.copyOfRange(ofCounts, least, most + 1));
  }

  /** That of the sum of a draw from each. */
  Law plus(Law other) {
    Bins bins = new Bins(variance + other.variance);
    for (int i = 0; i < points.length; i++) {
      for (int j = 0; j < other.points.length; j++) {
        bins.add(points[i] + other.points[j], chances[i] * other.chances[j]);
      }
    }
    return bins.law();
  }

  /** For each step of a normal deviate, the value of the same rank. */
  float[] table() {
    float[] table = new float[TABLE];
    // Each tail is summed from its end, which keeps the digits of its chances.
    for (int sign = -1; sign <= 1 && points.length > 0; sign += 2) {
      int point = sign < 0 ? 0 : points.length - 1;
      double passed = chances[point];
      for (int step = 0; step < BELOW.length; step++) {
        while (passed < BELOW[step]) {
          point -= sign;
          passed += chances[point];
        }
        table[sign < 0 ? step : TABLE - 1 - step] = (float) points[point];
      }
    }
    return table;
  }

  /** Gathers values at the means of bins, which are wider the farther out they lie. */
  private static final class Bins {
    /** Sixteen to each doubling of one more than the deviations, up to 4,095 of those. */
    private static final int SIDE = 16 * 12;

    private static final int SHIFT = 48;
    private static final long FIRST = Double.doubleToRawLongBits(1) >>> SHIFT;

    private final double perDeviation;
    private final double[] amounts = new double[2 * SIDE];
    private final double[] sums = new double[2 * SIDE];

    Bins(double variance) {
      perDeviation = variance > 0 ? 1 / Math.sqrt(variance) : 0;
    }

    void add(double value, double amount) {
      long bits = Double.doubleToRawLongBits(1 + Math.abs(value) * perDeviation);
      int away = (int) Math.min((bits >>> SHIFT) - FIRST, SIDE - 1);
      int bin = value < 0 ? SIDE - 1 - away : SIDE + away;
      amounts[bin] += amount;
      sums[bin] += amount * value;
    }

    Law law() {
      Arrays.setAll(sums, bin -> amounts[bin] > 0 ? sums[bin] / amounts[bin] : 0);
      return new Law(sums, amounts);
    }
  }
}

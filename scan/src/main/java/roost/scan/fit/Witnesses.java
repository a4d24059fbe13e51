package roost.scan.fit;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The values that some of a model's samples had in one column, to compare one by one with a later
 * table's. See journal/model-fits-table.md. Immutable.
 */
final class Witnesses {
  /** So many values may have been corrected, however few are left to compare. */
  static final int FEW = 5;

  /** Below the median, at it and above it, so that few cases or a rare level have their own. */
  private static final int MOST_ON_A_SIDE = 1024;

  /** Those that still have a value: what it was, and what it is. */
  @SuppressWarnings("ArrayRecordComponent")
  record Pairs(double[] then, double[] now) {}

  private final int[] samples;
  private final float[] values;

  private Witnesses(int[] samples, float[] values) {
    this.samples = samples;
    this.values = values;
  }

  /** Takes a value or NaN for each of the model's samples. */
  static Witnesses of(double[] column) {
    int[] samples = Arrays.stream(sides(column)).flatMapToInt(Witnesses::someOf).sorted().toArray();
    float[] values = new float[samples.length];
    for (int i = 0; i < samples.length; i++) {
      values[i] = (float) column[samples[i]];
    }
    return new Witnesses(samples, values);
  }

  private static IntStream someOf(int[] side) {
    return side.length <= MOST_ON_A_SIDE
        ? Arrays.stream(side)
        : new Random(0).ints(0, side.length).distinct().limit(MOST_ON_A_SIDE).map(i -> side[i]);
  }

  /** The indexes of the values below the median, at it, and above it. */
  static int[][] sides(double[] values) {
    double median = median(values);
    return IntStream.of(-1, 0, 1)
        .mapToObj(
            sign ->
                IntStream.range(0, values.length)
                    .filter(i -> Math.signum(values[i] - median) == sign)
                    .toArray())
        .toArray(int[][]::new);
  }

  static double median(double[] values) {
    double[] sorted = Arrays.stream(values).filter(v -> !Double.isNaN(v)).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  /** Takes a value or NaN for each of the model's samples. */
  Pairs beside(double[] column) {
    int[] left =
        IntStream.range(0, samples.length).filter(i -> !Double.isNaN(column[samples[i]])).toArray();
    return new Pairs(
        Arrays.stream(left).mapToDouble(i -> values[i]).toArray(),
        Arrays.stream(left).mapToDouble(i -> column[samples[i]]).toArray());
  }

  void write(DataOutput out) throws IOException {
    Binary.writeInts(samples, out);
    Binary.writeFloats(values, out);
  }

  static Witnesses read(DataInput in) throws IOException {
    return new Witnesses(Binary.readInts(in), Binary.readFloats(in));
  }
}

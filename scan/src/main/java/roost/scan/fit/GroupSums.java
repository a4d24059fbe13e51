package roost.scan.fit;

import static roost.scan.fit.CovariateCheck.MOST_SHIFT;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import roost.scan.stats.Vectors;

/**
 * What a model keeps of a column, to compare with a later table's: noisy sums over groups of
 * samples, from which nobody's value can be read. The rows that a table has lost only add noise,
 * however they were chosen. See journal/model-fits-table.md. Thread-safe.
 *
 * <p>Each column here has a value or NaN for each of the model's samples.
 */
final class GroupSums {
  private static final int GROUP_SIZE = 10;
  private static final int MOST_GROUPS = 8192;

  /** By such a share may the scale differ, as it seems to after some values are corrected. */
  private static final double MOST_DRIFT = 0.1;

  /** So many values may lie far outside the old range. */
  private static final int FEW = 5;

  /** A slope outside this and its inverse must be ruled out. */
  private static final double LEAST_SLOPE = 0.75;

  /** The same for a variance, where few rows are lost. */
  private static final double LEAST_VARIANCE = 0.65;

  /** Chance exceeds each bound on the sums' misfit less often than once in e to this. */
  private static final double RARELY = 9;

  /** The share of a column's squares that corrections may change. */
  private static final double CORRECTED = 0.05;

  /** So many of the most extreme values may have come or gone. */
  private static final int EXTREMES = 3;

  private final Extent extent;

  /** How many samples had a value. */
  private final int samples;

  private final float[] sums;

  /** A check takes several sums in a row, and drawing them costs more than all else. */
  private WeakReference<int[]> members = new WeakReference<>(null);

  private GroupSums(Extent extent, int samples, float[] sums) {
    this.extent = extent;
    this.samples = samples;
    this.sums = sums;
  }

  static GroupSums of(double[] column, Random secret) {
    Extent extent = Extent.of(column);
    double[] standard = extent.standard(column);
    double noise = noiseFor(standard);
    int samples = Extent.count(column);
    int groups = Math.min(MOST_GROUPS, samples / GROUP_SIZE);
    GroupSums made = new GroupSums(extent, samples, new float[groups]);
    double[] exact = made.sumsOf(standard);
    for (int group = 0; group < groups; group++) {
      made.sums[group] = (float) (exact[group] + noise * secret.nextGaussian());
    }
    return made;
  }

  /** As large as the values that make up most of the variance: one case, for a rare disease. */
  private static double noiseFor(double[] standard) {
    int count = Extent.count(standard);
    return count == 0 ? 1 : Math.sqrt(Extent.sumOfPowers(standard, 0, 4) / count);
  }

  double[] standard(double[] column) {
    return extent.standard(column);
  }

  /** Each sample is added or subtracted. Its group and sign depend only on its number. */
  private double[] sumsOf(double[] column) {
    return sumsOf(column, DoubleUnaryOperator.identity());
  }

  /** Of some function of the values. The fetches come first, so that many are under way. */
  private double[] sumsOf(double[] column, DoubleUnaryOperator term) {
    int[] drawn = members(column.length);
    double[] values = new double[drawn.length];
    for (int i = 0; i < drawn.length; i++) {
      values[i] = column[drawn[i] ^ (drawn[i] >> 31)];
    }
    double[] totals = new double[sums.length];
    for (int i = 0, group = 0; i < drawn.length; i++) {
      double value = term.applyAsDouble(values[i]);
      totals[group] += Double.isNaN(value) ? 0 : value * (drawn[i] >> 31 | 1);
      group = group + 1 == totals.length ? 0 : group + 1;
    }
    return totals;
  }

  /** In the order of their draws, and complemented if they are subtracted. */
  private synchronized int[] members(int all) {
    int[] drawn = members.get();
    if (drawn == null) {
      drawn = new int[(int) ((long) sums.length * GROUP_SIZE * all / Math.max(1, samples))];
      int[] undrawn = IntStream.range(0, all).toArray();
      Random draws = new Random(0);
      for (int i = 0; i < drawn.length; i++) {
        int at = i + draws.nextInt(all - i);
        drawn[i] = draws.nextBoolean() ? undrawn[at] : ~undrawn[at];
        undrawn[at] = undrawn[i];
      }
      members = new WeakReference<>(drawn);
    }
    return drawn;
  }

  /** Whether the column has another scale, origin or order, beyond doubt. */
  boolean differFrom(double[] column) {
    double[] standard = extent.standard(column);
    // One site's new unit changes few values, but corrections don't go so far out.
    return extent.countFarOut(column) > FEW
        || slopeOn(standard).misses(1, MOST_DRIFT)
        || shiftTo(standard).misses(0, MOST_SHIFT);
  }

  /**
   * Whether a covariate that doesn't {@link #differFrom differ} would have, had it changed. That of
   * a level can have no other scale.
   */
  boolean vouchFor(double[] column, boolean isLevel) {
    double[] standard = extent.standard(column);
    double[] distinct = Extent.present(standard).distinct().limit(3).toArray();
    if (distinct.length == 0 || areExplainedBy(standard)) {
      return distinct.length > 0;
    }
    // The two standard values of a flag multiply to -1.
    if (isLevel || (distinct.length == 2 && Math.abs(distinct[0] * distinct[1] + 1) < 1e-6)) {
      return distinct.length == 1
          || CovariateCheck.isRare(distinct[0])
          || slopeOn(standard).isSurelyPositive();
    }
    return shiftTo(standard).isSurelyBetween(-2 * MOST_SHIFT, 2 * MOST_SHIFT)
        && (distinct.length == 1
            || slopeOn(standard).isSurelyBetween(LEAST_SLOPE, 1 / LEAST_SLOPE));
  }

  /** Whether both the misfit and the slope show that these values are the old ones. */
  boolean areSurelyOf(double[] column) {
    double[] standard = extent.standard(column);
    return areExplainedBy(standard)
        && slopeOn(standard).isSurelyBetween(LEAST_SLOPE, 1 / LEAST_SLOPE);
  }

  /** Takes values in the unit of the fit. */
  boolean areExplainedByRaw(double[] column) {
    return areExplainedBy(extent.standard(column));
  }

  /**
   * Whether nearly all samples are left, with the old mean and spread, and miss the sums by no more
   * than their noise. This needs fewer samples than a slope, whose error must be estimated.
   */
  boolean areExplainedBy(double[] standard) {
    int count = Extent.count(standard);
    double kept = Math.min(1, (double) count / samples);
    if (!(kept >= Verdict.NEARLY_ALL)) {
      return false;
    }
    double mean = Extent.sumOfPowers(standard, 0, 1) / count;
    double squares = Extent.sumOfPowers(standard, mean, 2);
    double ofAFew = EXTREMES * extent.largestSquare();
    if (Math.abs(mean) > MOST_SHIFT + Math.sqrt((1 - kept) / kept)
        || squares + Math.min(ofAFew, (1 - kept) * samples * extent.largestSquare())
            < LEAST_VARIANCE * count
        || squares > Math.max(count / LEAST_VARIANCE, count + ofAFew)) {
      return false;
    }
    double moved = Math.abs(squares / samples - 1);
    double noise = Extent.sumOfPowers(standard, mean, 4) / count + moved * extent.largestSquare();
    double variance = noise + GROUP_SIZE * (moved + CORRECTED);
    double[] now = sumsOf(standard, z -> z - mean);
    double[] misfit = IntStream.range(0, now.length).mapToDouble(g -> now[g] - sums[g]).toArray();
    // Laurent and Massart's bound on a chi-square, and Chernoff's on a normal deviate.
    double most = sums.length + 2 * Math.sqrt(RARELY * sums.length) + 2 * RARELY;
    return Vectors.dot(misfit, misfit) <= most * variance
        && Vectors.dot(misfit, now) <= Math.sqrt(2 * RARELY * variance * Vectors.dot(now, now));
  }

  /** How the old values, in standard deviations, rise with these. */
  Slope slopeOn(double[] column) {
    // Values that were filled in since are in no sum, and would flatten the slope.
    double grown = Math.max(1, shareLeftIn(column));
    double[] then =
        IntStream.range(0, sums.length).mapToDouble(group -> grown * sums[group]).toArray();
    return Slope.of(then, sumsOf(column), signs(column, true), signs(column, false));
  }

  double shareLeftIn(double[] column) {
    return (double) Extent.count(column) / samples;
  }

  private Slope shiftTo(double[] standard) {
    double[] changes = sumsOf(standard);
    Arrays.setAll(changes, group -> changes[group] - sums[group]);
    return Slope.of(changes, signs(standard, true), signs(standard, false));
  }

  /** These stand for the mean of the samples that have a value, or of those that don't. */
  private double[] signs(double[] column, boolean present) {
    return sumsOf(column, v -> Double.isNaN(v) == present ? 0 : 1);
  }

  void write(DataOutput out) throws IOException {
    extent.write(out);
    out.writeInt(samples);
    Binary.writeFloats(sums, out);
  }

  static GroupSums read(DataInput in) throws IOException {
    return new GroupSums(Extent.read(in), in.readInt(), Binary.readFloats(in));
  }
}

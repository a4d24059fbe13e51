package roost.scan.tails;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import roost.scan.stats.Vectors;

/**
 * Each stratum's residuals, as shares of a few dozen points. A residual between two points is
 * divided between them, which keeps its mean and can only widen a tail. Immutable.
 */
final class Pools {
  /** Neighbouring points are at most so many {@link Bins} apart, unless nothing lies between. */
  private static final int WIDEST = 4;

  /** In order. */
  final double[] points;

  /** By stratum, and then by point. */
  final float[][] shares;

  final int[] sizes;

  /** Each stratum's mean r². */
  final double[] variances;

  /**
   * Takes residuals that are not all 0, and each one's stratum.
   *
   * @param rank the degrees of freedom that their fit has taken, for which they are scaled up
   */
  static Pools of(double[] residuals, byte[] strata, int count, int rank) {
    double scale = Math.sqrt((double) residuals.length / Math.max(1, residuals.length - rank));
    double deviation = scale * Math.sqrt(Vectors.dot(residuals, residuals) / residuals.length);
    Histogram histogram = new Histogram(count, deviation);
    for (int i = 0; i < residuals.length; i++) {
      histogram.add(strata[i], scale * residuals[i], 1);
    }
    return new Pools(histogram);
  }

  /**
   * Takes how many samples of each stratum have each value, and takes out their means.
   *
   * @param deviation about that of the strata that matter
   */
  static Pools centred(double[] values, int[][] counts, double[] means, double deviation) {
    Histogram histogram = new Histogram(counts.length, deviation);
    for (int stratum = 0; stratum < counts.length; stratum++) {
      int size = Arrays.stream(counts[stratum]).sum();
      double scale = Math.sqrt((double) size / Math.max(1, size - 1));
      for (int i = 0; i < values.length; i++) {
        if (counts[stratum][i] > 0) {
          histogram.add(stratum, scale * (values[i] - means[stratum]), counts[stratum][i]);
        }
      }
    }
    return new Pools(histogram);
  }

  private Pools(Histogram histogram) {
    sizes = histogram.sizes;
    variances = histogram.squares;
    points = histogram.points();
    shares = new float[sizes.length][];
    for (int stratum = 0; stratum < sizes.length; stratum++) {
      variances[stratum] /= Math.max(1, sizes[stratum]);
      shares[stratum] = histogram.shares(stratum, points, sizes[stratum]);
    }
  }

  int count() {
    return sizes.length;
  }

  /** The largest size of a residual. */
  double farthest() {
    return Math.max(-points[0], points[points.length - 1]);
  }

  /** The mean r² of all samples. */
  double variance() {
    double sum = 0;
    for (int stratum = 0; stratum < sizes.length; stratum++) {
      sum += sizes[stratum] * variances[stratum];
    }
    return sum / Arrays.stream(sizes).sum();
  }

  private static final class Histogram {
    private final double perDeviation;
    private final int[] totals = new int[Bins.COUNT];
    private final double[] least = new double[Bins.COUNT];
    private final double[] most = new double[Bins.COUNT];
    private final int[][] counts;
    private final double[][] sums;
    final int[] sizes;
    final double[] squares;

    Histogram(int strata, double deviation) {
      perDeviation = 1 / deviation;
      sizes = new int[strata];
      squares = new double[strata];
      counts = new int[strata][Bins.COUNT];
      sums = new double[strata][Bins.COUNT];
      Arrays.fill(least, Double.POSITIVE_INFINITY);
      Arrays.fill(most, Double.NEGATIVE_INFINITY);
    }

    void add(int stratum, double value, int count) {
      sizes[stratum] += count;
      squares[stratum] += count * value * value;
      int bin = Bins.of(value * perDeviation);
      totals[bin] += count;
      counts[stratum][bin] += count;
      sums[stratum][bin] += count * value;
      if (value < least[bin]) {
        least[bin] = value;
      }
      if (value > most[bin]) {
        most[bin] = value;
      }
    }

    double[] points() {
      DoubleStream.Builder points = DoubleStream.builder();
      addPoints(0, 1, least, most, points);
      addPoints(Bins.COUNT - 1, -1, most, least, points);
      return points.build().sorted().distinct().toArray();
    }

    /**
     * Goes inward along one tail, whose mass at most doubles from point to point. Both ends of a
     * gap are points, so nothing is moved across one.
     */
    private void addPoints(
        int end, int step, double[] outer, double[] inner, DoubleStream.Builder points) {
      int start = -1;
      int last = -1;
      int beyond = 0;
      int passed = 0;
      for (int walked = 0, bin = end; walked < Bins.ZERO; walked++, bin += step) {
        if (totals[bin] == 0) {
          continue;
        }
        int distance = Math.abs(bin - start);
        if (start < 0 || distance >= WIDEST || passed + totals[bin] > 2 * beyond) {
          if (start >= 0 && distance > WIDEST) {
            points.add(inner[last]);
          }
          points.add(outer[bin]);
          start = bin;
          beyond = passed;
        }
        passed += totals[bin];
        last = bin;
      }
      if (last >= 0) {
        points.add(inner[last]);
      }
    }

    float[] shares(int stratum, double[] points, int size) {
      double[] amounts = new double[points.length + 1];
      for (int bin = 0, below = 0; bin < Bins.COUNT; bin++) {
        int count = counts[stratum][bin];
        if (count > 0) {
          while (below + 1 < points.length && points[below + 1] <= least[bin]) {
            below++;
          }
          double width = below + 1 < points.length ? points[below + 1] - points[below] : 0;
          double above = width > 0 ? (sums[stratum][bin] / count - points[below]) / width : 0;
          amounts[below] += count * (1 - Math.clamp(above, 0, 1));
          amounts[below + 1] += count * Math.clamp(above, 0, 1);
        }
      }
      float[] shares = new float[points.length];
      for (int point = 0; point < shares.length; point++) {
        shares[point] = (float) (amounts[point] / Math.max(1, size));
      }
      return shares;
    }
  }
}

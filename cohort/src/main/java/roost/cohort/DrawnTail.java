package roost.cohort;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.math3.complex.Complex;

/** The tails of Σwr when each r is drawn from one pool, by inverting its Laplace transform. */
final class DrawnTail {
  /** Values and weights are gathered in bins of about this share of their size. */
  private static final double FINENESS = 0.02;

  /** Weights under this share of the largest add up to a normal term. */
  private static final double SLIGHT = 0.03;

  private static final int MOST_FREQUENCIES = 2000;

  private record Bin(double value, int count) {}

  private final List<Bin> pool;
  private final List<Bin> weights;
  private final int samples;
  private final double deviation;
  private final double slightVariance;

  DrawnTail(double[] given, double[] residuals) {
    samples = residuals.length;
    double variance = Arrays.stream(residuals).map(r -> r * r).sum() / samples;
    double least = SLIGHT * Arrays.stream(given).map(Math::abs).max().orElseThrow();
    deviation = Math.sqrt(variance * Arrays.stream(given).map(w -> w * w).sum());
    slightVariance =
        variance * Arrays.stream(given).filter(w -> Math.abs(w) < least).map(w -> w * w).sum();
    pool = binned(residuals, 3 * Math.sqrt(variance));
    weights = binned(Arrays.stream(given).filter(w -> Math.abs(w) >= least).toArray(), 10 * least);
  }

  private static List<Bin> binned(double[] values, double scale) {
    Map<Long, double[]> sums = new TreeMap<>();
    for (double value : values) {
      double place = Math.signum(value) * Math.log1p(Math.abs(value) / scale) / FINENESS;
      double[] own = sums.computeIfAbsent(Math.round(place), _ -> new double[2]);
      own[0] += value;
      own[1]++;
    }
    List<Bin> bins = new ArrayList<>();
    sums.values().forEach(own -> bins.add(new Bin(own[0] / own[1], (int) own[1])));
    return bins;
  }

  /** Both tails, whose edges are blurred by a hundredth of the distance. */
  double log10P(double distance) {
    double upper = logTail(distance, 1);
    double lower = logTail(distance, -1);
    return (Math.max(upper, lower) + Math.log1p(Math.exp(-Math.abs(upper - lower)))) / Math.log(10);
  }

  private double logTail(double distance, int sign) {
    double blur = distance / 100;
    double best = 1 / deviation;
    for (double step = 2; step > 1.001; step = Math.sqrt(step)) {
      for (double factor : new double[] {step, 1 / step}) {
        while (exponent(best * factor, 0, distance, sign).getReal()
            < exponent(best, 0, distance, sign).getReal()) {
          best *= factor;
        }
      }
    }
    double peak = exponent(best, 0, distance, sign).getReal();
    double step = 2 * Math.PI / (6 * distance + 8 * deviation + 20 / best);
    double normal = Math.sqrt(slightVariance + blur * blur);
    double sum = 0;
    for (int k = 0; k < MOST_FREQUENCIES && k * step * normal < 5; k++) {
      Complex term = exponent(best, (k + 0.5) * step, distance, sign).subtract(peak).exp();
      sum += term.getReal();
    }
    return peak + Math.log(Math.max(sum * step / Math.PI, 1e-4 * best));
  }

  /** The logarithm of E exp(z × (sum − distance)) / z. */
  private Complex exponent(double real, double imaginary, double distance, int sign) {
    Complex z = new Complex(real, imaginary);
    double variance = slightVariance + distance * distance / 1e4;
    Complex total =
        z.multiply(z).multiply(variance / 2).subtract(z.multiply(distance)).subtract(z.log());
    for (Bin weight : weights) {
      double w = sign * weight.value;
      double top = Math.max(w * pool.getFirst().value, w * pool.getLast().value);
      double cos = 0;
      double sin = 0;
      for (Bin bin : pool) {
        double size = Math.exp(real * (w * bin.value - top)) * bin.count / samples;
        cos += size * Math.cos(imaginary * w * bin.value);
        sin += size * Math.sin(imaginary * w * bin.value);
      }
      total = total.add(new Complex(cos, sin).log().add(real * top).multiply(weight.count));
    }
    return total;
  }
}

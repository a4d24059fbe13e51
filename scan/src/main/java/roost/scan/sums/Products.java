package roost.scan.sums;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** The matrix product in which most of a scan's arithmetic is done. See journal/scan-kernel.md. */
final class Products {
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  static final int LANES = DOUBLES.length();

  /** Six features of two vectors of phenotypes fit in the 16 registers of AVX2. */
  static final int FEATURES_AT_ONCE = 6;

  static final int PHENOTYPES_AT_ONCE = 2 * LANES;

  /** How far past its last value an array may be read. */
  static final int SLACK = 32;

  private Products() {}

  static int roundUp(int count, int multiple) {
    return (count + multiple - 1) / multiple * multiple;
  }

  /**
   * Adds {@code features[i][f] * factors[i][p]} to {@code sums[f][p]}, for each i in turn.
   *
   * @param stride the features of each i, a multiple of {@link #FEATURES_AT_ONCE}
   * @param width the factors of each i: 1, or a multiple of {@link #PHENOTYPES_AT_ONCE}
   */
  static void add(
      double[] features,
      int stride,
      double[] factors,
      int width,
      int from,
      int to,
      double[] sums,
      int at) {
    if (width == 1) {
      for (int f = 0; f < stride; f += 3 * LANES) {
        addAcrossFeatures(features, f, stride, factors, from, to, sums, at + f);
      }
      return;
    }
    for (int f = 0; f < stride; f += FEATURES_AT_ONCE) {
      for (int p = 0; p < width; p += PHENOTYPES_AT_ONCE) {
        addAcrossPhenotypes(
            features,
            from * stride + f,
            stride,
            factors,
            from * width + p,
            width,
            to - from,
            sums,
            at + f * width + p);
      }
    }
  }

  private static void addAcrossFeatures(
      double[] features,
      int first,
      int stride,
      double[] factors,
      int from,
      int to,
      double[] sums,
      int at) {
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    for (int i = from, f = from * stride + first; i < to; i++, f += stride) {
      DoubleVector factor = DoubleVector.broadcast(DOUBLES, factors[i]);
      a = load(features, f).fma(factor, a);
      b = load(features, f + LANES).fma(factor, b);
      c = load(features, f + 2 * LANES).fma(factor, c);
    }
    int wanted = stride - first;
    a.intoArray(sums, at, DOUBLES.indexInRange(0, wanted));
    b.intoArray(sums, at + LANES, DOUBLES.indexInRange(LANES, wanted));
    c.intoArray(sums, at + 2 * LANES, DOUBLES.indexInRange(2 * LANES, wanted));
  }

  private static void addAcrossPhenotypes(
      double[] features,
      int firstFeature,
      int stride,
      double[] factors,
      int firstFactor,
      int width,
      int count,
      double[] sums,
      int at) {
    DoubleVector low0 = DoubleVector.fromArray(DOUBLES, sums, at);
    DoubleVector high0 = DoubleVector.fromArray(DOUBLES, sums, at + LANES);
    DoubleVector low1 = DoubleVector.fromArray(DOUBLES, sums, at + width);
    DoubleVector high1 = DoubleVector.fromArray(DOUBLES, sums, at + width + LANES);
    DoubleVector low2 = DoubleVector.fromArray(DOUBLES, sums, at + 2 * width);
    DoubleVector high2 = DoubleVector.fromArray(DOUBLES, sums, at + 2 * width + LANES);
    DoubleVector low3 = DoubleVector.fromArray(DOUBLES, sums, at + 3 * width);
    DoubleVector high3 = DoubleVector.fromArray(DOUBLES, sums, at + 3 * width + LANES);
    DoubleVector low4 = DoubleVector.fromArray(DOUBLES, sums, at + 4 * width);
    DoubleVector high4 = DoubleVector.fromArray(DOUBLES, sums, at + 4 * width + LANES);
    DoubleVector low5 = DoubleVector.fromArray(DOUBLES, sums, at + 5 * width);
    DoubleVector high5 = DoubleVector.fromArray(DOUBLES, sums, at + 5 * width + LANES);
    for (int i = 0, f = firstFeature, p = firstFactor; i < count; i++, f += stride, p += width) {
      DoubleVector low = DoubleVector.fromArray(DOUBLES, factors, p);
      DoubleVector high = DoubleVector.fromArray(DOUBLES, factors, p + LANES);
      DoubleVector feature = DoubleVector.broadcast(DOUBLES, features[f]);
      low0 = feature.fma(low, low0);
      high0 = feature.fma(high, high0);
      feature = DoubleVector.broadcast(DOUBLES, features[f + 1]);
      low1 = feature.fma(low, low1);
      high1 = feature.fma(high, high1);
      feature = DoubleVector.broadcast(DOUBLES, features[f + 2]);
      low2 = feature.fma(low, low2);
      high2 = feature.fma(high, high2);
      feature = DoubleVector.broadcast(DOUBLES, features[f + 3]);
      low3 = feature.fma(low, low3);
      high3 = feature.fma(high, high3);
      feature = DoubleVector.broadcast(DOUBLES, features[f + 4]);
      low4 = feature.fma(low, low4);
      high4 = feature.fma(high, high4);
      feature = DoubleVector.broadcast(DOUBLES, features[f + 5]);
      low5 = feature.fma(low, low5);
      high5 = feature.fma(high, high5);
    }
    low0.intoArray(sums, at);
    high0.intoArray(sums, at + LANES);
    low1.intoArray(sums, at + width);
    high1.intoArray(sums, at + width + LANES);
    low2.intoArray(sums, at + 2 * width);
    high2.intoArray(sums, at + 2 * width + LANES);
    low3.intoArray(sums, at + 3 * width);
    high3.intoArray(sums, at + 3 * width + LANES);
    low4.intoArray(sums, at + 4 * width);
    high4.intoArray(sums, at + 4 * width + LANES);
    low5.intoArray(sums, at + 5 * width);
    high5.intoArray(sums, at + 5 * width + LANES);
  }

  static DoubleVector load(double[] values, int at) {
    return DoubleVector.fromArray(DOUBLES, values, at);
  }
}

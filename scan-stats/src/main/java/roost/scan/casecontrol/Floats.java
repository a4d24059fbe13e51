package roost.scan.casecontrol;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LT;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.genotype.Units;

/**
 * Arithmetic on arrays whose length is a multiple of {@link #STRIP}. A sum has that many partial
 * sums whatever the length of the processor's vectors, and so always has the same bits.
 */
final class Floats {
  static final int STRIP = 16;
  static final VectorSpecies<Float> FLOATS =
      FloatVector.SPECIES_PREFERRED.length() > STRIP
          ? FloatVector.SPECIES_512
          : FloatVector.SPECIES_PREFERRED;
  static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);
  static final VectorSpecies<Double> DOUBLES = FLOATS.withLanes(double.class);
  static final int LANES = FLOATS.length();

  private static final VectorSpecies<Float> HALF =
      FLOATS.withShape(VectorShape.forBitSize(Math.max(Long.SIZE, FLOATS.vectorBitSize() / 2)));

  private static final VectorShuffle<Float> EIGHT_ON = FLOATS.iotaShuffle(8, 1, true);
  private static final VectorShuffle<Float> FOUR_ON = FLOATS.iotaShuffle(4, 1, true);
  private static final VectorShuffle<Float> TWO_ON = FLOATS.iotaShuffle(2, 1, true);

  /** Exponents are held within this. */
  static final float LIMIT = 80;

  /** Adding it rounds a number, and leaves the result in the low bits. */
  private static final float ROUNDER = 0x1.8p23f;

  /** Or-ed into a small whole number, this makes it a float that is 2²³ larger. */
  static final int TWO_TO_THE_23 = 0x4b000000;

  private static final float LN_2 = 0.6931472f;
  private static final int ROOT_HALF_BITS = 0x3f3504f3;

  static final float[] ONES = new float[People.MOST];

  static {
    Arrays.fill(ONES, 1);
  }

  private Floats() {}

  static int roundUp(int count, int multiple) {
    return Math.ceilDiv(count, multiple) * multiple;
  }

  static void convert(char[] values, int from, int count, float[] into) {
    int i = 0;
    for (; i <= count - LANES; i += LANES) {
      ShortVector.fromCharArray(Units.NARROW, values, from + i)
          .convertShape(VectorOperators.S2I, INTS, 0)
          .reinterpretAsInts()
          .and(Character.MAX_VALUE)
          .or(TWO_TO_THE_23)
          .reinterpretAsFloats()
          .sub(0x1p23f)
          .intoArray(into, i);
    }
    for (; i < count; i++) {
      // A cast would wait for whatever its register last held.
      into[i] = Float.intBitsToFloat(values[from + i] | TWO_TO_THE_23) - 0x1p23f;
    }
  }

  /** Replaces each x by eˣ − 1, and gives eˣ too. */
  static void expm1(float[] values, float[] exponentials, int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector x = fromArray(FLOATS, values, i);
      x = x.blend(LIMIT, x.compare(GT, LIMIT)).blend(-LIMIT, x.compare(LT, -LIMIT));
      FloatVector rounded = x.fma(1 / LN_2, ROUNDER);
      FloatVector rest = rounded.sub(ROUNDER).fma(broadcast(FLOATS, -LN_2), x);
      FloatVector square = rest.mul(rest);
      FloatVector series =
          rest.fma(1f / 5040, 1f / 720)
              .fma(square, rest.fma(1f / 120, 1f / 24))
              .fma(square, rest.fma(1f / 6, 0.5f))
              .fma(square, rest);
      FloatVector power =
          rounded.reinterpretAsInts().add(127).lanewise(LSHL, 23).reinterpretAsFloats();
      series.fma(power, power).intoArray(exponentials, i);
      series.fma(power, power.sub(1)).intoArray(values, i);
    }
  }

  /** Gives eˣ − 1. Up to a size of 1.5 it has five right digits. */
  static void setGains(float[] values, float[] into, int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector x = fromArray(FLOATS, values, i);
      FloatVector square = x.mul(x);
      x.fma(1f / 362_880, 1f / 40_320)
          .fma(square, x.fma(1f / 5040, 1f / 720))
          .fma(square, x.fma(1f / 120, 1f / 24))
          .fma(square, x.fma(1f / 6, 0.5f))
          .fma(square, x)
          .intoArray(into, i);
    }
  }

  /** Replaces each x by ln(1 + x). */
  static void log1p(float[] values, int length) {
    for (int i = 0; i < length; i += LANES) {
      FloatVector x = fromArray(FLOATS, values, i);
      IntVector bits = x.add(1).reinterpretAsInts();
      IntVector twos = bits.sub(ROOT_HALF_BITS).lanewise(ASHR, 23);
      FloatVector power =
          twos.add(Float.floatToRawIntBits(ROUNDER)).reinterpretAsFloats().sub(ROUNDER);
      FloatVector rest =
          bits.sub(twos.lanewise(LSHL, 23)).reinterpretAsFloats().sub(1).blend(x, power.eq(0));
      FloatVector s = rest.div(rest.add(2));
      FloatVector square = s.mul(s);
      FloatVector series =
          square.fma(2f / 7, 2f / 5).fma(square.mul(square), square.fma(2f / 3, 2));
      series.fma(s, power.mul(LN_2)).intoArray(values, i);
    }
  }

  /** Adds the first columns, each times its factor. */
  static void combine(float[][] columns, double[] factors, int count, float[] into, int length) {
    int j = 0;
    for (; j + 4 <= count; j += 4) {
      combineFour(columns, factors, j, into, length);
    }
    for (; j < count; j++) {
      addScaled(into, (float) factors[j], columns[j], length);
    }
  }

  private static void combineFour(
      float[][] columns, double[] factors, int j, float[] into, int length) {
    FloatVector a = broadcast(FLOATS, (float) factors[j]);
    FloatVector b = broadcast(FLOATS, (float) factors[j + 1]);
    FloatVector c = broadcast(FLOATS, (float) factors[j + 2]);
    FloatVector d = broadcast(FLOATS, (float) factors[j + 3]);
    float[] first = columns[j];
    float[] second = columns[j + 1];
    float[] third = columns[j + 2];
    float[] fourth = columns[j + 3];
    for (int i = 0; i < length; i += LANES) {
      FloatVector sum = fromArray(FLOATS, first, i).fma(a, fromArray(FLOATS, into, i));
      sum = fromArray(FLOATS, second, i).fma(b, sum);
      sum = fromArray(FLOATS, third, i).fma(c, sum);
      fromArray(FLOATS, fourth, i).fma(d, sum).intoArray(into, i);
    }
  }

  /** Adds all columns to two arrays, each with its own factors. */
  static void combineTwice(
      float[][] columns, float[] one, float[] ofOne, float[] other, float[] ofOther, int length) {
    for (int i = 0; i < length; i += 4 * LANES) {
      int last = length - LANES;
      int second = Math.min(last, i + LANES);
      int third = Math.min(last, i + 2 * LANES);
      int fourth = Math.min(last, i + 3 * LANES);
      FloatVector a0 = fromArray(FLOATS, ofOne, i);
      FloatVector a1 = fromArray(FLOATS, ofOne, second);
      FloatVector a2 = fromArray(FLOATS, ofOne, third);
      FloatVector a3 = fromArray(FLOATS, ofOne, fourth);
      FloatVector b0 = fromArray(FLOATS, ofOther, i);
      FloatVector b1 = fromArray(FLOATS, ofOther, second);
      FloatVector b2 = fromArray(FLOATS, ofOther, third);
      FloatVector b3 = fromArray(FLOATS, ofOther, fourth);
      for (int j = 0; j < columns.length; j++) {
        float[] column = columns[j];
        FloatVector a = broadcast(FLOATS, one[j]);
        FloatVector b = broadcast(FLOATS, other[j]);
        FloatVector x = fromArray(FLOATS, column, i);
        a0 = x.fma(a, a0);
        b0 = x.fma(b, b0);
        x = fromArray(FLOATS, column, second);
        a1 = x.fma(a, a1);
        b1 = x.fma(b, b1);
        x = fromArray(FLOATS, column, third);
        a2 = x.fma(a, a2);
        b2 = x.fma(b, b2);
        x = fromArray(FLOATS, column, fourth);
        a3 = x.fma(a, a3);
        b3 = x.fma(b, b3);
      }
      FloatVector zero = FloatVector.zero(FLOATS);
      zero.add(a0).intoArray(ofOne, i);
      zero.add(a1).intoArray(ofOne, second);
      zero.add(a2).intoArray(ofOne, third);
      zero.add(a3).intoArray(ofOne, fourth);
      zero.add(b0).intoArray(ofOther, i);
      zero.add(b1).intoArray(ofOther, second);
      zero.add(b2).intoArray(ofOther, third);
      zero.add(b3).intoArray(ofOther, fourth);
    }
  }

  static void addScaled(float[] into, float factor, float[] values, int length) {
    FloatVector scale = broadcast(FLOATS, factor);
    for (int i = 0; i < length; i += LANES) {
      fromArray(FLOATS, values, i).fma(scale, fromArray(FLOATS, into, i)).intoArray(into, i);
    }
  }

  static void add(float[] into, int at, float[] values, int length) {
    for (int i = 0; i < length; i += LANES) {
      fromArray(FLOATS, values, i).add(fromArray(FLOATS, into, at + i)).intoArray(into, at + i);
    }
  }

  static DoubleVector widened(float[] values, int at) {
    return (DoubleVector) fromArray(HALF, values, at).convertShape(VectorOperators.F2D, DOUBLES, 0);
  }

  /** Adds multiples of floats to doubles. */
  static void addWidened(double[] into, int to, double times, float[] values, int from, int count) {
    int i = 0;
    DoubleVector factor = DoubleVector.broadcast(DOUBLES, times);
    for (; i + HALF.length() <= count; i += DOUBLES.length()) {
      widened(values, from + i)
          .fma(factor, DoubleVector.fromArray(DOUBLES, into, to + i))
          .intoArray(into, to + i);
    }
    for (; i < count; i++) {
      into[to + i] = Math.fma(times, values[from + i], into[to + i]);
    }
  }

  static void multiply(float[] left, float[] right, float[] into, int length) {
    for (int i = 0; i < length; i += LANES) {
      fromArray(FLOATS, left, i).mul(fromArray(FLOATS, right, i)).intoArray(into, i);
    }
  }

  /**
   * Adds the dot product of some values with each column from the first on, to its sum.
   *
   * @param partial room for four strips
   */
  static void addDots(
      float[][] columns,
      int first,
      float[] values,
      int length,
      float[] partial,
      double[] sums,
      int at) {
    int j = first;
    for (; j + 4 <= columns.length; j += 4) {
      Arrays.fill(partial, 0);
      for (int lane = 0; lane < STRIP; lane += LANES) {
        dotFour(columns, j, values, lane, length, partial, 0);
      }
      for (int k = 0; k < 4; k++) {
        sums[at + j + k] += total(partial, k);
      }
    }
    for (; j < columns.length; j++) {
      sums[at + j] += dot(columns[j], values, length, partial);
    }
  }

  /** Adds each column's products with some values to its strip of partial sums. */
  static void addToStrips(float[][] columns, float[] values, int length, float[] strips) {
    for (int j = 0; j < columns.length; j += 4) {
      for (int lane = 0; lane < STRIP; lane += LANES) {
        dotFour(columns, j, values, lane, length, strips, j * STRIP);
      }
    }
  }

  /** Adds to four strips. Beyond the last column it takes that one again. */
  private static void dotFour(
      float[][] columns, int j, float[] values, int lane, int length, float[] strips, int at) {
    FloatVector a = FloatVector.zero(FLOATS);
    FloatVector b = a;
    FloatVector c = a;
    FloatVector d = a;
    float[] first = columns[j];
    float[] second = columns[Math.min(j + 1, columns.length - 1)];
    float[] third = columns[Math.min(j + 2, columns.length - 1)];
    float[] fourth = columns[Math.min(j + 3, columns.length - 1)];
    for (int i = lane; i < length; i += STRIP) {
      FloatVector value = fromArray(FLOATS, values, i);
      a = fromArray(FLOATS, first, i).fma(value, a);
      b = fromArray(FLOATS, second, i).fma(value, b);
      c = fromArray(FLOATS, third, i).fma(value, c);
      d = fromArray(FLOATS, fourth, i).fma(value, d);
    }
    // The compiler may not know a loop's sum's class, and would then box it at every step.
    fromArray(FLOATS, strips, at + lane).add(a).intoArray(strips, at + lane);
    fromArray(FLOATS, strips, at + STRIP + lane).add(b).intoArray(strips, at + STRIP + lane);
    fromArray(FLOATS, strips, at + 2 * STRIP + lane)
        .add(c)
        .intoArray(strips, at + 2 * STRIP + lane);
    fromArray(FLOATS, strips, at + 3 * STRIP + lane)
        .add(d)
        .intoArray(strips, at + 3 * STRIP + lane);
  }

  static double dot(float[] left, float[] right, int length, float[] partial) {
    for (int lane = 0; lane < STRIP; lane += LANES) {
      FloatVector sum = FloatVector.zero(FLOATS);
      for (int i = lane; i < length; i += STRIP) {
        sum = fromArray(FLOATS, left, i).fma(fromArray(FLOATS, right, i), sum);
      }
      sum.intoArray(partial, lane);
    }
    return total(partial, 0);
  }

  static double sum(float[] values, int length, float[] partial) {
    return dot(values, ONES, length, partial);
  }

  /**
   * Adds the second half of a strip to the first, until one sum is left. It may change the strip.
   */
  static float total(float[] partial, int strip) {
    int at = strip * STRIP;
    for (int half = STRIP / 2; half >= LANES; half /= 2) {
      for (int i = at; i < at + half; i += LANES) {
        fromArray(FLOATS, partial, i)
            .add(fromArray(FLOATS, partial, i + half))
            .intoArray(partial, i);
      }
    }
    FloatVector sums = fromArray(FLOATS, partial, at);
    if (LANES > 8) {
      sums = sums.add(sums.rearrange(EIGHT_ON));
    }
    if (LANES > 4) {
      sums = sums.add(sums.rearrange(FOUR_ON));
    }
    if (LANES > 2) {
      sums = sums.add(sums.rearrange(TWO_ON));
    }
    return sums.lane(0) + sums.lane(1);
  }

  /** The largest size of a product, or NaN if one is. Sizes sort as their bits do. */
  static float largest(float[] left, float[] right, int length) {
    IntVector most = IntVector.zero(INTS);
    for (int i = 0; i < length; i += LANES) {
      FloatVector product = fromArray(FLOATS, left, i).mul(fromArray(FLOATS, right, i));
      most = most.max(product.reinterpretAsInts().and(Integer.MAX_VALUE));
    }
    return Float.intBitsToFloat(most.reduceLanes(VectorOperators.MAX));
  }
}

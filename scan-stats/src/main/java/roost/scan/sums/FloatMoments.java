package roost.scan.sums;

import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Σxxᵀ over some samples of each variant of a block, in floats. Each chunk of samples is summed by
 * itself and then added, which keeps the {@link #roundings} few. Not thread-safe.
 */
final class FloatMoments {
  private static final int CHUNK = 128;
  private static final int ROWS_AT_ONCE = 8;
  private static final int FEW_ROWS = 5;
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final int LANES = FLOATS.length();

  private final Layout layout;
  private final int slopes;

  /** A chunk's lower triangle, row after row. With the 1 last, Σx follows the slopes' part. */
  private final float[] chunk;

  /** A variant has the slopes' triangle, and then each level's Σx and number. */
  private final int levelsAt;

  private final int levelLength;
  private final int length;
  private float[] sums = {};

  /** By variant: how many chunks it has had, and the most samples in one. */
  private int[] chunks = {};

  private int[] longest = {};

  FloatMoments(Layout layout) {
    this.layout = layout;
    slopes = layout.slopes();
    chunk = new float[rowAt(strideOf(layout)) + ROWS_AT_ONCE + 2 * LANES];
    levelsAt = Products.roundUp(rowAt(slopes), LANES);
    levelLength = Products.roundUp(layout.columns(), LANES);
    length = levelsAt + layout.levels() * levelLength;
  }

  /** That of the rows which it takes. */
  static int strideOf(Layout layout) {
    return Products.roundUp(layout.columns(), ROWS_AT_ONCE);
  }

  static long bytesPerVariant(Layout layout) {
    long level = Products.roundUp(layout.columns(), LANES);
    return Float.BYTES * (rowAt(layout.slopes()) + LANES + layout.levels() * level);
  }

  private static int rowAt(int row) {
    return row * (row + 1) / 2;
  }

  void clear(int variants) {
    if (chunks.length < variants) {
      sums = new float[variants * length];
      chunks = new int[variants];
      longest = new int[variants];
    }
    Arrays.fill(chunks, 0);
    Arrays.fill(longest, 0);
  }

  /** Adds samples of one level, by their rows in a tile whose first has the number {@code base}. */
  void add(int variant, int level, FloatRows rows, int base, int[] numbers, int from, int to) {
    int first = variant * length;
    for (int start = from, end; start < to; start = end) {
      end = Math.min(to, start + CHUNK);
      if (chunks[variant]++ == 0) {
        Arrays.fill(sums, first, first + length, 0);
      }
      longest[variant] = Math.max(longest[variant], end - start);
      // In this order, what a patch writes past the end of a row is written over by a later one.
      for (int a = 0; a <= slopes; a += ROWS_AT_ONCE) {
        int b = (a + ROWS_AT_ONCE - 1) / LANES * LANES;
        for (; slopes - a < FEW_ROWS && b >= LANES; b -= 2 * LANES) {
          setWidePatch(rows, base, numbers, start, end, a, b - LANES);
        }
        for (; b >= 0; b -= LANES) {
          setPatch(rows, base, numbers, start, end, a, b);
        }
      }
      addChunk(0, levelsAt, first);
      addChunk(rowAt(slopes), levelLength, first + levelsAt + level * levelLength);
    }
  }

  private void setPatch(FloatRows rows, int base, int[] numbers, int from, int to, int a, int b) {
    float[] x = rows.values;
    int stride = rows.stride;
    FloatVector s0 = FloatVector.zero(FLOATS);
    FloatVector s1 = s0;
    FloatVector s2 = s0;
    FloatVector s3 = s0;
    FloatVector s4 = s0;
    FloatVector s5 = s0;
    FloatVector s6 = s0;
    FloatVector s7 = s0;
    for (int i = from; i < to; i++) {
      int row = (numbers[i] - base) * stride;
      FloatVector strip = FloatVector.fromArray(FLOATS, x, row + b);
      int factors = row + a;
      s0 = strip.fma(FloatVector.broadcast(FLOATS, x[factors]), s0);
      s7 = strip.fma(FloatVector.broadcast(FLOATS, x[factors + 7]), s7);
      s1 = strip.fma(FloatVector.broadcast(FLOATS, x[factors + 1]), s1);
      s2 = strip.fma(FloatVector.broadcast(FLOATS, x[factors + 2]), s2);
      s3 = strip.fma(FloatVector.broadcast(FLOATS, x[factors + 3]), s3);
      s4 = strip.fma(FloatVector.broadcast(FLOATS, x[factors + 4]), s4);
      s5 = strip.fma(FloatVector.broadcast(FLOATS, x[factors + 5]), s5);
      s6 = strip.fma(FloatVector.broadcast(FLOATS, x[factors + 6]), s6);
    }
    setRow(rowAt(a) + b, s0);
    setRow(rowAt(a + 1) + b, s1);
    setRow(rowAt(a + 2) + b, s2);
    setRow(rowAt(a + 3) + b, s3);
    setRow(rowAt(a + 4) + b, s4);
    setRow(rowAt(a + 5) + b, s5);
    setRow(rowAt(a + 6) + b, s6);
    setRow(rowAt(a + 7) + b, s7);
  }

  /** For the last few rows, and two strips. */
  private void setWidePatch(
      FloatRows rows, int base, int[] numbers, int from, int to, int a, int b) {
    float[] x = rows.values;
    int stride = rows.stride;
    FloatVector zero = FloatVector.zero(FLOATS);
    FloatVector low0 = zero;
    FloatVector high0 = zero;
    FloatVector low1 = zero;
    FloatVector high1 = zero;
    FloatVector low2 = zero;
    FloatVector high2 = zero;
    FloatVector low3 = zero;
    FloatVector high3 = zero;
    FloatVector low4 = zero;
    FloatVector high4 = zero;
    for (int i = from; i < to; i++) {
      int row = (numbers[i] - base) * stride;
      FloatVector low = FloatVector.fromArray(FLOATS, x, row + b);
      FloatVector high = FloatVector.fromArray(FLOATS, x, row + b + LANES);
      int factors = row + a;
      FloatVector factor = FloatVector.broadcast(FLOATS, x[factors]);
      low0 = low.fma(factor, low0);
      high0 = high.fma(factor, high0);
      factor = FloatVector.broadcast(FLOATS, x[factors + 4]);
      low4 = low.fma(factor, low4);
      high4 = high.fma(factor, high4);
      factor = FloatVector.broadcast(FLOATS, x[factors + 1]);
      low1 = low.fma(factor, low1);
      high1 = high.fma(factor, high1);
      factor = FloatVector.broadcast(FLOATS, x[factors + 2]);
      low2 = low.fma(factor, low2);
      high2 = high.fma(factor, high2);
      factor = FloatVector.broadcast(FLOATS, x[factors + 3]);
      low3 = low.fma(factor, low3);
      high3 = high.fma(factor, high3);
    }
    zero.add(low0).intoArray(chunk, rowAt(a) + b);
    zero.add(high0).intoArray(chunk, rowAt(a) + b + LANES);
    zero.add(low1).intoArray(chunk, rowAt(a + 1) + b);
    zero.add(high1).intoArray(chunk, rowAt(a + 1) + b + LANES);
    zero.add(low2).intoArray(chunk, rowAt(a + 2) + b);
    zero.add(high2).intoArray(chunk, rowAt(a + 2) + b + LANES);
    zero.add(low3).intoArray(chunk, rowAt(a + 3) + b);
    zero.add(high3).intoArray(chunk, rowAt(a + 3) + b + LANES);
    zero.add(low4).intoArray(chunk, rowAt(a + 4) + b);
    zero.add(high4).intoArray(chunk, rowAt(a + 4) + b + LANES);
  }

  /** Stored directly, a loop's sum may be of a class that the compiler can't see, and be boxed. */
  private void setRow(int at, FloatVector part) {
    FloatVector.zero(FLOATS).add(part).intoArray(chunk, at);
  }

  private void addChunk(int from, int count, int at) {
    for (int i = 0; i < count; i += LANES) {
      FloatVector.fromArray(FLOATS, sums, at + i)
          .add(FloatVector.fromArray(FLOATS, chunk, from + i))
          .intoArray(sums, at + i);
    }
  }

  /** The most times that any term of a variant's sums has been rounded, its factors included. */
  private int roundings(int variant) {
    return 2 + longest[variant] + chunks[variant];
  }

  /**
   * Adds the count, the triangle and the weights to the usual layout, or with −1 subtracts them.
   */
  void addTo(double[] usual, double sign, int variant, FloatError error) {
    if (chunks[variant] == 0) {
      return;
    }
    int first = variant * length;
    addTriangle(usual, sign, first);
    for (int level = 0; level < layout.levels(); level++) {
      int from = first + levelsAt + level * levelLength;
      int to = layout.weights(level);
      float count = sums[from + slopes];
      usual[Layout.COUNT] += sign * count;
      usual[to] += sign * count;
      error.counts[level] += count;
      for (int slope = 0; slope < slopes; slope++) {
        usual[to + 1 + slope] += sign * sums[from + slope];
      }
    }
    for (int slope = 0; slope < slopes; slope++) {
      error.squares[slope] += sums[first + rowAt(slope) + slope];
    }
    error.roundings = Math.max(error.roundings, roundings(variant));
  }

  private void addTriangle(double[] usual, double sign, int first) {
    int i = 0;
    for (; i + Products.LANES <= rowAt(slopes); i += Products.LANES) {
      Products.load(usual, Layout.TRIANGLE + i)
          .add(Products.widened(sums, first + i).mul(sign))
          .intoArray(usual, Layout.TRIANGLE + i);
    }
    for (; i < rowAt(slopes); i++) {
      usual[Layout.TRIANGLE + i] += sign * sums[first + i];
    }
  }
}

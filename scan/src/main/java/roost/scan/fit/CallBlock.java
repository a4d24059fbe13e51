package roost.scan.fit;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;
import static roost.scan.fit.Places.STRIP;

import java.nio.LongBuffer;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.fit.Places.Chunk;
import roost.scan.genotype.Units;

/**
 * Some variants' calls, at two bits each: one for no copy, and one for two. A missing call has both
 * bits, and an empty place neither.
 */
final class CallBlock {
  private static final VectorSpecies<Long> LONGS = Units.SHAPE.withLanes(long.class);
  private static final VectorSpecies<Float> FLOATS = Units.FLOATS;

  /** So many variants' calls in one chunk stay in the nearest cache. */
  private static final int NEAR_VARIANTS = 8;

  /** A chunk's sums fit in this many bits, with their sign. */
  private static final int FIELD = Short.SIZE;

  private final Places places;
  private final List<Chunk> chunks;

  /** For each chunk, variant after variant: the words of its first bits, and then of its second. */
  private final long[][] bits;

  private final double[] means;
  private int size;

  CallBlock(Places places, int capacity) {
    this.places = places;
    chunks = places.chunks();
    bits =
        chunks.stream().map(chunk -> new long[2 * words(chunk) * capacity]).toArray(long[][]::new);
    means = new double[capacity];
  }

  private static int words(Chunk chunk) {
    return chunk.length() / Long.SIZE;
  }

  /** Takes all places' first bits, and then their second. */
  void add(double mean, LongBuffer planes) {
    for (int c = 0; c < bits.length; c++) {
      int words = words(chunks.get(c));
      int from = chunks.get(c).from() / Long.SIZE;
      planes.get(from, bits[c], 2 * size * words, words);
      planes.get(places.size() / Long.SIZE + from, bits[c], (2 * size + 1) * words, words);
    }
    means[size++] = mean;
  }

  int size() {
    return size;
  }

  void clear() {
    size = 0;
  }

  /**
   * Writes a row for each variant, with a strip's calls less their mean. Missing ones are 0.
   *
   * @param offset within the chunk
   */
  void expand(int chunk, int offset, float[] into) {
    long[] own = bits[chunk];
    int words = words(chunks.get(chunk));
    for (int variant = 0; variant < size; variant++) {
      int at = 2 * variant * words + offset / Long.SIZE;
      long none = own[at] >>> offset;
      long both = own[at + words] >>> offset;
      FloatVector mean = FloatVector.broadcast(FLOATS, (float) means[variant]);
      for (int lane = 0; lane < STRIP; lane += FLOATS.length()) {
        VectorMask<Float> isNone = VectorMask.fromLong(FLOATS, none >>> lane);
        VectorMask<Float> isBoth = VectorMask.fromLong(FLOATS, both >>> lane);
        FloatVector.broadcast(FLOATS, 1f)
            .blend(0f, isNone)
            .blend(2f, isBoth)
            .sub(mean)
            .blend(0f, isNone.and(isBoth))
            .intoArray(into, variant * STRIP + lane);
      }
    }
  }

  /** For each of some sets of the variants' weights, the sum of their expanded rows, by place. */
  double[][] sums(List<double[]> weights) {
    double[][] sums = new double[weights.size()][places.size()];
    float[] strip = new float[size * STRIP];
    float[] own = new float[STRIP];
    for (int c = 0; c < chunks.size() && sums.length > 0; c++) {
      Chunk chunk = chunks.get(c);
      int end = places.foldStart(chunk.fold()) + places.foldSize(chunk.fold()) - chunk.from();
      for (int offset = 0; offset < Math.min(end, chunk.length()); offset += STRIP) {
        expand(c, offset, strip);
        for (int k = 0; k < sums.length; k++) {
          sumStrip(strip, weights.get(k), own);
          for (int lane = 0; lane < Math.min(STRIP, end - offset); lane++) {
            sums[k][chunk.from() + offset + lane] = own[lane];
          }
        }
      }
    }
    return sums;
  }

  private void sumStrip(float[] strip, double[] weights, float[] into) {
    for (int lane = 0; lane < STRIP; lane += FLOATS.length()) {
      FloatVector sum = FloatVector.zero(FLOATS);
      for (int variant = 0; variant < size; variant++) {
        FloatVector row = FloatVector.fromArray(FLOATS, strip, variant * STRIP + lane);
        sum = sum.add(row.mul((float) weights[variant]));
      }
      sum.intoArray(into, lane);
    }
  }

  /**
   * The products of the {@link #expand expanded} rows within one fold, from exact counts. With s a
   * call less 1, m the mark of a missing one and d the mean less 1, a value is s − d + d·m.
   */
  Triangle products(int fold, Runnable progress) {
    Triangle products = new Triangle(size);
    double[] sums = new double[size];
    double[] missing = new double[size];
    for (int c = 0; c < bits.length; c++) {
      if (chunks.get(c).fold() == fold) {
        int words = words(chunks.get(c));
        addProducts(bits[c], words, count(bits[c], words, sums, missing), products.values());
        progress.run();
      }
    }
    int samples = places.foldSize(fold);
    for (int j = 0; j < size; j++) {
      double dj = means[j] - 1;
      for (int i = 0, at = Triangle.at(0, j); i <= j; i++, at += Triangle.WIDTH) {
        double di = means[i] - 1;
        products.values()[at] +=
            di * dj * (samples - missing[i] - missing[j]) - dj * sums[i] - di * sums[j];
      }
    }
    return products;
  }

  /** Adds each variant's s and m, and returns which have a missing call. */
  private boolean[] count(long[] own, int words, double[] sums, double[] missing) {
    boolean[] gaps = new boolean[size];
    for (int variant = 0; variant < size; variant++) {
      int sum = 0;
      int absent = 0;
      for (int at = 2 * variant * words, end = at + words; at < end; at++) {
        sum += Long.bitCount(own[at + words]) - Long.bitCount(own[at]);
        absent += Long.bitCount(own[at] & own[at + words]);
      }
      sums[variant] += sum;
      missing[variant] += absent;
      gaps[variant] = absent > 0;
    }
    return gaps;
  }

  private void addProducts(long[] own, int words, boolean[] gaps, double[] products) {
    for (int first = 0; first < size; first += NEAR_VARIANTS) {
      int end = Math.min(size, first + NEAR_VARIANTS);
      for (int i = 0; i < end; i++) {
        addRow(own, words, gaps, i, Math.max(i, first), end, products);
      }
    }
  }

  private void addRow(
      long[] own, int words, boolean[] gaps, int i, int from, int to, double[] products) {
    double di = means[i] - 1;
    for (int j = from, at = Triangle.at(i, j); j < to; j++, at++) {
      if (gaps[i] || gaps[j]) {
        long fields = countAll(own, 2 * i * words, 2 * j * words, words);
        short ss = (short) fields;
        fields = (fields - ss) >> FIELD;
        short sm = (short) fields;
        fields = (fields - sm) >> FIELD;
        short ms = (short) fields;
        long mm = (fields - ms) >> FIELD;
        products[at] += ss + di * ms + (means[j] - 1) * (sm + di * mm);
      } else {
        products[at] += (double) countCalled(own, 2 * i * words, 2 * j * words, words);
      }
    }
  }

  /** Σ s·s, of two variants without a missing call. */
  private static long countCalled(long[] own, int i, int j, int words) {
    LongVector all = LongVector.zero(LONGS);
    LongVector opposite = all;
    for (int word = 0; word < words; word += LONGS.length()) {
      LongVector bothI = load(own, i + words + word);
      LongVector bothJ = load(own, j + words + word);
      LongVector shared = load(own, i + word).or(bothI).and(load(own, j + word).or(bothJ));
      all = all.add(shared.lanewise(BIT_COUNT));
      opposite = opposite.add(bothI.lanewise(XOR, bothJ).and(shared).lanewise(BIT_COUNT));
    }
    return all.sub(opposite).sub(opposite).reduceLanes(ADD);
  }

  /** Σ s·s, Σ s·m, Σ m·s and Σ m·m, as signed fields from the lowest. */
  private static long countAll(long[] own, int i, int j, int words) {
    LongVector ss = LongVector.zero(LONGS);
    LongVector opposite = ss;
    LongVector sm = ss;
    LongVector ms = ss;
    LongVector mm = ss;
    for (int word = 0; word < words; word += LONGS.length()) {
      LongVector noneI = load(own, i + word);
      LongVector bothI = load(own, i + words + word);
      LongVector noneJ = load(own, j + word);
      LongVector bothJ = load(own, j + words + word);
      LongVector missingI = noneI.and(bothI);
      LongVector missingJ = noneJ.and(bothJ);
      LongVector shared = noneI.lanewise(XOR, bothI).and(noneJ.lanewise(XOR, bothJ));
      ss = ss.add(shared.lanewise(BIT_COUNT));
      opposite = opposite.add(bothI.lanewise(XOR, bothJ).and(shared).lanewise(BIT_COUNT));
      sm = sm.add(bothI.and(missingJ).lanewise(BIT_COUNT));
      sm = sm.sub(noneI.and(missingJ).lanewise(BIT_COUNT));
      ms = ms.add(bothJ.and(missingI).lanewise(BIT_COUNT));
      ms = ms.sub(noneJ.and(missingI).lanewise(BIT_COUNT));
      mm = mm.add(missingI.and(missingJ).lanewise(BIT_COUNT));
    }
    return ss.sub(opposite)
        .sub(opposite)
        .add(sm.lanewise(LSHL, FIELD))
        .add(ms.lanewise(LSHL, 2 * FIELD))
        .add(mm.lanewise(LSHL, 3 * FIELD))
        .reduceLanes(ADD);
  }

  private static LongVector load(long[] words, int at) {
    return LongVector.fromArray(LONGS, words, at);
  }
}

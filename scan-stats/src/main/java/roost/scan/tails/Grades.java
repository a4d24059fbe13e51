package roost.scan.tails;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.support.DoubleStore;
import roost.scan.support.Indexes;

/**
 * A phenotype's residuals at a byte each, so that any group's pool takes only a count of its
 * members' bytes. A grade stands for the mean of those that have it. Thread-safe.
 */
final class Grades {
  static final int COUNT = 256;

  /** That of a slot which lacks the phenotype. */
  static final int NONE = 0;

  /** Eight sizes to a doubling, from a 64th of the standard deviation on, for each sign. */
  private static final int SIZES = 127;

  private static final int SHIFT = 49;
  private static final long LEAST = Double.doubleToRawLongBits(0x1p-6) >>> SHIFT;

  /** So many of the largest residuals are listed at most. More would show in the strata. */
  private static final int FARTHEST = 256;

  /** A residual is like another that is at most so many sizes larger. */
  private static final int ALIKE = 4;

  /** The size of five standard deviations, which a normal trait hardly reaches. */
  private static final int WILD = 66;

  /** Each slot's grade, eight to a word. */
  @SuppressWarnings("ArrayRecordComponent")
  record BySlot(long[] words) {
    /** As if all slots had one grade. */
    static BySlot ofEveryone(int slots) {
      long[] words = new long[Math.ceilDiv(slots, Long.BYTES)];
      Arrays.fill(words, 0x0101010101010101L);
      return new BySlot(words);
    }

    int of(int slot) {
      return (int) (words[slot >>> 3] >>> (slot << 3)) & 0xff;
    }
  }

  final double[] values;

  /** How many samples have each grade. */
  final int[] totals;

  final int samples;
  private final DoubleStore.StoredLongs words;
  private final Supplier<Features> features;
  private int @Nullable [][] ownCounts;

  /** The least size among the listed residuals, and their slots once they are needed. */
  private final int farSize;

  private int @Nullable [] farSlots;

  /** Takes some slots' residuals, and their standard deviation. */
  static Grades of(
      int[] slots,
      double[] residuals,
      double deviation,
      int allSlots,
      Supplier<Features> features) {
    long[] words = new long[Math.ceilDiv(allSlots, Long.BYTES)];
    double[] values = new double[COUNT];
    int[] totals = new int[COUNT];
    for (int i = 0; i < slots.length; i++) {
      long bits = Double.doubleToRawLongBits(Math.abs(residuals[i]) / deviation);
      int grade =
          2 * Math.clamp((bits >>> SHIFT) - LEAST, 0, SIZES - 1) + (residuals[i] < 0 ? 1 : 2);
      words[slots[i] >>> 3] |= (long) grade << (slots[i] << 3);
      values[grade] += residuals[i];
      totals[grade]++;
    }
    for (int grade = 0; grade < COUNT; grade++) {
      values[grade] /= Math.max(1, totals[grade]);
    }
    return new Grades(values, totals, slots.length, _ -> words, features);
  }

  private Grades(
      double[] values,
      int[] totals,
      int samples,
      DoubleStore.StoredLongs words,
      Supplier<Features> features) {
    this.values = values;
    this.totals = totals;
    this.samples = samples;
    this.words = words;
    this.features = features;
    int size = SIZES;
    for (int far = 0; size > 0 && far + countOfSize(size - 1) <= FARTHEST; size--) {
      far += countOfSize(size - 1);
    }
    farSize = size;
  }

  private int countOfSize(int size) {
    return totals[2 * size + 1] + totals[2 * size + 2];
  }

  /** −1 for {@link #NONE}. */
  private static int sizeOf(int grade) {
    return (grade - 1) >> 1;
  }

  /**
   * If one of some slots has a far residual, they and those whose residuals are about as large, or
   * larger. If it is wild, also they and all others with wild ones, whose sizes may be very unlike.
   */
  List<int[]> withPeers(int[] slots, BySlot grades) {
    int size = Arrays.stream(slots).map(slot -> sizeOf(grades.of(slot))).max().orElse(-1);
    List<int[]> found = new ArrayList<>();
    if (size >= farSize) {
      for (int least : new int[] {size - ALIKE, Math.min(size - ALIKE, WILD)}) {
        IntStream peers =
            Arrays.stream(farSlots(grades)).filter(slot -> sizeOf(grades.of(slot)) >= least);
        int[] all = IntStream.concat(Arrays.stream(slots), peers).distinct().toArray();
        if (all.length > (found.isEmpty() ? slots : found.getLast()).length) {
          found.add(all);
        }
      }
    }
    return found;
  }

  private synchronized int[] farSlots(BySlot grades) {
    if (farSlots == null) {
      farSlots = Indexes.below(features().slots, slot -> sizeOf(grades.of(slot)) >= farSize);
    }
    return farSlots;
  }

  Grades movedTo(DoubleStore store) throws IOException {
    long[] all = words.fetch(new DoubleStore.Buffer());
    return new Grades(values, totals, samples, store.add(all), features);
  }

  /** Valid until the buffer's next use. */
  BySlot bySlot(DoubleStore.Buffer buffer) {
    return new BySlot(words.fetch(buffer));
  }

  Features features() {
    return features.get();
  }

  /** The {@link Features#count} of its samples, which is made on first use. */
  synchronized int[][] ownCounts(BySlot grades) {
    if (ownCounts == null) {
      Features own = features();
      ownCounts = own.count(Indexes.below(own.slots, slot -> grades.of(slot) != NONE));
    }
    return ownCounts;
  }

  /** The mean of a power of the distances from a centre, for so many samples of each grade. */
  double moment(int[] counts, double centre, int power) {
    double sum = 0;
    double count = 0;
    for (int grade = NONE + 1; grade < COUNT; grade++) {
      double term = counts[grade];
      for (int i = 0; i < power; i++) {
        term *= values[grade] - centre;
      }
      sum += term;
      count += counts[grade];
    }
    return sum / Math.max(1, count);
  }
}

package roost.scan.tails;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One covariate in bins: its levels, or ranges of a measurement. Thread-safe. */
final class Feature {
  /** Fewer samples are no group. */
  static final int LEAST_SAMPLES = 20;

  /** Edges by rank alone would miss a cluster amid a principal component. */
  private static final int EVEN_RANGES = 16;

  /** So many of {@link Bins} make one of {@link #standardised}. */
  private static final int MERGED = 4;

  /** By slot. */
  final char[] bins;

  final int binCount;

  /** Whether neighbouring bins are alike, which a category's levels are not. */
  final boolean ordered;

  /**
   * The groups that it marks, each as its first bin and its end: each bin, and of a measurement
   * both tails at every edge.
   */
  final int[] groups;

  /** The slots in the order of their bins, and where each bin starts there. */
  @SuppressWarnings("ArrayRecordComponent")
  record Index(int[] slots, int[] starts) {}

  private @Nullable Index index;

  Feature(char[] bins, int binCount, boolean ordered) {
    this.bins = bins;
    this.binCount = binCount;
    this.ordered = ordered;
    IntStream.Builder bounds = IntStream.builder();
    for (int bin = 0; bin < binCount; bin++) {
      bounds.add(bin).add(bin + 1);
    }
    for (int edge = 2; ordered && edge < binCount; edge++) {
      bounds.add(0).add(edge).add(binCount - edge).add(binCount);
    }
    groups = bounds.build().toArray();
  }

  /** Takes every slot's value. Towards both ends, bins hold ever fewer samples. */
  static Feature measured(double[] values) {
    double[] edges = edgesOf(values.clone());
    char[] bins = new char[values.length];
    for (int slot = 0; slot < bins.length; slot++) {
      int found = Arrays.binarySearch(edges, values[slot] + 0.0);
      bins[slot] = (char) (found < 0 ? ~found : found + 1);
    }
    return new Feature(bins, edges.length + 1, true);
  }

  /** Each is the least value of a bin. */
  private static double[] edgesOf(double[] values) {
    int count = values.length;
    if (count < 2 * LEAST_SAMPLES) {
      return new double[0];
    }
    Arrays.sort(values);
    DoubleStream.Builder edges = DoubleStream.builder().add(values[count / 2]);
    for (int rank = LEAST_SAMPLES; rank < count / 2; rank += Math.max(LEAST_SAMPLES, rank / 2)) {
      edges.add(values[rank]).add(values[count - rank]);
    }
    double low = values[LEAST_SAMPLES - 1];
    double step = (values[count - LEAST_SAMPLES] - low) / EVEN_RANGES;
    for (int range = 1; range < EVEN_RANGES; range++) {
      int found = Arrays.binarySearch(values, low + range * step);
      edges.add(values[Math.min(count - 1, found < 0 ? ~found : found)]);
    }
    return edges.build().map(e -> e + 0.0).filter(e -> e > values[0]).sorted().distinct().toArray();
  }

  /**
   * A quicker binning, of some slots' values.
   *
   * @param noise a standard deviation that may be only rounding, and then tells nobody apart
   */
  static Feature standardised(double[] values, int[] slots, int allSlots, double noise) {
    double sum = 0;
    for (double value : values) {
      sum += value - values[0];
    }
    double mean = values.length == 0 ? 0 : values[0] + sum / values.length;
    double squares = 0;
    for (double value : values) {
      squares += (value - mean) * (value - mean);
    }
    double deviation = Math.sqrt(squares / values.length);
    char[] bins = new char[allSlots];
    for (int i = 0; deviation > noise && i < slots.length; i++) {
      bins[slots[i]] = (char) (Bins.of((values[i] - mean) / deviation) / MERGED);
    }
    return new Feature(bins, Bins.COUNT / MERGED, true);
  }

  /** How many of some slots lie before each bin, and at last how many there are. */
  int[] countBefore(int[] slots) {
    int[] before = new int[binCount + 1];
    for (int slot : slots) {
      before[bins[slot] + 1]++;
    }
    for (int bin = 0; bin < binCount; bin++) {
      before[bin + 1] += before[bin];
    }
    return before;
  }

  /** Made on first use. */
  synchronized Index index() {
    if (index == null) {
      int[] slots = new int[bins.length];
      Arrays.setAll(slots, slot -> slot);
      int[] starts = countBefore(slots);
      int[] next = starts.clone();
      for (int slot = 0; slot < bins.length; slot++) {
        slots[next[bins[slot]]++] = slot;
      }
      index = new Index(slots, starts);
    }
    return index;
  }
}

package roost.scan.tails;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;

/** The covariates that can mark a group of samples. Thread-safe. */
public final class Features {
  /** The heap for the counts of cells that were met before. */
  private static final int KEPT_BYTES = 8 << 20;

  /** In a short loop, the processor waits for the bins of so many slots at once. */
  private static final int FETCHED = 32;

  final List<Feature> all;
  final int slots;

  /** Slot after slot, its bin in each. So a sample's are fetched together. */
  private final char[] bins;

  /** The {@link #count} of all slots. */
  final int[][] ofEveryone;

  /** Which of them a machine has kept changes no result. */
  private final Map<List<Cells.Side>, int[][]> kept = new ConcurrentHashMap<>();

  /** Takes the table's own columns, since the design's are mixtures that mark no group. */
  public Features(RawCovariates covariates) {
    this(listOf(covariates), covariates.design().slots());
  }

  private Features(List<Feature> all, int slots) {
    this.all = all;
    this.slots = slots;
    bins = new char[Math.multiplyExact(slots, all.size())];
    for (int feature = 0; feature < all.size(); feature++) {
      char[] own = all.get(feature).bins;
      for (int slot = 0; slot < slots; slot++) {
        bins[slot * all.size() + feature] = own[slot];
      }
    }
    ofEveryone = count(IntStream.range(0, slots).toArray());
  }

  private static List<Feature> listOf(RawCovariates covariates) {
    Design design = covariates.design();
    int[] everyone = IntStream.range(0, design.slots()).toArray();
    List<Feature> all = new ArrayList<>();
    for (int column = 0; column < covariates.columns(); column++) {
      add(covariates.column(column).of(everyone), all);
    }
    if (design.layout().levels() > 1) {
      char[] levels = new char[everyone.length];
      for (int slot : everyone) {
        levels[slot] = (char) design.level(slot);
      }
      all.add(new Feature(levels, design.layout().levels(), false));
    }
    return all;
  }

  /** These and one more, whose levels are some distinct groups of slots and all others. */
  public Features with(List<BitSet> groups) {
    char[] own = new char[slots];
    for (int i = 0; i < groups.size(); i++) {
      char bin = (char) (i + 1);
      groups.get(i).stream().forEach(slot -> own[slot] = bin);
    }
    Feature more = new Feature(own, groups.size() + 1, false);
    return new Features(Stream.concat(all.stream(), Stream.of(more)).toList(), slots);
  }

  /**
   * Neighbouring indicators that mark different samples are one covariate. Its first level, which
   * has no column, is those whom none marks.
   */
  private static void add(double[] column, List<Feature> all) {
    int slots = column.length;
    if (!Arrays.stream(column).allMatch(value -> value == 0 || value == 1)) {
      all.add(Feature.measured(column));
      return;
    }
    int[] marked = IntStream.range(0, slots).filter(slot -> column[slot] == 1).toArray();
    boolean continues =
        !all.isEmpty()
            && !all.getLast().ordered
            && Arrays.stream(marked).allMatch(slot -> all.getLast().bins[slot] == 0);
    Feature before = continues ? all.removeLast() : new Feature(new char[slots], 1, false);
    for (int slot : marked) {
      before.bins[slot] = (char) before.binCount;
    }
    all.add(new Feature(before.bins, before.binCount + 1, false));
  }

  /** By feature, as {@link Feature#countBefore} gives them. */
  int[][] count(int[] some) {
    int[][] before = new int[all.size()][];
    Arrays.setAll(before, feature -> new int[all.get(feature).binCount + 1]);
    char[] rows = new char[FETCHED * before.length];
    for (int first = 0; first < some.length; first += FETCHED) {
      int count = Math.min(FETCHED, some.length - first);
      for (int i = 0; i < count; i++) {
        System.arraycopy(
            bins, some[first + i] * before.length, rows, i * before.length, before.length);
      }
      for (int at = 0; at < count * before.length; at += before.length) {
        for (int feature = 0; feature < before.length; feature++) {
          before[feature][rows[at + feature] + 1]++;
        }
      }
    }
    for (int[] own : before) {
      for (int bin = 1; bin < own.length; bin++) {
        own[bin] += own[bin - 1];
      }
    }
    return before;
  }

  /** The same for all slots of a cell. Variants of one ancestry meet the same cells. */
  int[][] count(List<Cells.Side> cell, Supplier<int[]> members) {
    int[][] counts = kept.get(cell);
    if (counts == null) {
      counts = count(members.get());
      int each = 64 + all.stream().mapToInt(feature -> feature.binCount + 8).sum();
      if (kept.size() >= KEPT_BYTES / Integer.BYTES / each) {
        kept.clear();
      }
      kept.put(cell, counts);
    }
    return counts;
  }
}

package roost.scan.levels;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.BitSet;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import roost.scan.exact.Odds;
import roost.scan.sums.Carriers;
import roost.scan.sums.Design;
import roost.scan.sums.Listed;

/**
 * How much of a disease's V its levels' intercepts take away. One that is fitted to m samples takes
 * an m-th, where m is (Σw)² / Σw². Immutable.
 */
public final class SmallLevels {
  /** A smaller shortfall leaves Z within its stated accuracy. */
  public static final double SLIGHT = 0.02;

  /** A level with less weight has one outcome. */
  private static final double SILENT = 1e-3;

  private final Design design;

  /** By level: its first slot, and then the number of slots. */
  private final int[] starts;

  /** By level: m, its usable slots' mean weight, and their number. */
  private final float[] sizes;

  private final float[] meanWeights;
  private final int[] counts;
  private final int usableCount;
  private final double leastSize;
  private final double meanWeight;
  private final double meanShortfall;
  private final BitSet cases = new BitSet();

  /** Takes the {@link Odds} of its fit, by slot. */
  public SmallLevels(Design design, float[] odds) {
    this.design = design;
    // Without a categorical covariate, the formulas are the usual ones however few the samples.
    int levels = design.layout().levels() == 1 ? 0 : design.layout().levels();
    starts = new int[levels + 1];
    sizes = new float[levels];
    meanWeights = new float[levels];
    counts = new int[levels];
    float[] weights = levels == 0 ? new float[0] : Odds.weights(odds);
    double least = Double.POSITIVE_INFINITY;
    double total = 0;
    double lost = 0;
    int usable = 0;
    for (int level = 0; level < levels; level++) {
      starts[level + 1] = design.endOfLevel(starts[level]);
      double sum = 0;
      double squares = 0;
      int count = 0;
      for (int slot = starts[level]; slot < starts[level + 1]; slot++) {
        sum += weights[slot];
        squares += (double) weights[slot] * weights[slot];
        count += odds[slot] == 0 ? 0 : 1;
        cases.set(slot, odds[slot] > 0);
      }
      sizes[level] = sum < SILENT ? Float.POSITIVE_INFINITY : (float) (sum * sum / squares);
      meanWeights[level] = sum < SILENT ? 0 : (float) (sum / count);
      least = Math.min(least, sizes[level]);
      total += sum;
      lost += sum * shortfallOf(sizes[level]);
      usable += count;
      counts[level] = count;
    }
    usableCount = usable;
    leastSize = least;
    meanWeight = total / Math.max(1, usable);
    meanShortfall = lost > 0 ? lost / total : 0;
  }

  /** That of a variant which all levels have alike. */
  public double meanShortfall() {
    return meanShortfall;
  }

  private static double shortfallOf(double size) {
    return 1 / Math.max(1, size - 1);
  }

  /**
   * The share of itself by which a row's V is too small: the mean over its carriers' levels. It is
   * 0 where that is surely slight.
   *
   * @param units those of its carriers among the usable slots
   * @param share how many of the usable slots are called
   * @param usable as bits
   */
  public double shortfall(
      Carriers carriers,
      long units,
      double share,
      Supplier<long[]> usable,
      Supplier<BitSet> called) {
    if (shortfallOf(leastSize * share) <= SLIGHT) {
      return 0;
    }
    long[] words = usable.get();
    double even = shortfall(carriers, units, share, words, _ -> share);
    if (even <= SLIGHT || share == 1) {
      return even;
    }
    // A variant that some batches lack may leave whole levels, or a few samples of each.
    BitSet all = BitSet.valueOf(words);
    BitSet own = called.get();
    own.and(all);
    return shortfall(carriers, units, share, words, level -> shareOf(level, own, all));
  }

  /** How much of a level is called, or 0 if that part has one outcome, and so no say. */
  private double shareOf(int level, BitSet called, BitSet usable) {
    BitSet own = partOf(level, called);
    int count = own.cardinality();
    own.and(partOf(level, cases));
    return own.isEmpty() || own.cardinality() == count
        ? 0
        : (double) count / partOf(level, usable).cardinality();
  }

  private BitSet partOf(int level, BitSet slots) {
    return slots.get(starts[level], starts[level + 1]);
  }

  private double shortfall(
      Carriers carriers, long units, double share, long[] usable, IntToDoubleFunction shares) {
    Sums sums = new Sums(usable, shares);
    if (carriers instanceof Listed listed) {
      sums.add(listed);
    } else {
      IntStream.range(0, sizes.length)
          .filter(level -> shortfallOf(sizes[level] * share) > SLIGHT)
          .forEach(level -> sums.add(level, carriers));
    }
    // The other levels count as if their calls were whole, and in Hardy-Weinberg proportions.
    double others = (double) (units - sums.units) / UNITS_PER_COPY;
    double frequency = (double) units / UNITS_PER_COPY / (2 * share * usableCount);
    double variance = sums.variance + meanWeight * others * (1 - frequency);
    return variance > 0 ? sums.shortfall / variance : 0;
  }

  /** Over the carriers of some levels. */
  private final class Sums {
    private final long[] usable;
    private final IntToDoubleFunction shares;
    private char[] room = {};

    /** Of the present level. */
    private long sum;

    private long squares;

    long units;
    double variance;
    double shortfall;

    Sums(long[] usable, IntToDoubleFunction shares) {
      this.usable = usable;
      this.shares = shares;
    }

    void add(Listed listed) {
      for (int i = listed.from(); i < listed.to(); ) {
        int level = design.level(listed.slots()[i]);
        for (; i < listed.to() && listed.slots()[i] < starts[level + 1]; i++) {
          add(listed.slots()[i], listed.units()[i]);
        }
        end(level);
      }
    }

    void add(int level, Carriers carriers) {
      int count = starts[level + 1] - starts[level];
      room = room.length < count + Carriers.OVERRUN ? new char[count + Carriers.OVERRUN] : room;
      carriers.copyUnits(starts[level], count, room, 0);
      for (int i = 0; i < count; i++) {
        add(starts[level] + i, room[i]);
      }
      end(level);
    }

    private void add(int slot, char own) {
      long counted = (usable[slot >>> 6] >>> slot & 1) * own;
      sum += counted;
      squares += counted * counted;
    }

    private void end(int level) {
      double share = sum == 0 ? 0 : shares.applyAsDouble(level);
      if (share > 0) {
        double centred =
            (double) squares - (double) sum * (double) sum / Math.max(2, counts[level] * share);
        double own = meanWeights[level] * Math.max(0, centred) / UNITS_PER_COPY / UNITS_PER_COPY;
        variance += own;
        shortfall += own * shortfallOf(sizes[level] * share);
      }
      units += sum;
      sum = 0;
      squares = 0;
    }
  }
}

package roost.scan.casecontrol;

import static jdk.incubator.vector.DoubleVector.fromArray;
import static roost.scan.casecontrol.Floats.DOUBLES;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.Odds;
import roost.scan.sums.Grid;
import roost.scan.sums.SampleLists;
import roost.scan.sums.SpanSums;

/**
 * A null model's sums over a set of sample lists. Each list's sums lie on a grid, so totals are
 * exact, and have the same bits from whichever other set they are reached.
 *
 * <p>The sums are the upper triangle of Σwxxᵀ and then Σrx. Then each level has Σwx, Σw, Σr, its
 * samples and its cases.
 */
final class ListTotals {
  private static final int WEIGHT = 0;
  private static final int RESIDUAL = 1;
  private static final int COUNT = 2;
  private static final int CASES = 3;
  private static final int BESIDE_SLOPES = 4;

  /** A list that would take more for each of its samples is summed whenever it is needed. */
  private static final int MOST_KEPT_EACH = 16;

  /** So many sums are made at once. Arrays have room for a multiple of it. */
  private static final int AT_ONCE = 64;

  /** The sums that are kept, and what the others are made from. */
  @SuppressWarnings("ArrayRecordComponent")
  record Source(float[] kept, float[] odds, Grid grid) {}

  /** Some lists that are to be added if they are wanted, and else taken away. Immutable. */
  static final class Change {
    /**
     * Of those whose sums are kept and lie as the totals do: where they start, and how many of the
     * first are added.
     */
    private final int[] starts;

    private final int added;
    private final int[] others;
    private final BitSet wanted;

    Change(Samples samples, int[] lists, BitSet wanted) {
      int[] all = samples.listStarts;
      IntPredicate isWhole = list -> all[list + 1] - all[list] == length(samples);
      IntPredicate isWanted = wanted::get;
      int[] more = Arrays.stream(lists).filter(isWhole.and(isWanted)).toArray();
      IntStream fewer = Arrays.stream(lists).filter(isWhole.and(isWanted.negate()));
      starts = IntStream.concat(Arrays.stream(more), fewer).map(list -> all[list]).toArray();
      added = more.length;
      others = Arrays.stream(lists).filter(isWhole.negate()).toArray();
      this.wanted = wanted;
    }
  }

  private final Samples samples;
  private final int slopes;
  private final int shared;

  private final int length;
  private final double[] sums;
  private final int[] starts;

  /** Made when a list is first summed. */
  private @Nullable SampleSquares squares;

  ListTotals(Samples samples) {
    this.samples = samples;
    slopes = samples.slopes;
    shared = length(slopes, 0);
    length = levelAt(samples.levels);
    sums = new double[length + AT_ONCE];
    starts = samples.listStarts;
  }

  private int levelAt(int level) {
    return length(slopes, level);
  }

  static int length(Samples samples) {
    return length(samples.slopes, samples.levels);
  }

  private static int length(int slopes, int levels) {
    return slopes * (slopes + 3) / 2 + levels * (slopes + BESIDE_SLOPES);
  }

  /** Where a row of Σwxxᵀ would have covariate 0. Takes its place in a vector. */
  static int originOf(int slopes, int row) {
    return row < slopes ? row * (2 * slopes - row - 1) / 2 : length(slopes, row - slopes - 1);
  }

  /** Where each list's kept sums start, and then where they end. */
  static int[] starts(SampleLists lists, int[][] cells, int slopes) {
    int[] starts = new int[cells.length + 1];
    for (int list = 0; list < cells.length; list++) {
      int length = length(slopes, cells[list].length);
      boolean kept = length <= (long) MOST_KEPT_EACH * lists.slotCount(list);
      starts[list + 1] = Math.addExact(starts[list], kept ? length : 0);
    }
    return starts;
  }

  /** Makes the kept sums, on a grid that must hold all totals. */
  Source sumEachList(float[] odds, Grid grid) {
    float[] kept = new float[starts[starts.length - 1] + AT_ONCE];
    for (int list = 0; list < samples.cells.length; list++) {
      if (starts[list + 1] > starts[list]) {
        sumList(list, odds, grid, kept, starts[list]);
      }
    }
    return new Source(kept, odds, grid);
  }

  private void sumList(int list, float[] odds, Grid grid, float[] into, int first) {
    sumSamples(samples.lists.slotOfColumn(list), odds);
    int at = first;
    for (int i = 0; i < shared; i++) {
      into[at++] = (float) grid.round(sums[i]);
    }
    for (int level : samples.cells[list]) {
      for (int i = 0; i < slopes + BESIDE_SLOPES; i++) {
        double sum = sums[levelAt(level) + i];
        into[at++] = (float) (i < slopes + COUNT ? grid.round(sum) : sum);
      }
    }
  }

  private void sumSamples(int[] slots, float[] odds) {
    Arrays.fill(sums, 0);
    squares = squares == null ? new SampleSquares(samples) : squares;
    Information products = new Information(samples);
    squares.start(products);
    for (int slot : slots) {
      if (slot < samples.slots) {
        addSample(slot, odds[slot], squares);
      }
    }
    squares.finish();
    setProducts(products);
  }

  /** Σwxxᵀ over all lists. */
  static Information wholeOf(Samples samples, Source sums) {
    BitSet all = new BitSet();
    all.set(0, samples.lists.size());
    ListTotals totals = new ListTotals(samples);
    totals.change(new Change(samples, all.stream().toArray(), all), sums, new ListTotals(samples));
    Information whole = new Information(samples);
    totals.copyTo(whole, samples.newVector());
    return whole;
  }

  /** The same sums over slot after slot, and on no grid. */
  static SpanSums.Running running(Samples samples, float[] odds) {
    ListTotals totals = new ListTotals(samples);
    SampleSquares squares = new SampleSquares(samples);
    squares.start(new Information(samples));
    Information products = new Information(samples);
    return (from, to, into) -> {
      for (int slot = from; slot < to; slot++) {
        totals.addSample(slot, odds[slot], squares);
      }
      squares.peek(products);
      totals.setProducts(products);
      System.arraycopy(totals.sums, 0, into, 0, into.length);
    };
  }

  /** With r/w as the genotype, the products give Σrx too. */
  private void addSample(int slot, float odds, SampleSquares products) {
    if (odds != 0) {
      double weight = Odds.weight(odds);
      products.add(slot, weight, weight == 0 ? 0 : Odds.residual(odds) / weight);
      int at = levelAt(samples.design.level(slot)) + slopes;
      sums[at + COUNT]++;
      sums[at + CASES] += odds > 0 ? 1 : 0;
    }
  }

  /** Sets all but the counts. */
  void setProducts(Information products) {
    for (int j = 0, at = 0; j < slopes; at += slopes - j++) {
      System.arraycopy(products.values, j * products.stride + j, sums, at, slopes - j);
      sums[shared - slopes + j] = products.values[j * products.stride + slopes];
    }
    for (int level = 0, i = slopes + 1; level < samples.levels; level++, i++) {
      System.arraycopy(products.values, i * products.stride, sums, levelAt(level), slopes);
      sums[levelAt(level) + slopes + WEIGHT] = products.diagonal(i);
      sums[levelAt(level) + slopes + RESIDUAL] = products.values[i * products.stride + slopes];
    }
  }

  void set(ListTotals other) {
    set(other.sums);
  }

  void set(double[] other) {
    System.arraycopy(other, 0, sums, 0, length);
  }

  /**
   * Reads a little of each cache line of some lists' kept sums. In order, they come from memory
   * several times as quickly as when they are added.
   */
  static int touch(Samples samples, BitSet lists, float[] kept) {
    int sum = 0;
    for (int list = lists.nextSetBit(0); list >= 0; list = lists.nextSetBit(list + 1)) {
      for (int i = samples.listStarts[list]; i < samples.listStarts[list + 1]; i += Floats.STRIP) {
        sum += Float.floatToRawIntBits(kept[i]);
      }
    }
    return sum;
  }

  /** Takes room for the lists that are summed anew. */
  void change(Change change, Source source, ListTotals ofOneList) {
    for (int at = 0; at < length && change.starts.length > 0; at += 8 * DOUBLES.length()) {
      addWhole(change.starts, change.added, source.kept(), at);
    }
    for (int list : change.others) {
      float[] values = source.kept();
      int first = starts[list];
      if (starts[list + 1] == first) {
        values = new float[levelAt(samples.cells[list].length)];
        first = 0;
        ofOneList.sumList(list, source.odds(), source.grid(), values, 0);
      }
      add(samples.cells[list], change.wanted.get(list) ? 1 : -1, values, first);
    }
  }

  /** Adds eight vectors of each list's sums. */
  private void addWhole(int[] firsts, int added, float[] kept, int at) {
    int lanes = DOUBLES.length();
    DoubleVector zero = DoubleVector.zero(DOUBLES);
    DoubleVector s0 = zero;
    DoubleVector s1 = zero;
    DoubleVector s2 = zero;
    DoubleVector s3 = zero;
    DoubleVector s4 = zero;
    DoubleVector s5 = zero;
    DoubleVector s6 = zero;
    DoubleVector s7 = zero;
    for (int i = 0; i < firsts.length; i++) {
      DoubleVector sign = DoubleVector.broadcast(DOUBLES, i < added ? 1.0 : -1.0);
      int from = firsts[i] + at;
      s0 = Floats.widened(kept, from).fma(sign, s0);
      s7 = Floats.widened(kept, from + 7 * lanes).fma(sign, s7);
      s1 = Floats.widened(kept, from + lanes).fma(sign, s1);
      s2 = Floats.widened(kept, from + 2 * lanes).fma(sign, s2);
      s3 = Floats.widened(kept, from + 3 * lanes).fma(sign, s3);
      s4 = Floats.widened(kept, from + 4 * lanes).fma(sign, s4);
      s5 = Floats.widened(kept, from + 5 * lanes).fma(sign, s5);
      s6 = Floats.widened(kept, from + 6 * lanes).fma(sign, s6);
    }
    fromArray(DOUBLES, sums, at).add(s0).intoArray(sums, at);
    fromArray(DOUBLES, sums, at + lanes).add(s1).intoArray(sums, at + lanes);
    fromArray(DOUBLES, sums, at + 2 * lanes).add(s2).intoArray(sums, at + 2 * lanes);
    fromArray(DOUBLES, sums, at + 3 * lanes).add(s3).intoArray(sums, at + 3 * lanes);
    fromArray(DOUBLES, sums, at + 4 * lanes).add(s4).intoArray(sums, at + 4 * lanes);
    fromArray(DOUBLES, sums, at + 5 * lanes).add(s5).intoArray(sums, at + 5 * lanes);
    fromArray(DOUBLES, sums, at + 6 * lanes).add(s6).intoArray(sums, at + 6 * lanes);
    fromArray(DOUBLES, sums, at + 7 * lanes).add(s7).intoArray(sums, at + 7 * lanes);
  }

  private void add(int[] cells, double sign, float[] values, int first) {
    Floats.addWidened(sums, 0, sign, values, first, shared);
    for (int cell = 0; cell < cells.length; cell++) {
      Floats.addWidened(
          sums, levelAt(cells[cell]), sign, values, first + levelAt(cell), slopes + BESIDE_SLOPES);
    }
  }

  /** Sets all but the genotype's entries. */
  void copyTo(Information products, double[] gradient) {
    for (int j = 0, at = 0; j < slopes; at += slopes - j++) {
      System.arraycopy(sums, at, products.values, j * products.stride + j, slopes - j);
    }
    System.arraycopy(sums, shared - slopes, gradient, 0, slopes);
    for (int level = 0, i = slopes + 1; level < samples.levels; level++, i++) {
      int at = levelAt(level);
      System.arraycopy(sums, at, products.values, i * products.stride, slopes);
      products.values[i * products.stride + slopes + 1] = sums[at + slopes + WEIGHT];
      gradient[i] = sums[at + slopes + RESIDUAL];
    }
  }

  /** The same for Σrx and the diagonal alone. */
  void copyTo(double[] gradient, double[] diagonals) {
    System.arraycopy(sums, shared - slopes, gradient, 0, slopes);
    for (int j = 0, at = 0; j < slopes; at += slopes - j++) {
      diagonals[j] = sums[at];
    }
    for (int level = 0, i = slopes + 1; level < samples.levels; level++, i++) {
      gradient[i] = sums[levelAt(level) + slopes + RESIDUAL];
      diagonals[i] = sums[levelAt(level) + slopes + WEIGHT];
    }
  }

  /** Sets a lane of a {@link StripSolver}'s matrix. */
  void copyTo(double[] matrix, int lane) {
    for (int i = 0; i < length; i++) {
      matrix[i * Floats.STRIP + lane] = sums[i];
    }
  }

  /** Multiplies Σwxxᵀ with a vector that has one value for all levels, and else 0. */
  void multiplyLevels(double value, double[] into) {
    Arrays.fill(into, 0);
    for (int level = 0; level < samples.levels; level++) {
      int at = levelAt(level);
      for (int j = 0; j < slopes; j++) {
        into[j] += sums[at + j] * value;
      }
      into[slopes + 1 + level] = sums[at + slopes + WEIGHT] * value;
    }
  }

  /** Σw. */
  double weight() {
    return ofAllLevels(WEIGHT);
  }

  int count() {
    return (int) ofAllLevels(COUNT);
  }

  private double ofAllLevels(int kind) {
    double total = 0;
    for (int level = 0; level < samples.levels; level++) {
      total += sums[levelAt(level) + slopes + kind];
    }
    return total;
  }

  int count(int level) {
    return (int) sums[levelAt(level) + slopes + COUNT];
  }

  int cases(int level) {
    return (int) sums[levelAt(level) + slopes + CASES];
  }
}

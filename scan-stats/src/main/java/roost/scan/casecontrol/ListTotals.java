package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.BitSet;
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

  /** The sums that are kept, and what the others are made from. */
  @SuppressWarnings("ArrayRecordComponent")
  record Source(float[] kept, float[] odds, Grid grid) {}

  private final Samples samples;
  private final int slopes;
  private final int shared;

  private final double[] sums;
  private final int[] starts;

  /** Made when a list is first summed. */
  private @Nullable SampleSquares squares;

  private @Nullable ListTotals ofOneList;

  ListTotals(Samples samples) {
    this.samples = samples;
    slopes = samples.slopes;
    shared = length(slopes, 0);
    sums = new double[levelAt(samples.levels)];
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
    float[] kept = new float[starts[starts.length - 1]];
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
    totals.change(all.stream().toArray(), all, sums);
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

  private void setProducts(Information products) {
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
    System.arraycopy(other, 0, sums, 0, sums.length);
  }

  /** Adds those of some lists that are wanted, and takes away the others. */
  void change(int[] lists, BitSet wanted, Source source) {
    for (int list : lists) {
      float[] values = source.kept();
      int first = starts[list];
      if (starts[list + 1] == first) {
        values = new float[levelAt(samples.cells[list].length)];
        first = 0;
        ofOneList = ofOneList == null ? new ListTotals(samples) : ofOneList;
        ofOneList.sumList(list, source.odds(), source.grid(), values, 0);
      }
      add(samples.cells[list], wanted.get(list) ? 1 : -1, values, first);
    }
  }

  /** The sums of a list that has all levels lie as the totals do. */
  private void add(int[] cells, double sign, float[] values, int first) {
    boolean hasAll = cells.length == samples.levels;
    Floats.addWidened(sums, 0, sign, values, first, hasAll ? sums.length : shared);
    for (int cell = 0; !hasAll && cell < cells.length; cell++) {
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

  int count(int level) {
    return (int) sums[levelAt(level) + slopes + COUNT];
  }

  int cases(int level) {
    return (int) sums[levelAt(level) + slopes + CASES];
  }
}

package roost.scan.sums;

import static roost.scan.sums.Products.DOUBLES;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;

/**
 * Several sets of plain sums over carriers: Σg, Σg², each level's Σgx, and Σgr for one phenotype's
 * residuals. g is in units. Each call takes slots of one level. Not thread-safe.
 */
final class CarrierSums {
  /** Three vectors hold a usual row. */
  private static final int STEP = 3 * LANES;

  /** The usual layout's first sums come first here too. */
  private static final int LEVELS = Layout.SQUARES + 1;

  private final Design design;
  private final Layout layout;
  private final int columns;
  private final int levelLength;
  private final int length;
  private double[] sums = {};

  CarrierSums(Design design) {
    this.design = design;
    layout = design.layout();
    columns = layout.columns();
    levelLength = Products.roundUp(columns, STEP);
    length = LEVELS + layout.levels() * levelLength;
  }

  static long bytesPerSet(Layout layout) {
    return Double.BYTES
        * (LEVELS + (long) layout.levels() * Products.roundUp(layout.columns(), STEP));
  }

  void clear(int sets) {
    sums = Layout.cleared(sums, sets * length);
  }

  private int rowOf(int slot) {
    return LEVELS + design.level(slot) * levelLength;
  }

  void add(int set, Listed carriers, int from, int to, double @Nullable [] residuals) {
    int head = set * length;
    int at = head + rowOf(carriers.slots()[from]);
    char[] units = carriers.units();
    long squares = 0;
    for (int i = from; i < to; i++) {
      squares += (long) units[i] * units[i];
    }
    sums[head + Layout.SQUARES] += (double) squares;
    // Each pass also makes the score, to the same result.
    double score = sums[head + Layout.SCORE];
    for (int column = 0; column < columns; column += STEP) {
      sums[head + Layout.SCORE] =
          addList(carriers, from, to, residuals, score, column, at + column);
    }
  }

  private double addList(
      Listed carriers,
      int from,
      int to,
      double @Nullable [] residuals,
      double before,
      int first,
      int at) {
    double[] x = design.rows;
    int[] slots = carriers.slots();
    char[] units = carriers.units();
    int columns = this.columns;
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    double score = before;
    for (int i = from; i < to; i++) {
      int row = slots[i] * columns + first;
      double g = units[i];
      DoubleVector factor = DoubleVector.broadcast(DOUBLES, g);
      a = load(x, row).fma(factor, a);
      b = load(x, row + LANES).fma(factor, b);
      c = load(x, row + 2 * LANES).fma(factor, c);
      if (residuals != null) {
        score = Math.fma(residuals[slots[i]], g, score);
      }
    }
    a.intoArray(sums, at);
    b.intoArray(sums, at + LANES);
    c.intoArray(sums, at + 2 * LANES);
    return score;
  }

  /** Adds some slots to the set of each variant that they carry, but not to Σgr. */
  void addSlots(BySlot carrying, int[] slots, int from, int to) {
    int row = rowOf(slots[from]);
    for (int place = from; place < to; place++) {
      int slot = slots[place];
      int first = carrying.bounds[slot];
      int end = carrying.bounds[slot + 1];
      for (int column = 0; first < end && column < columns; column += STEP) {
        addSlot(carrying, first, end, slot * columns + column, row + column, column == 0);
      }
    }
  }

  private void addSlot(BySlot carrying, int from, int to, int x, int row, boolean withSquares) {
    DoubleVector a = load(design.rows, x);
    DoubleVector b = load(design.rows, x + LANES);
    DoubleVector c = load(design.rows, x + 2 * LANES);
    double[] sums = this.sums;
    for (int i = from; i < to; i++) {
      int head = carrying.variants[i] * length;
      double g = carrying.units[i];
      DoubleVector factor = DoubleVector.broadcast(DOUBLES, g);
      int at = head + row;
      DoubleVector first = a.fma(factor, load(sums, at));
      DoubleVector second = b.fma(factor, load(sums, at + LANES));
      DoubleVector third = c.fma(factor, load(sums, at + 2 * LANES));
      first.intoArray(sums, at);
      second.intoArray(sums, at + LANES);
      third.intoArray(sums, at + 2 * LANES);
      if (withSquares) {
        sums[head + Layout.SQUARES] += g * g;
      }
    }
  }

  /** Σgr. */
  double score(int set) {
    return sums[set * length + Layout.SCORE];
  }

  /** Adds one of its sets but for Σgr to the usual layout, or with −1 subtracts it. */
  void addTo(double[] usual, double sign, int set) {
    int at = set * length;
    usual[Layout.SQUARES] += sign * sums[at + Layout.SQUARES];
    for (int level = 0, row = at + LEVELS; level < layout.levels(); level++, row += levelLength) {
      usual[Layout.COPIES] += sign * sums[row];
      for (int j = 0, to = layout.carriers(level); j < columns; j++) {
        usual[to + j] += sign * sums[row + j];
      }
    }
  }
}

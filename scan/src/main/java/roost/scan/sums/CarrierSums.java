package roost.scan.sums;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Several sets of plain sums over carriers: Σg², each level's Σgx, and Σgr for one phenotype's
 * residuals. Each call takes slots of one level. Not thread-safe.
 */
final class CarrierSums {
  /** Longer vectors would fetch cache lines past the end of a usual row. */
  private static final VectorSpecies<Double> SHORT =
      Products.LANES > 4 ? DoubleVector.SPECIES_256 : Products.DOUBLES;

  private static final int LANES = SHORT.length();
  private static final int COLUMNS_AT_ONCE = 3 * LANES;
  private static final double[] UNITS = {UNITS_PER_COPY, 2 * UNITS_PER_COPY};

  private static final int SCORE = 0;
  private static final int SQUARES = 1;
  private static final int LEVELS = 2;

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
    levelLength = Products.roundUp(columns, COLUMNS_AT_ONCE);
    length = LEVELS + layout.levels() * levelLength;
  }

  private static DoubleVector load(double[] values, int at) {
    return DoubleVector.fromArray(SHORT, values, at);
  }

  void clear(int sets) {
    sums = Layout.cleared(sums, sets * length);
  }

  private int rowAt(int set, int slot) {
    return set * length + LEVELS + design.level(slot) * levelLength;
  }

  void add(int set, Listed carriers, int from, int to, double[] residuals) {
    int at = rowAt(set, carriers.slots()[from]);
    // Each pass also makes the sums that have no column, to the same result.
    double score = sums[set * length + SCORE];
    double squares = sums[set * length + SQUARES];
    for (int column = 0; column < columns; column += COLUMNS_AT_ONCE) {
      sums[set * length + SCORE] = score;
      sums[set * length + SQUARES] = squares;
      addColumns(set * length, carriers, from, to, residuals, column, at + column);
    }
  }

  private void addColumns(
      int head, Listed carriers, int from, int to, double[] residuals, int first, int at) {
    double[] x = design.rows;
    int[] slots = carriers.slots();
    char[] units = carriers.units();
    int columns = this.columns;
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    double score = sums[head + SCORE];
    long squares = 0;
    for (int i = from; i < to; i++) {
      int row = slots[i] * columns + first;
      double g = units[i];
      DoubleVector factor = DoubleVector.broadcast(SHORT, g);
      a = load(x, row).fma(factor, a);
      b = load(x, row + LANES).fma(factor, b);
      c = load(x, row + 2 * LANES).fma(factor, c);
      score = Math.fma(residuals[slots[i]], g, score);
      squares += (long) units[i] * units[i];
    }
    a.intoArray(sums, at);
    b.intoArray(sums, at + LANES);
    c.intoArray(sums, at + 2 * LANES);
    sums[head + SCORE] = score;
    sums[head + SQUARES] += (double) squares;
  }

  /** Adds those carriers from slot {@code from} up to {@code to} that are also in a set. */
  void add(int set, CarrierBits bits, long[] among, int from, int to, double[] residuals) {
    long squares = 0;
    for (int word = from >>> 6; word << 6 < to; word++) {
      long carrying = bits.carrying(word, from, to) & among[word];
      squares += Long.bitCount(carrying) + 3L * Long.bitCount(carrying & bits.homozygous(word));
    }
    sums[set * length + SQUARES] += (double) (squares * UNITS_PER_COPY * UNITS_PER_COPY);
    int at = rowAt(set, from);
    double score = sums[set * length + SCORE];
    for (int column = 0; column < columns; column += COLUMNS_AT_ONCE) {
      sums[set * length + SCORE] = score;
      addColumns(set * length, bits, among, from, to, residuals, column, at + column);
    }
  }

  private void addColumns(
      int head,
      CarrierBits bits,
      long[] among,
      int from,
      int to,
      double[] residuals,
      int first,
      int at) {
    double[] x = design.rows;
    int columns = this.columns;
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    double score = sums[head + SCORE];
    for (int word = from >>> 6; word << 6 < to; word++) {
      long twos = bits.homozygous(word);
      for (long rest = bits.carrying(word, from, to) & among[word]; rest != 0; rest &= rest - 1) {
        int bit = Long.numberOfTrailingZeros(rest);
        int slot = (word << 6) + bit;
        int row = slot * columns + first;
        double g = UNITS[(int) (twos >>> bit) & 1];
        DoubleVector factor = DoubleVector.broadcast(SHORT, g);
        a = load(x, row).fma(factor, a);
        b = load(x, row + LANES).fma(factor, b);
        c = load(x, row + 2 * LANES).fma(factor, c);
        score = Math.fma(residuals[slot], g, score);
      }
    }
    a.intoArray(sums, at);
    b.intoArray(sums, at + LANES);
    c.intoArray(sums, at + 2 * LANES);
    sums[head + SCORE] = score;
  }

  /**
   * Adds carriers to sets of their own, leaving Σgr as it is.
   *
   * @param pairs each has a place in the list, times {@link Panel#MAX_WIDTH}, plus the number of a
   *     set, counted from {@code firstSet}
   */
  void scatter(int firstSet, Listed carriers, int from, int[] pairs, int count) {
    double[] x = design.rows;
    double[] sums = this.sums;
    int[] slots = carriers.slots();
    char[] units = carriers.units();
    int firstRow = rowAt(0, slots[from]);
    for (int pair = 0; pair < count; pair++) {
      int i = from + pairs[pair] / Panel.MAX_WIDTH;
      int head = (firstSet + (pairs[pair] & (Panel.MAX_WIDTH - 1))) * length;
      double g = units[i];
      sums[head + SQUARES] += g * g;
      DoubleVector factor = DoubleVector.broadcast(SHORT, g);
      for (int column = 0; column < columns; column += COLUMNS_AT_ONCE) {
        int row = slots[i] * columns + column;
        int at = head + firstRow + column;
        load(x, row).fma(factor, load(sums, at)).intoArray(sums, at);
        load(x, row + LANES).fma(factor, load(sums, at + LANES)).intoArray(sums, at + LANES);
        load(x, row + 2 * LANES)
            .fma(factor, load(sums, at + 2 * LANES))
            .intoArray(sums, at + 2 * LANES);
      }
    }
  }

  /** Sets sums of the usual layout to one of its sets, less one of another's. */
  void difference(int set, CarrierSums less, int lessSet, double[] into) {
    int at = set * length;
    int lessAt = lessSet * length;
    into[Layout.SCORE] = sums[at + SCORE];
    into[Layout.SQUARES] = sums[at + SQUARES] - less.sums[lessAt + SQUARES];
    into[Layout.COPIES] = 0;
    for (int level = 0, row = LEVELS; level < layout.levels(); level++, row += levelLength) {
      int to = layout.carriers(level);
      for (int j = 0; j < columns; j++) {
        into[to + j] = sums[at + row + j] - less.sums[lessAt + row + j];
      }
      into[Layout.COPIES] += into[to];
    }
  }
}

package roost.scan.sums;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Several sets of plain sums over carriers: Σg, Σg², each level's Σgx, and Σgr for one phenotype's
 * residuals. The last two count g in copies. So for calls they are exact, since x and r lie on the
 * {@link Grid}, and their order is free. Each call takes slots of one level. Not thread-safe.
 */
final class CarrierSums {
  /** Gives exactly 1 and 2 for calls. */
  static final double COPIES_PER_UNIT = 1.0 / UNITS_PER_COPY;

  /** Longer vectors would fetch cache lines past the end of a usual row. */
  private static final VectorSpecies<Double> SHORT =
      Products.LANES > 4 ? DoubleVector.SPECIES_256 : Products.DOUBLES;

  private static final int LANES = SHORT.length();
  private static final int COLUMNS_AT_ONCE = 3 * LANES;

  /** The usual layout's first sums come first here too. */
  private static final int LEVELS = Layout.SQUARES + 1;

  private final Design design;
  private final Layout layout;
  private final int columns;
  private final int levelLength;
  private final int length;
  private double[] sums = {};

  /** The words of the bits in hand: those of the carriers, each followed by the homozygous. */
  private long[] chosen = {};

  /** Keeps the compiler from dropping the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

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

  private int rowOf(int slot) {
    return LEVELS + design.level(slot) * levelLength;
  }

  void add(int set, Listed carriers, int from, int to, double[] residuals) {
    int head = set * length;
    int at = head + rowOf(carriers.slots()[from]);
    char[] units = carriers.units();
    long total = 0;
    long squares = 0;
    for (int i = from; i < to; i++) {
      total += units[i];
      squares += (long) units[i] * units[i];
    }
    sums[head + Layout.COPIES] += (double) total;
    sums[head + Layout.SQUARES] += (double) squares;
    // Each pass also makes the score, to the same result.
    double score = sums[head + Layout.SCORE];
    for (int column = 0; column < columns; column += COLUMNS_AT_ONCE) {
      sums[head + Layout.SCORE] = addList(carriers, from, to, residuals, score, column, at + column);
    }
  }

  private double addList(
      Listed carriers, int from, int to, double[] residuals, double before, int first, int at) {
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
      double g = units[i] * COPIES_PER_UNIT;
      DoubleVector factor = DoubleVector.broadcast(SHORT, g);
      a = load(x, row).fma(factor, a);
      b = load(x, row + LANES).fma(factor, b);
      c = load(x, row + 2 * LANES).fma(factor, c);
      score = Math.fma(residuals[slots[i]], g, score);
    }
    a.intoArray(sums, at);
    b.intoArray(sums, at + LANES);
    c.intoArray(sums, at + 2 * LANES);
    return score;
  }

  /** Adds those carriers from slot {@code from} up to {@code to} that are also in a set. */
  void add(int set, CarrierBits bits, long[] among, int from, int to, double[] residuals) {
    int firstWord = from >>> 6;
    int words = Math.ceilDiv(to, Long.SIZE) - firstWord;
    if (chosen.length < 2 * words) {
      chosen = new long[2 * words];
    }
    long carriers = 0;
    long twos = 0;
    for (int i = 0; i < words; i++) {
      chosen[2 * i] = bits.carrying(firstWord + i, from, to) & among[firstWord + i];
      chosen[2 * i + 1] = bits.homozygous(firstWord + i) & chosen[2 * i];
      carriers += Long.bitCount(chosen[2 * i]);
      twos += Long.bitCount(chosen[2 * i + 1]);
    }
    int head = set * length;
    sums[head + Layout.COPIES] += (double) ((carriers + twos) * UNITS_PER_COPY);
    sums[head + Layout.SQUARES] += (double) ((carriers + 3 * twos) * UNITS_PER_COPY * UNITS_PER_COPY);
    double score = sums[head + Layout.SCORE];
    for (int column = 0; column < columns; column += COLUMNS_AT_ONCE) {
      sums[head + Layout.SCORE] =
          score + addBits(firstWord << 6, 2 * words, residuals, column, head + rowOf(from) + column);
    }
  }

  /** A slot with two copies is added twice. Returns the sum of the residuals. */
  private double addBits(int firstSlot, int words, double[] residuals, int first, int at) {
    double[] x = design.rows;
    long[] chosen = this.chosen;
    int columns = this.columns;
    DoubleVector a = load(sums, at);
    DoubleVector b = load(sums, at + LANES);
    DoubleVector c = load(sums, at + 2 * LANES);
    double score = 0;
    for (int i = 0; i < words; i++) {
      int base = firstSlot + (i >>> 1 << 6);
      for (long rest = chosen[i]; rest != 0; rest &= rest - 1) {
        int slot = base + Long.numberOfTrailingZeros(rest);
        int row = slot * columns + first;
        a = a.add(load(x, row));
        b = b.add(load(x, row + LANES));
        c = c.add(load(x, row + 2 * LANES));
        score += residuals[slot];
      }
    }
    a.intoArray(sums, at);
    b.intoArray(sums, at + LANES);
    c.intoArray(sums, at + 2 * LANES);
    return score;
  }

  /** Reads each cache line of some sets' sums at a slot's level. Many are then fetched at once. */
  void prefetch(int firstSet, int sets, int slot) {
    long bits = 0;
    for (int set = firstSet; set < firstSet + sets; set++) {
      int at = set * length + rowOf(slot);
      bits += Double.doubleToRawLongBits(sums[set * length]);
      for (int column = levelLength - 1; column >= 0; column -= 8) {
        bits += Double.doubleToRawLongBits(sums[at + column]);
      }
    }
    fetched = bits;
  }

  /**
   * Adds carriers to sets of their own, leaving Σgr as it is.
   *
   * @param pairs as {@link LackingLanes} makes them, where a lane is a set after {@code firstSet}
   */
  void scatter(int firstSet, Listed carriers, int from, int[] pairs, int count) {
    char[] units = carriers.units();
    for (int pair = 0; pair < count; pair++) {
      int head = (firstSet + LackingLanes.lane(pairs[pair])) * length;
      double g = units[from + LackingLanes.place(pairs[pair])];
      sums[head + Layout.COPIES] += g;
      sums[head + Layout.SQUARES] += g * g;
    }
    int at = firstSet * length + rowOf(carriers.slots()[from]);
    for (int column = 0; column < columns; column += COLUMNS_AT_ONCE) {
      scatterColumns(carriers, from, pairs, count, column, at + column);
    }
  }

  private void scatterColumns(
      Listed carriers, int from, int[] pairs, int count, int first, int firstAt) {
    double[] x = design.rows;
    double[] sums = this.sums;
    int[] slots = carriers.slots();
    char[] units = carriers.units();
    for (int pair = 0; pair < count; pair++) {
      int i = from + LackingLanes.place(pairs[pair]);
      int row = slots[i] * columns + first;
      int at = firstAt + LackingLanes.lane(pairs[pair]) * length;
      DoubleVector g = DoubleVector.broadcast(SHORT, units[i] * COPIES_PER_UNIT);
      DoubleVector a = load(x, row).fma(g, load(sums, at));
      DoubleVector b = load(x, row + LANES).fma(g, load(sums, at + LANES));
      DoubleVector c = load(x, row + 2 * LANES).fma(g, load(sums, at + 2 * LANES));
      a.intoArray(sums, at);
      b.intoArray(sums, at + LANES);
      c.intoArray(sums, at + 2 * LANES);
    }
  }

  /** Sets sums of the usual layout to one of its sets, less one of another's. */
  void difference(int set, CarrierSums less, int lessSet, double[] into) {
    int at = set * length;
    int lessAt = lessSet * length;
    into[Layout.COPIES] = sums[at + Layout.COPIES] - less.sums[lessAt + Layout.COPIES];
    into[Layout.SCORE] = sums[at + Layout.SCORE] * UNITS_PER_COPY;
    into[Layout.SQUARES] = sums[at + Layout.SQUARES] - less.sums[lessAt + Layout.SQUARES];
    for (int level = 0, row = LEVELS; level < layout.levels(); level++, row += levelLength) {
      for (int j = 0, to = layout.carriers(level); j < columns; j++) {
        into[to + j] = (sums[at + row + j] - less.sums[lessAt + row + j]) * UNITS_PER_COPY;
      }
    }
  }
}

package roost.scan.sums;

import java.util.Arrays;
import roost.scan.sums.Products.Rows;

/**
 * Sums with weights of 1 and no residuals. Those over samples are made in a form of their own, with
 * a square for the triangle, and then {@link #copy copied}. Not thread-safe.
 */
public final class PlainSums {
  /** The rows of so many samples stay in the first cache between passes. */
  private static final int CHUNK = 96;

  private final Design design;
  private final Layout layout;
  private final int side;
  private final int levelsAt;
  private final Rows rows;
  private final double[] ones = new double[CHUNK];
  private final double[] copies = new double[CHUNK];

  public PlainSums(Design design) {
    this.design = design;
    layout = design.layout();
    side = Products.roundUp(layout.slopes(), Products.PHENOTYPES_AT_ONCE);
    levelsAt = side * Products.roundUp(layout.slopes(), Products.FEATURES_AT_ONCE);
    rows = new Rows(design.rows, CHUNK);
    Arrays.fill(ones, 1);
  }

  /** The sums over some samples, in the usual layout. */
  public double[] of(int[] slots) {
    double[] own = Layout.allocate(length());
    addSamples(slots, 0, slots.length, own, 0);
    double[] sums = Layout.allocate(layout.sampleSums());
    copy(own, 0, sums, 0);
    return sums;
  }

  /** How many sums its own form has. */
  int length() {
    return levelsAt + layout.levels() * layout.columns();
  }

  void addSamples(int[] slots, int from, int to, double[] own, int first) {
    for (int start = from; start < to; start += CHUNK) {
      int count = Math.min(CHUNK, to - start);
      rows.pick(slots, start, count, layout.columns());
      for (int i = 0, end; i < count; i = end) {
        end = design.endOfLevel(slots, start + i, start + count) - start;
        int at = first + levelsAt + design.level(slots[start + i]) * layout.columns();
        Products.addScaled(rows, layout.columns(), ones, i, end, own, at);
      }
      Products.addSquare(rows, layout.slopes(), side, count, own, first);
    }
  }

  /** Sets the count, the triangle and the weights of the usual layout. */
  void copy(double[] own, int first, double[] sums, int at) {
    for (int a = 0, to = at + Layout.TRIANGLE; a < layout.slopes(); to += ++a) {
      System.arraycopy(own, first + a * side, sums, to, a + 1);
    }
    double count = 0;
    for (int level = 0, from = first + levelsAt;
        level < layout.levels();
        level++, from += layout.columns()) {
      System.arraycopy(own, from, sums, at + layout.weights(level), layout.columns());
      count += own[from];
    }
    sums[at + Layout.COUNT] = count;
  }

  /** Adds some of a variant's carriers, with g in units, to sums of the usual layout. */
  void addCarriers(Listed carriers, int from, int to, double[] sums, int first) {
    int[] slots = carriers.slots();
    char[] units = carriers.units();
    for (int start = from, end; start < to; start = end) {
      end = design.endOfLevel(slots, start, Math.min(to, start + CHUNK));
      long total = 0;
      long squares = 0;
      for (int i = start; i < end; i++) {
        long g = units[i];
        total += g;
        squares += g * g;
        copies[i - start] = units[i];
      }
      sums[first + Layout.COPIES] += (double) total;
      sums[first + Layout.SQUARES] += (double) squares;
      rows.pick(slots, start, end - start, layout.columns());
      int at = first + layout.carriers(design.level(slots[start]));
      Products.addScaled(rows, layout.columns(), copies, 0, end - start, sums, at);
    }
  }
}

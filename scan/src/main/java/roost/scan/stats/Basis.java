package roost.scan.stats;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import roost.scan.sums.Design;

/**
 * Orthogonal columns that, with the levels' intercepts, span the covariates of some slots. A test
 * depends only on that span, and in this form even a year and its square give well-conditioned
 * sums.
 */
public final class Basis {
  /** A column is redundant if less than this share of its spread is new. */
  private static final double REDUNDANT = 1e-9;

  private final char[] levels;
  private final int[] slots;
  private final BitSet others = new BitSet();
  private final List<double[]> columns = new ArrayList<>();

  /**
   * @param levels of every slot, in order
   * @param slots those that count; the others get rows of 0
   */
  public Basis(char[] levels, int[] slots) {
    this.levels = levels;
    this.slots = slots;
    others.set(0, levels.length);
    for (int slot : slots) {
      others.clear(slot);
    }
  }

  /** Adds what is new in a column, if anything, and takes the array over. */
  public void add(double[] column) {
    double origin = slots.length == 0 ? 0 : column[slots[0]];
    for (int slot : slots) {
      column[slot] -= origin;
    }
    others.stream().forEach(slot -> column[slot] = 0);
    double before = dot(column, column);
    removeKnown(column);
    double after = dot(column, column);
    if (after < 1e-4 * before) {
      // Takes out what rounding left in the first pass.
      removeKnown(column);
      after = dot(column, column);
    }
    if (after > REDUNDANT * REDUNDANT * before) {
      double scale = Math.sqrt(levels.length / after);
      for (int i = 0; i < column.length; i++) {
        column[i] *= scale;
      }
      columns.add(column);
    }
  }

  private void removeKnown(double[] vector) {
    for (int from = 0, to = 0; from < slots.length; from = to) {
      double sum = 0;
      for (; to < slots.length && levels[slots[to]] == levels[slots[from]]; to++) {
        sum += vector[slots[to]];
      }
      double mean = sum / (to - from);
      for (int i = from; i < to; i++) {
        vector[slots[i]] -= mean;
      }
    }
    for (double[] column : columns) {
      double coefficient = dot(column, vector) / levels.length;
      for (int i = 0; i < vector.length; i++) {
        vector[i] -= coefficient * column[i];
      }
    }
  }

  public Design design() {
    return new Design(columns, levels);
  }

  /** In four sums, so that an addition need not wait for the one before. */
  private static double dot(double[] left, double[] right) {
    double a = 0;
    double b = 0;
    double c = 0;
    double d = 0;
    int i = 0;
    for (; i + 3 < left.length; i += 4) {
      a += left[i] * right[i];
      b += left[i + 1] * right[i + 1];
      c += left[i + 2] * right[i + 2];
      d += left[i + 3] * right[i + 3];
    }
    for (; i < left.length; i++) {
      a += left[i] * right[i];
    }
    return a + b + c + d;
  }
}

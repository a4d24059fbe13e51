package roost.scan.sums;

import java.util.Arrays;
import java.util.List;

/**
 * The covariates of each slot. One categorical covariate has no columns: each of its levels has an
 * intercept of its own, which costs far less. Slots are in the order of their levels. Immutable.
 */
public final class Design {
  private final Layout layout;
  private final char[] levels;

  /** Row after row, each starting with a 1. */
  final double[] rows;

  private Design(Layout layout, char[] levels) {
    this.layout = layout;
    this.levels = levels;
    rows = Layout.allocate(Math.multiplyExact(levels.length, layout.columns()));
  }

  /** No column's sum of squares may pass the number of slots. */
  public Design(List<double[]> columns, char[] levels) {
    this(
        new Layout(columns.size(), levels.length == 0 ? 1 : levels[levels.length - 1] + 1), levels);
    double[][] values = columns.toArray(double[][]::new);
    for (int slot = 0, at = 0; slot < levels.length; slot++) {
      rows[at++] = 1;
      for (double[] column : values) {
        rows[at++] = column[slot];
      }
    }
  }

  /** The design of some slots, numbered anew, with one more column. */
  public Design with(int[] slots, double[] column) {
    int columns = layout.columns();
    Design result = new Design(new Layout(columns, layout.levels()), new char[slots.length]);
    for (int i = 0; i < slots.length; i++) {
      result.levels[i] = levels[slots[i]];
      System.arraycopy(rows, slots[i] * columns, result.rows, i * (columns + 1), columns);
      result.rows[i * (columns + 1) + columns] = column[i];
    }
    return result;
  }

  public Layout layout() {
    return layout;
  }

  public int slots() {
    return levels.length;
  }

  public int[] allSlots() {
    int[] slots = new int[slots()];
    Arrays.setAll(slots, slot -> slot);
    return slots;
  }

  public int level(int slot) {
    return layout.levels() == 1 ? 0 : levels[slot];
  }

  public double covariate(int slot, int slope) {
    return rows[slot * layout.columns() + 1 + slope];
  }

  /** A slot's linear predictor. The coefficients are the slopes, and then the intercepts. */
  public double predict(int slot, double[] coefficients) {
    int slopes = layout.slopes();
    int at = slot * (slopes + 1) + 1;
    double sum = coefficients[slopes + level(slot)];
    for (int j = 0; j < slopes; j++) {
      sum += coefficients[j] * rows[at + j];
    }
    return sum;
  }

  /** Where the run of one level ends that starts at {@code slots[from]}. */
  int endOfLevel(int[] slots, int from, int to) {
    if (layout.levels() == 1) {
      return to;
    }
    char level = levels[slots[from]];
    int end = levels[slots[to - 1]] == level ? to : from + 1;
    while (end < to && levels[slots[end]] == level) {
      end++;
    }
    return end;
  }
}

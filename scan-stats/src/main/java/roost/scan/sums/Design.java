package roost.scan.sums;

import java.util.List;

/**
 * The covariates of each slot. One categorical covariate has no columns: each of its levels has an
 * intercept of its own, which costs far less. Slots are in the order of their levels. Immutable.
 */
public final class Design {
  private final Layout layout;
  private final char[] levels;
  private final int[] levelEnds;

  /** Row after row, each starting with a 1. */
  final double[] rows;

  /** No column's sum of squares may pass the number of slots. Values are rounded to the grid. */
  public Design(List<double[]> columns, char[] levels) {
    this.levels = levels;
    layout = new Layout(columns.size(), levels.length == 0 ? 1 : levels[levels.length - 1] + 1);
    rows = Layout.allocate(Math.multiplyExact(levels.length, layout.columns()));
    levelEnds = new int[layout.levels()];
    Grid grid = new Grid(levels.length);
    double[][] values = columns.toArray(double[][]::new);
    for (int slot = 0, at = 0; slot < levels.length; slot++) {
      levelEnds[levels[slot]] = slot + 1;
      rows[at++] = 1;
      for (double[] column : values) {
        rows[at++] = grid.round(column[slot]);
      }
    }
  }

  public Layout layout() {
    return layout;
  }

  public int slots() {
    return levels.length;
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
    double even = coefficients[slopes + level(slot)];
    double odd = slopes % 2 == 0 ? 0 : coefficients[slopes - 1] * rows[at + slopes - 1];
    for (int j = 0; j + 1 < slopes; j += 2) {
      even = Math.fma(coefficients[j], rows[at + j], even);
      odd = Math.fma(coefficients[j + 1], rows[at + j + 1], odd);
    }
    return even + odd;
  }

  /** Adds a multiple of a slot's covariates and level to a vector of that form. */
  public void addRow(int slot, double times, double[] vector) {
    int slopes = layout.slopes();
    int at = slot * (slopes + 1) + 1;
    for (int j = 0; j < slopes; j++) {
      vector[j] += times * rows[at + j];
    }
    vector[slopes + level(slot)] += times;
  }

  /** The first slot of a later level, or the number of slots. */
  public int endOfLevel(int slot) {
    return levelEnds[level(slot)];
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

package roost.scan.stats;

/** The intercept and the covariates of the table's rows, which models may share. Immutable. */
public final class Design {
  /**
   * Values are whole multiples of its inverse, so their sums are exact and fit in about five bytes.
   * A column's standard deviation is about 1, so this moves a covariate in its tenth digit.
   */
  static final double STEPS_PER_UNIT = 1 << 30;

  private final int tableRows;
  private final int columns;
  private final double[] values;

  /** Divides each row by its first value, which takes the weights out of a weighted basis. */
  public Design(int tableRows, int[] rows, Basis basis) {
    this.tableRows = tableRows;
    columns = basis.size();
    // Vector loads may run past the last row.
    values = new double[Math.multiplyExact(tableRows, columns) + GenotypeSums.PASS_WIDTH];
    double[] first = basis.column(0);
    for (int j = 0; j < columns; j++) {
      double[] column = basis.column(j);
      for (int i = 0; i < rows.length; i++) {
        values[rows[i] * columns + j] =
            Math.rint(column[i] / first[i] * STEPS_PER_UNIT) / STEPS_PER_UNIT;
      }
    }
  }

  int tableRows() {
    return tableRows;
  }

  public int columns() {
    return columns;
  }

  /** Row after row. */
  double[] values() {
    return values;
  }
}

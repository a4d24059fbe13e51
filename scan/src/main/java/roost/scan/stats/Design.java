package roost.scan.stats;

/** The intercept and the covariates of the table's rows, which models may share. Immutable. */
public final class Design {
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
        values[rows[i] * columns + j] = column[i] / first[i];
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

package roost.scan.stats;

import org.jspecify.annotations.Nullable;

/**
 * One phenotype's z = (intercept, covariates, outcome) for each row of the table. Immutable.
 *
 * <p>The score test is the linear one with each sample's z and g scaled by √w, so its "intercept"
 * is √w. One set of sums and one elimination thus serve every test.
 */
public final class Model {
  /** How the sums become a statistic. */
  public enum Test {
    LINEAR,
    /** Case/control without covariates. */
    TREND,
    /** Case/control with covariates. */
    SCORE
  }

  private static final byte UNUSABLE = 0;
  private static final byte USABLE = 1;
  private static final byte CASE = 3;

  /** The least variance that each covariate must keep, given those before it. It starts with 1. */
  private static final double WELL_CONDITIONED = 1e-3;

  private final Test test;
  private final Design design;
  private final int width;
  private final int[] usableRows;
  private final byte[] status;

  /** See {@link Design}. Without the factor √w. */
  final double[] x;

  final double[] outcomes;

  /** √w, in the score test. */
  final double @Nullable [] roots;

  private Model(Test test, Design design, int[] rows, double[] outcome, double @Nullable [] roots) {
    this.test = test;
    this.design = design;
    width = design.columns() + 1;
    usableRows = rows;
    x = design.values();
    status = new byte[design.tableRows()];
    for (int row : rows) {
      status[row] = USABLE;
    }
    outcomes = spread(outcome, rows, status.length);
    this.roots = roots == null ? null : spread(roots, rows, status.length);
  }

  private static double[] spread(double[] values, int[] rows, int tableRows) {
    double[] byRow = new double[tableRows];
    for (int i = 0; i < rows.length; i++) {
      byRow[rows[i]] = values[i];
    }
    return byRow;
  }

  /** There is a y for each of the usable {@code rows}. */
  public static Model linear(Design design, int[] rows, double[] y) {
    return new Model(Test.LINEAR, design, rows, Basis.centred(y), null);
  }

  public static Model trend(Design intercept, int[] rows, double[] isCase) {
    return new Model(Test.TREND, intercept, rows, isCase, null).withCases(rows, isCase);
  }

  public static Model score(Design design, int[] rows, LogisticFit fit, double[] isCase) {
    return new Model(Test.SCORE, design, rows, fit.residuals(), fit.weighted().column(0))
        .withCases(rows, isCase);
  }

  /** Whether a design that was made for other rows or weights is nearly orthogonal in these too. */
  public boolean isWellConditioned() {
    SampleSums sums = new SampleSums(this);
    sums.addRows(usableRows, usableRows.length);
    double[] matrix = sums.products;
    double[] multipliers = new double[width];
    for (int pivot = 0; pivot < width - 1; pivot++) {
      if (!(matrix[Triangles.diagonal(pivot)] > WELL_CONDITIONED * matrix[0])) {
        return false;
      }
      Triangles.eliminate(matrix, pivot, multipliers);
    }
    return true;
  }

  /** Writes a row's z. */
  void copyRow(int row, double[] into, int offset) {
    int columns = width - 1;
    double scale = roots == null ? 1 : roots[row];
    for (int j = 0; j < columns; j++) {
      into[offset + j] = scale * x[row * columns + j];
    }
    into[offset + columns] = outcomes[row];
  }

  private Model withCases(int[] rows, double[] isCase) {
    for (int i = 0; i < rows.length; i++) {
      status[rows[i]] = isCase[i] == 1 ? CASE : USABLE;
    }
    return this;
  }

  public Design design() {
    return design;
  }

  public Test test() {
    return test;
  }

  /** The length of z: the number of covariates plus 2. */
  public int width() {
    return width;
  }

  public boolean isUsable(int row) {
    return status[row] != UNUSABLE;
  }

  public boolean isCase(int row) {
    return status[row] == CASE;
  }
}

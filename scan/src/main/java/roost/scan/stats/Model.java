package roost.scan.stats;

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

  /** Vector loads may run this far past the last row. */
  private static final int PADDING = GenotypeSums.PASS_WIDTH + 4;

  private final Test test;
  private final int width;
  private final byte[] status;

  /** Row after row, {@link #width} values each. */
  final double[] z;

  /** What one copy of an allele adds to Σgz: z times its own first value. */
  final double[] perCopy;

  private Model(Test test, int tableRows, int[] rows, Basis basis, double[] outcome) {
    this.test = test;
    width = basis.size() + 1;
    status = new byte[tableRows];
    z = new double[Math.multiplyExact(tableRows, width) + PADDING];
    for (int j = 0; j < width; j++) {
      double[] column = j < basis.size() ? basis.column(j) : outcome;
      for (int i = 0; i < rows.length; i++) {
        z[rows[i] * width + j] = column[i];
      }
    }
    for (int row : rows) {
      status[row] = USABLE;
    }
    perCopy = test == Test.SCORE ? new double[z.length] : z;
    for (int at = 0; test == Test.SCORE && at < z.length; at++) {
      perCopy[at] = z[at] * z[at - at % width];
    }
  }

  /** The basis and y have a value for each of the usable {@code rows}. */
  public static Model linear(int tableRows, int[] rows, Basis basis, double[] y) {
    return new Model(Test.LINEAR, tableRows, rows, basis, Basis.centred(y));
  }

  public static Model trend(int tableRows, int[] rows, Basis intercept, double[] isCase) {
    return new Model(Test.TREND, tableRows, rows, intercept, isCase).withCases(rows, isCase);
  }

  public static Model score(int tableRows, int[] rows, LogisticFit fit, double[] isCase) {
    return new Model(Test.SCORE, tableRows, rows, fit.weighted(), fit.residuals())
        .withCases(rows, isCase);
  }

  private Model withCases(int[] rows, double[] isCase) {
    for (int i = 0; i < rows.length; i++) {
      status[rows[i]] = isCase[i] == 1 ? CASE : USABLE;
    }
    return this;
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

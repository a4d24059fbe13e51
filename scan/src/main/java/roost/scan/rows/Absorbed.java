package roost.scan.rows;

import java.util.Arrays;
import java.util.stream.IntStream;
import roost.scan.table.Covariates;

/**
 * The groups of samples that have an intercept each, in place of columns: those of a categorical
 * covariate, or those that neighbouring columns of 0 and 1 mark. The model is the same, but its
 * sums are fewer, and a group without cases is seen at once.
 *
 * @param firstColumn the first of the {@code levels - 1} indicators that they replace
 * @param levelOfRow valid for the rows that have every covariate
 */
@SuppressWarnings("ArrayRecordComponent")
record Absorbed(int firstColumn, int levels, int[] levelOfRow) {
  /** With fewer levels, indicators cost less than an intercept for each. */
  private static final int LEAST_LEVELS = 5;

  /** So many rows show most other columns to be no indicators. */
  private static final int PROBED = 64;

  /** The most groups that there are, or else one for everyone. */
  static Absorbed of(Covariates covariates, int tableRows) {
    Covariates.Factor factor = covariates.largestFactor();
    Absorbed best =
        factor == null
            ? none(0, tableRows)
            : new Absorbed(factor.firstColumn(), factor.levels(), factor.levelOfRow());
    int[] rows = covariates.complete().stream().toArray();
    Absorbed run = none(0, tableRows);
    for (int column = 0; column < covariates.columns(); column++) {
      boolean isNumber = covariates.nameOf(column).level().isEmpty();
      int[] marked = isNumber ? markedBy(covariates, column, rows) : new int[0];
      if (marked.length > 0) {
        run = (run.admits(column, marked) ? run : none(column, tableRows)).plus(marked);
        best = run.levels > best.levels ? run : best;
      }
    }
    return best.levels < LEAST_LEVELS ? none(0, tableRows) : best;
  }

  private static Absorbed none(int firstColumn, int tableRows) {
    return new Absorbed(firstColumn, 1, new int[tableRows]);
  }

  /** The rows that have a 1, or none unless all others have a 0. */
  private static int[] markedBy(Covariates covariates, int column, int[] rows) {
    int[] first = Arrays.copyOf(rows, Math.min(rows.length, PROBED));
    if (!isIndicator(covariates.column(column, first))) {
      return new int[0];
    }
    double[] values = covariates.column(column, rows);
    return isIndicator(values)
        ? IntStream.range(0, rows.length).filter(i -> values[i] == 1).map(i -> rows[i]).toArray()
        : new int[0];
  }

  private static boolean isIndicator(double[] values) {
    return Arrays.stream(values).allMatch(value -> value == 0 || value == 1);
  }

  private boolean admits(int column, int[] marked) {
    return column == firstColumn + levels - 1
        && Arrays.stream(marked).allMatch(row -> levelOfRow[row] == 0);
  }

  /** It takes the array over. */
  private Absorbed plus(int[] marked) {
    for (int row : marked) {
      levelOfRow[row] = levels;
    }
    return new Absorbed(firstColumn, levels + 1, levelOfRow);
  }

  boolean replaces(int column) {
    return column >= firstColumn && column < firstColumn + levels - 1;
  }
}

package roost.scan.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.table.Covariates.Covariate;

/** Finds the covariates that are constant or collinear in one phenotype's usable rows. */
final class Adjustment {
  /** A column is collinear if less than this share of its length is new. */
  private static final double COLLINEAR = 1e-9;

  /** The same for a sample of the rows, where falling short only calls for all of them. */
  private static final double DOUBTFUL = 1e-6;

  private static final int SPARE_ROWS = 64;
  private static final int NONE = -1;

  private final Covariates covariates;
  private final int[] rows;

  /** Centring within its levels stands in for its indicators, which may be hundreds. */
  private final @Nullable Covariate absorbed;

  /** The other columns that vary in these rows. */
  private final BitSet columns = new BitSet();

  /**
   * Columns that are independent in some rows are so in all, which spares most phenotypes a pass
   * over every covariate. See journal/table-reading.md.
   */
  private final BitSet sample = new BitSet();

  private final List<String> notes = new ArrayList<>();
  private int intercepts = 1;

  Adjustment(Covariates covariates, int[] usableRows) {
    this.covariates = covariates;
    rows = usableRows;
    absorbed = covariates.withMostLevels();
    for (Covariate covariate : covariates.named()) {
      if (!(covariate.levels().isEmpty() ? addNumber(covariate) : addLevels(covariate))) {
        notes.add("Warning: covariate %s is constant and was dropped".formatted(covariate.name()));
      }
    }
    int stride = Math.max(1, rows.length / (covariates.columns() + SPARE_ROWS));
    for (int i = 0; i < rows.length; i += stride) {
      sample.set(rows[i]);
    }
  }

  private boolean addNumber(Covariate covariate) {
    double first = covariate.values().get(rows[0]);
    for (int row : rows) {
      if (covariate.values().get(row) != first) {
        sample.set(row);
        columns.set(covariate.firstColumn());
        return true;
      }
    }
    return false;
  }

  /** The first level that these rows have is the baseline. */
  private boolean addLevels(Covariate covariate) {
    BitSet seen = new BitSet();
    int unseen = covariate.levels().size();
    for (int i = 0; i < rows.length && unseen > 0; i++) {
      int level = (int) covariate.values().get(rows[i]);
      if (!seen.get(level)) {
        seen.set(level);
        sample.set(rows[i]);
        unseen--;
      }
    }
    if (covariate.equals(absorbed)) {
      intercepts = seen.cardinality();
    } else {
      seen.stream().skip(1).forEach(level -> columns.set(covariate.firstColumn() + level - 1));
    }
    return seen.cardinality() > 1;
  }

  void checkNotCollinear(Column phenotype) throws BadInputException {
    if (firstDependent(sample.stream().toArray(), DOUBTFUL) == NONE) {
      return;
    }
    int column = firstDependent(rows, COLLINEAR);
    if (column != NONE) {
      throw phenotype
          .file()
          .error(
              "covariate %s is collinear with the covariates before it%s, in the %d rows usable for %s. Leave one of them out"
                  .formatted(
                      covariates.covariateOf(column),
                      absorbed == null ? "" : " and " + absorbed.name(),
                      rows.length,
                      phenotype.name()));
    }
  }

  /** Gram-Schmidt, which unlike a matrix of products can tell a year from its square. */
  private int firstDependent(int[] chosenRows, double tolerance) {
    int[] oneGroup = new int[chosenRows.length];
    int[] levels = absorbed == null ? oneGroup : absorbed.levelsOf(chosenRows);
    List<double[]> basis = new ArrayList<>();
    for (int column : columns.stream().toArray()) {
      double[] values = covariates.column(column, chosenRows);
      centre(values, oneGroup);
      double before = Math.sqrt(dot(values, values));
      // The second pass takes out what rounding left in the first.
      for (int pass = 0; pass < 2; pass++) {
        centre(values, levels);
        basis.forEach(unit -> removeProjection(values, unit));
      }
      double after = Math.sqrt(dot(values, values));
      if (!(after > tolerance * before)) {
        return column;
      }
      Arrays.setAll(values, i -> values[i] / after);
      basis.add(values);
    }
    return NONE;
  }

  private static void centre(double[] values, int[] groups) {
    double[] sums = new double[Covariates.MAX_COLUMNS + 1];
    int[] counts = new int[sums.length];
    for (int i = 0; i < values.length; i++) {
      sums[groups[i]] += values[i];
      counts[groups[i]]++;
    }
    for (int i = 0; i < values.length; i++) {
      values[i] -= sums[groups[i]] / counts[groups[i]];
    }
  }

  private static void removeProjection(double[] vector, double[] unit) {
    double coefficient = dot(unit, vector);
    for (int i = 0; i < vector.length; i++) {
      vector[i] -= coefficient * unit[i];
    }
  }

  private static double dot(double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }

  int rank() {
    return intercepts + columns.cardinality();
  }

  List<String> notes() {
    return notes;
  }
}

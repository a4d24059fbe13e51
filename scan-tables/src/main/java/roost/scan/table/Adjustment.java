package roost.scan.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.table.Covariates.Covariate;

/** Finds the covariates that are constant or collinear in some rows. */
final class Adjustment {
  /** A column is collinear if less than this share of its length is new. */
  private static final double COLLINEAR = 1e-9;

  /** The same for a sample of the rows, where falling short only calls for all of them. */
  private static final double DOUBTFUL = 1e-6;

  private static final int SPARE_ROWS = 64;

  /** A column that makes up less than this share of another plays no part in it. */
  private static final double NO_PART = 1e-11;

  /**
   * What is collinear in some rows.
   *
   * @param redundant the columns that those before them add up to
   * @param involved these, and the columns in those sums
   */
  private record Dependence(BitSet redundant, BitSet involved) {}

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
  private final BitSet redundant;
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
    BitSet doubtful = dependence(columns, sample.stream().toArray(), DOUBTFUL).involved();
    redundant = doubtful.isEmpty() ? doubtful : dependence(doubtful, rows, COLLINEAR).redundant();
    redundant.stream()
        .mapToObj(covariates::name)
        .map(
            "Warning: covariate %s is collinear with others in this phenotype's samples and was dropped"
                ::formatted)
        .forEach(notes::add);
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

  void refuseCollinear(TableFile file) throws BadInputException {
    if (!redundant.isEmpty()) {
      throw file.error(
          "covariate %s is collinear with the covariates before it%s, in the %d rows that have every covariate. Leave one of them out"
              .formatted(
                  covariates.covariateOf(redundant.nextSetBit(0)),
                  absorbed == null ? "" : " and " + absorbed.name(),
                  rows.length));
    }
  }

  /** Gram-Schmidt, which unlike a matrix of products can tell a year from its square. */
  private Dependence dependence(BitSet chosenColumns, int[] chosenRows, double tolerance) {
    int[] chosen = chosenColumns.stream().toArray();
    int[] oneGroup = new int[chosenRows.length];
    int[] levels = absorbed == null ? oneGroup : absorbed.levelsOf(chosenRows);
    List<double[]> basis = new ArrayList<>();
    // For each of the basis, how much it holds of each column, were that of length 1.
    List<double[]> recipes = new ArrayList<>();
    Dependence found = new Dependence(new BitSet(), new BitSet());
    for (int at = 0; at < chosen.length; at++) {
      double[] values = covariates.column(chosen[at], chosenRows);
      centre(values, oneGroup);
      double before = Math.sqrt(dot(values, values));
      double[] recipe = new double[chosen.length];
      recipe[at] = before;
      // The second pass takes out what rounding left in the first.
      for (int pass = 0; pass < 2; pass++) {
        centre(values, levels);
        for (int i = 0; i < basis.size(); i++) {
          double share = dot(basis.get(i), values);
          subtract(values, share, basis.get(i));
          subtract(recipe, share, recipes.get(i));
        }
      }
      double after = Math.sqrt(dot(values, values));
      if (after > tolerance * before) {
        Arrays.setAll(values, i -> values[i] / after);
        Arrays.setAll(recipe, i -> recipe[i] / after);
        basis.add(values);
        recipes.add(recipe);
      } else {
        found.redundant().set(chosen[at]);
        IntStream.rangeClosed(0, at)
            .filter(i -> Math.abs(recipe[i]) >= NO_PART * before)
            .forEach(i -> found.involved().set(chosen[i]));
      }
    }
    return found;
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

  private static void subtract(double[] vector, double coefficient, double[] unit) {
    for (int i = 0; i < vector.length; i++) {
      vector[i] -= coefficient * unit[i];
    }
  }

  static double dot(double[] left, double[] right) {
    double sum = 0;
    for (int i = 0; i < left.length; i++) {
      sum += left[i] * right[i];
    }
    return sum;
  }

  int rank() {
    return intercepts + columns.cardinality() - redundant.cardinality();
  }

  List<String> notes() {
    return notes;
  }
}

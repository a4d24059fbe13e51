package roost.scan.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.scan.stats.Basis;
import roost.scan.stats.Design;

/** The chosen covariates. They are the bulk of a model, so phenotypes share them where they can. */
final class Covariates {
  private static final int MAX_COLUMNS = 1000;

  /** The covariates of some rows as orthogonal columns, with lines for the summary. */
  record Coded(Basis basis, List<String> notes) {}

  /** Made from all rows that have every covariate, so that it depends on no phenotype. */
  record Shared(Design design, List<String> notes) {}

  private final TableText table;
  private final int tableRows;
  private final List<Column> columns;

  Covariates(TableText table, int tableRows, List<Column> columns) {
    this.table = table;
    this.tableRows = tableRows;
    this.columns = columns;
  }

  int tableRows() {
    return tableRows;
  }

  boolean isComplete(int row) {
    for (Column covariate : columns) {
      if (Double.isNaN(covariate.value(row))) {
        return false;
      }
    }
    return true;
  }

  /** Empty if the covariates are at fault in these rows, as they need not be in a phenotype's. */
  Optional<Shared> share() {
    int[] rows = IntStream.range(0, tableRows).filter(this::isComplete).toArray();
    try {
      Coded coded = code(rows, "any phenotype");
      return Optional.of(new Shared(new Design(tableRows, rows, coded.basis()), coded.notes()));
    } catch (BadInputException e) {
      return Optional.empty();
    }
  }

  Coded code(int[] rows, String phenotype) throws BadInputException {
    Basis basis = Basis.ofIntercept(rows.length);
    List<String> notes = new ArrayList<>();
    for (Column covariate : columns) {
      double[] values = covariate.values(rows);
      if (isConstant(values)) {
        notes.add("Warning: covariate %s is constant and was dropped".formatted(covariate.name()));
      } else if (covariate.isText()) {
        double[] levels = Arrays.stream(values).distinct().skip(1).toArray();
        checkRoom(basis, levels.length, covariate);
        notes.add(
            "Covariate %s is text, with %d levels".formatted(covariate.name(), levels.length + 1));
        for (double level : levels) {
          double[] indicator = Arrays.stream(values).map(v -> v == level ? 1 : 0).toArray();
          add(basis, indicator, covariate, phenotype);
        }
      } else {
        checkRoom(basis, 1, covariate);
        add(basis, values, covariate, phenotype);
      }
    }
    return new Coded(basis, notes);
  }

  private void checkRoom(Basis basis, int more, Column covariate) throws BadInputException {
    if (basis.size() - 1 + more > MAX_COLUMNS) {
      throw table.error(
          "%s brings the covariates and their levels to over %d. Leave it out, or merge levels"
              .formatted(covariate.name(), MAX_COLUMNS));
    }
  }

  private void add(Basis basis, double[] values, Column covariate, String phenotype)
      throws BadInputException {
    if (!basis.add(Basis.centred(values))) {
      throw table.error(
          "covariate %s is collinear with the covariates before it, in the %d rows usable for %s. Leave one of them out"
              .formatted(covariate.name(), values.length, phenotype));
    }
  }

  static boolean isConstant(double[] values) {
    for (double value : values) {
      if (value != values[0]) {
        return false;
      }
    }
    return true;
  }
}

package roost.scan.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import roost.api.BadInputException;
import roost.scan.stats.Basis;
import roost.scan.stats.LogisticFit;
import roost.scan.stats.Model;
import roost.scan.table.TableOptions.ZeroOneTwo;

/** Chooses one phenotype's test, rows and covariates. No other phenotype plays a part. */
final class PhenotypeBuilder {
  private static final int MAX_COVARIATES = 1000;

  private final TableText table;
  private final int tableRows;
  private final Column phenotype;
  private final List<Column> covariates;
  private final List<String> notes = new ArrayList<>();

  PhenotypeBuilder(TableText table, int tableRows, Column phenotype, List<Column> covariates) {
    this.table = table;
    this.tableRows = tableRows;
    this.phenotype = phenotype;
    this.covariates = covariates;
  }

  Phenotype build(ZeroOneTwo zeroOneTwo) throws BadInputException {
    phenotype.checkIsPhenotype();
    Set<Double> values = firstDistinctValues();
    boolean ambiguous = values.equals(Set.of(0.0, 1.0, 2.0));
    if (ambiguous && zeroOneTwo == ZeroOneTwo.UNKNOWN) {
      throw error(
          "has exactly the values 0, 1 and 2. Give --linear if it is a score, or --binary if 1 is a control, 2 a case and 0 missing");
    }
    if (!ambiguous && zeroOneTwo != ZeroOneTwo.UNKNOWN) {
      notes.add(
          "Warning: --linear and --binary apply only to a phenotype with the values 0, 1 and 2");
    }
    boolean zeroIsMissing = ambiguous && zeroOneTwo == ZeroOneTwo.CASE_CONTROL;
    boolean caseControl =
        zeroIsMissing || values.equals(Set.of(0.0, 1.0)) || values.equals(Set.of(1.0, 2.0));

    BitSet present = new BitSet(tableRows);
    for (int row = 0; row < tableRows; row++) {
      double value = phenotype.value(row);
      present.set(row, !Double.isNaN(value) && !(zeroIsMissing && value == 0));
    }
    int[] rows = present.stream().filter(this::hasEveryCovariate).toArray();
    double[] y = phenotype.values(rows);
    if (rows.length == 0) {
      throw error("has no row with a value and every covariate");
    }
    if (isConstant(y)) {
      throw error("has the same value in every usable row, so there is nothing to test");
    }
    Basis basis = covariateBasis(rows);
    Model model =
        caseControl ? caseControlModel(rows, y, basis) : Model.linear(tableRows, rows, basis, y);
    return new Phenotype(phenotype.name(), model, present, List.copyOf(notes));
  }

  /** Four are enough to tell a measurement from a code. */
  private Set<Double> firstDistinctValues() {
    Set<Double> values = new HashSet<>();
    for (int row = 0; row < tableRows && values.size() < 4; row++) {
      if (!Double.isNaN(phenotype.value(row))) {
        values.add(phenotype.value(row) + 0.0); // Adding turns -0 into 0.
      }
    }
    return values;
  }

  private boolean hasEveryCovariate(int row) {
    for (Column covariate : covariates) {
      if (Double.isNaN(covariate.value(row))) {
        return false;
      }
    }
    return true;
  }

  private Basis covariateBasis(int[] rows) throws BadInputException {
    Basis basis = Basis.ofIntercept(rows.length);
    for (Column covariate : covariates) {
      double[] values = covariate.values(rows);
      if (isConstant(values)) {
        notes.add("Warning: covariate %s is constant and was dropped".formatted(covariate.name()));
      } else if (covariate.isText()) {
        double[] levels = Arrays.stream(values).distinct().skip(1).toArray();
        checkRoom(basis, levels.length, covariate);
        notes.add(
            "Covariate %s is text, with %d levels".formatted(covariate.name(), levels.length + 1));
        for (double level : levels) {
          add(
              basis,
              Arrays.stream(values).map(value -> value == level ? 1 : 0).toArray(),
              covariate);
        }
      } else {
        checkRoom(basis, 1, covariate);
        add(basis, values, covariate);
      }
    }
    return basis;
  }

  private void checkRoom(Basis basis, int columns, Column covariate) throws BadInputException {
    if (basis.size() - 1 + columns > MAX_COVARIATES) {
      throw table.error(
          "%s brings the covariates and their levels to over %d. Leave it out, or merge levels"
              .formatted(covariate.name(), MAX_COVARIATES));
    }
  }

  private void add(Basis basis, double[] values, Column covariate) throws BadInputException {
    if (!basis.add(Basis.centred(values))) {
      throw table.error(
          "covariate %s is collinear with the covariates before it, in the %d rows usable for %s. Leave one of them out"
              .formatted(covariate.name(), values.length, phenotype.name()));
    }
  }

  private Model caseControlModel(int[] rows, double[] y, Basis basis) throws BadInputException {
    double caseCode = Arrays.stream(y).max().orElseThrow();
    double[] isCase = Arrays.stream(y).map(value -> value == caseCode ? 1 : 0).toArray();
    if (basis.size() == 1) {
      return Model.trend(tableRows, rows, basis, isCase);
    }
    LogisticFit fit =
        LogisticFit.of(basis, isCase)
            .orElseThrow(
                () ->
                    error(
                        "is fully predicted by the covariates. Leave out those that tell cases from controls"));
    return Model.score(tableRows, rows, fit, isCase);
  }

  private static boolean isConstant(double[] values) {
    for (double value : values) {
      if (value != values[0]) {
        return false;
      }
    }
    return true;
  }

  private BadInputException error(String cause) {
    return table.error("phenotype " + phenotype.name() + " " + cause);
  }
}

package roost.scan.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.stats.Basis;
import roost.scan.stats.Design;
import roost.scan.stats.LogisticFit;
import roost.scan.stats.Model;
import roost.scan.table.TableOptions.ZeroOneTwo;

/** Chooses one phenotype's test, rows and covariates. No other phenotype plays a part. */
final class PhenotypeBuilder {
  private final TableText table;
  private final int tableRows;
  private final Column phenotype;
  private final Covariates covariates;
  private final Covariates.@Nullable Shared shared;
  private final List<String> notes = new ArrayList<>();

  PhenotypeBuilder(
      TableText table,
      Column phenotype,
      Covariates covariates,
      Covariates.@Nullable Shared shared) {
    this.table = table;
    this.tableRows = covariates.tableRows();
    this.phenotype = phenotype;
    this.covariates = covariates;
    this.shared = shared;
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
    int[] rows = present.stream().filter(covariates::isComplete).toArray();
    double[] y = phenotype.values(rows);
    if (rows.length == 0) {
      throw error("has no row with a value and every covariate");
    }
    if (Covariates.isConstant(y)) {
      throw error("has the same value in every usable row, so there is nothing to test");
    }
    Model model = caseControl ? caseControlModel(rows, y) : linearModel(rows, y);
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

  /**
   * The shared design won't do if a covariate is constant or collinear in these rows, or nearly.
   */
  private Model linearModel(int[] rows, double[] y) throws BadInputException {
    if (shared != null) {
      Model model = Model.linear(shared.design(), rows, y);
      if (model.isWellConditioned()) {
        notes.addAll(shared.notes());
        return model;
      }
    }
    return Model.linear(new Design(tableRows, rows, ownBasis(rows)), rows, y);
  }

  private Model caseControlModel(int[] rows, double[] y) throws BadInputException {
    double caseCode = Arrays.stream(y).max().orElseThrow();
    double[] isCase = Arrays.stream(y).map(value -> value == caseCode ? 1 : 0).toArray();
    Basis basis = ownBasis(rows);
    if (basis.size() == 1) {
      return Model.trend(new Design(tableRows, rows, basis), rows, isCase);
    }
    LogisticFit fit =
        LogisticFit.of(basis, isCase)
            .orElseThrow(
                () ->
                    error(
                        "is fully predicted by the covariates. Leave out those that tell cases from controls"));
    if (shared != null && shared.design().columns() == fit.weighted().size()) {
      Model model = Model.score(shared.design(), rows, fit, isCase);
      if (model.isWellConditioned()) {
        return model;
      }
    }
    return Model.score(new Design(tableRows, rows, fit.weighted()), rows, fit, isCase);
  }

  private Basis ownBasis(int[] rows) throws BadInputException {
    Covariates.Coded coded = covariates.code(rows, phenotype.name());
    notes.addAll(coded.notes());
    return coded.basis();
  }

  private BadInputException error(String cause) {
    return table.error("phenotype " + phenotype.name() + " " + cause);
  }
}

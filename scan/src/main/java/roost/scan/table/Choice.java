package roost.scan.table;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import roost.api.BadInputException;
import roost.scan.table.Column.Role;

/** Picks the columns that the options ask for from the tables' headers. */
final class Choice {
  private final TableOptions options;
  private final ValueStore store;
  private final Map<String, String> skipped;
  private final List<Column> covariates = new ArrayList<>();
  private final List<Column> phenotypes = new ArrayList<>();

  /**
   * Starts with nothing chosen.
   *
   * @param skipped takes the name of each column that --all-phenotypes can't use, and the reason
   */
  Choice(TableOptions options, Map<String, String> skipped, ValueStore store) {
    this.store = store;
    this.options = options;
    this.skipped = skipped;
  }

  List<Column> chooseCovariates(TableFile file, Header header) throws BadInputException {
    List<String> names = options.covariates();
    if (names.isEmpty() && options.covariatePath() != null) {
      names =
          header.valueColumns().stream()
              .map(header::name)
              .filter(name -> !name.isEmpty() && !options.phenotypes().contains(name))
              .toList();
      if (names.isEmpty()) {
        throw file.error("it has no column of covariates. Check its header, or leave out --covar");
      }
    }
    for (String name : options.categorical()) {
      if (!names.contains(name)) {
        throw file.error(
            "--categorical names %s, which is not a covariate. Name it in --covar-name too"
                .formatted(name));
      }
    }
    for (String name : names) {
      Role role = options.categorical().contains(name) ? Role.CATEGORICAL : Role.COVARIATE;
      covariates.add(
          new Column(file, name, header.column(name), role, options.minusNineIsNumber(), store));
    }
    return covariates;
  }

  /** Comes after the covariates. */
  List<Column> choosePhenotypes(TableFile file, Header header) throws BadInputException {
    List<String> names = options.allPhenotypes() ? usableNames(header) : options.phenotypes();
    for (String name : names) {
      phenotypes.add(
          new Column(
              file, name, header.column(name), Role.PHENOTYPE, options.minusNineIsNumber(), store));
    }
    return phenotypes;
  }

  private List<String> usableNames(Header header) {
    List<String> covariateNames = covariates.stream().map(Column::name).toList();
    List<String> names = new ArrayList<>();
    for (int column : header.valueColumns()) {
      String name = header.name(column);
      if (covariateNames.contains(name)) {
        continue;
      }
      if (name.isEmpty()) {
        skipped.put("column " + (column + 1), "It has no name.");
      } else if (header.isRepeated(name)) {
        skipped.put(name, "Two columns have this name.");
      } else if (!TableOptions.isFolderName(name)) {
        skipped.put(Spelling.shown(name), "Its name can't name an output folder.");
      } else {
        names.add(name);
      }
    }
    return names;
  }

  List<Column> covariates() {
    return covariates;
  }

  List<Column> phenotypes() {
    return phenotypes;
  }
}

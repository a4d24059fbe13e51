package roost.scan.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.scan.stats.Model;
import roost.scan.text.Names;

/** The samples of the phenotype table, and a model for each chosen phenotype. Immutable. */
public final class Table {
  public static final int NO_ROW = -1;

  private final List<String> ids = new ArrayList<>();
  private final Map<String, Integer> rowsById = new HashMap<>();
  private final List<Phenotype> phenotypes = new ArrayList<>();

  private Table() {}

  public static Table read(Path file, TableOptions options) throws IOException {
    try (BufferedReader lines = Files.newBufferedReader(file, ISO_8859_1)) {
      TableText text = new TableText(options.path(), lines);
      List<Column> columns = new ArrayList<>();
      for (List<String> names : List.of(options.phenotypes(), options.covariates())) {
        for (String name : names) {
          columns.add(new Column(name, text, options.minusNineIsNumber()));
        }
      }
      Table table = new Table();
      table.readRows(text, columns);
      int phenotypes = options.phenotypes().size();
      Covariates covariates =
          new Covariates(text, table.rows(), columns.subList(phenotypes, columns.size()));
      Covariates.Shared shared = covariates.share().orElse(null);
      for (Column column : columns.subList(0, phenotypes)) {
        table.phenotypes.add(
            new PhenotypeBuilder(text, column, covariates, shared).build(options.zeroOneTwo()));
      }
      return table;
    }
  }

  private void readRows(TableText text, List<Column> columns) throws IOException {
    int idColumn = text.idColumn();
    for (List<String> row = text.nextRow(); row != null; row = text.nextRow()) {
      String id = row.get(idColumn);
      if (id.isEmpty()) {
        throw text.errorInLine("IID is empty. Name the sample, or remove the row");
      }
      if (rowsById.putIfAbsent(id, ids.size()) != null) {
        throw text.errorInLine(
            "IID %s is repeated. Keep one row for each sample".formatted(Names.shown(id)));
      }
      ids.add(id);
      for (Column column : columns) {
        column.add(row);
      }
    }
    for (Column column : columns) {
      column.check();
    }
  }

  public int rows() {
    return ids.size();
  }

  /** The row of a {@link Names raw} id, or {@link #NO_ROW}. */
  public int rowOf(String id) {
    return rowsById.getOrDefault(id, NO_ROW);
  }

  public String shownId(int row) {
    return Names.shown(ids.get(row));
  }

  public List<Phenotype> phenotypes() {
    return phenotypes;
  }

  public Model model(int phenotype) {
    return phenotypes.get(phenotype).model();
  }
}

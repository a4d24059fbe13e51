package roost.scan.output;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import roost.api.TaskContext;
import roost.scan.cells.Row;
import roost.scan.cells.Tested;
import roost.scan.parquet.ResultWriter;

/** One table for all phenotypes, by variant and then phenotype. */
final class ParquetOutput implements RowOutput {
  private interface Variants {
    void add(List<Row> variant) throws IOException;
  }

  private final Variants writer;
  private final Closeable end;
  private final List<Row> rows = new ArrayList<>();

  ParquetOutput(List<Tested> phenotypes, TaskContext context) throws IOException {
    if (context.isFragment()) {
      RawRows raw = new RawRows(phenotypes, context.output());
      writer = raw::add;
      end = raw::finish;
    } else {
      ResultWriter parquet = new ResultWriter(context.output(), phenotypes);
      writer = parquet::add;
      end = () -> parquet.finish(listed(phenotypes, context));
    }
  }

  /** Those that the footer names. */
  static List<Tested> listed(List<Tested> phenotypes, TaskContext context) {
    return context.task() == 0 ? phenotypes : List.of();
  }

  @Override
  public void add(int phenotype, Row row) {
    rows.add(row);
  }

  @Override
  public void endVariant() throws IOException {
    if (!rows.isEmpty()) {
      writer.add(rows);
      rows.clear();
    }
  }

  @Override
  public void finish() throws IOException {
    end.close();
  }
}

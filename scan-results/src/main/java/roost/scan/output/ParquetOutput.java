package roost.scan.output;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import roost.api.TaskContext;
import roost.scan.cells.Row;
import roost.scan.cells.Site;
import roost.scan.cells.Tested;
import roost.scan.parquet.ResultWriter;

/** Sorts each block's rows by variant and then phenotype, so that its size leaves no trace. */
final class ParquetOutput implements RowOutput {
  private static final int ROW_BYTES = 104;

  private interface Variants {
    void add(List<Row> variant) throws IOException;
  }

  private final Variants writer;
  private final Closeable end;
  private final List<Deque<Row>> waiting;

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
    waiting = phenotypes.stream().<Deque<Row>>map(_ -> new ArrayDeque<>()).toList();
  }

  /** Those that the footer names. */
  static List<Tested> listed(List<Tested> phenotypes, TaskContext context) {
    return context.task() == 0 ? phenotypes : List.of();
  }

  @Override
  public void add(int phenotype, Row row) {
    waiting.get(phenotype).addLast(row);
  }

  @Override
  public void endBlock(List<Site> variants) throws IOException {
    for (Site variant : variants) {
      List<Row> rows = new ArrayList<>();
      for (Deque<Row> phenotype : waiting) {
        if (!phenotype.isEmpty() && phenotype.getFirst().site().equals(variant)) {
          rows.add(phenotype.removeFirst());
        }
      }
      if (!rows.isEmpty()) {
        writer.add(rows);
      }
    }
  }

  @Override
  public long bytesPerVariant() {
    return (long) ROW_BYTES * waiting.size();
  }

  @Override
  public void finish() throws IOException {
    end.close();
  }
}

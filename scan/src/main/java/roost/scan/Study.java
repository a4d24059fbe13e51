package roost.scan;

import java.io.IOException;
import roost.api.TaskContext;
import roost.scan.table.Table;
import roost.scan.vcf.HeaderCache;

/** What a machine's tasks share: the table, and the headers that have been matched with it. */
record Study(Table table, HeaderCache<Batch> headers) {
  static Study of(TaskContext context, ScanOptions options) throws IOException {
    return context.shared(
        Study.class,
        () -> {
          String name = context.referenceNames().getFirst();
          Table table = Table.read(context.reference(name), options.table());
          return new Study(table, new HeaderCache<>(header -> Batch.match(header, table)));
        });
  }
}

package roost.scan;

import java.io.IOException;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import roost.api.TaskContext;
import roost.scan.table.Table;
import roost.scan.vcf.VcfHeader;

/** What a machine's tasks share: the table, and the headers that have been matched with it. */
final class Study {
  private final Table table;

  /** Weak, so that the input format's cache of headers bounds this one too. */
  private final Map<VcfHeader, Batch> batches = Collections.synchronizedMap(new WeakHashMap<>());

  private Study(Table table) {
    this.table = table;
  }

  static Study of(TaskContext context, ScanOptions options) throws IOException {
    return context.shared(
        Study.class,
        () -> {
          String name = context.referenceNames().getFirst();
          return new Study(Table.read(context.reference(name), options.table()));
        });
  }

  Table table() {
    return table;
  }

  Batch batchOf(VcfHeader header) {
    Batch batch = batches.get(header);
    if (batch == null) {
      batch = Batch.match(header, table);
      batches.put(header, batch);
    }
    return batch;
  }
}

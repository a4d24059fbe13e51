package roost.scan;

import java.io.IOException;
import roost.api.TaskContext;
import roost.scan.table.Table;

/** The table as it is tested, once the maps have shown which of its rows have genotypes. */
record MatchedTable(Table table, SampleLists lists) {
  /** Made once on each machine. */
  static MatchedTable of(TaskContext context, ScanOptions options) throws IOException {
    Table whole = options.readTable(context);
    SampleLists lists = SampleLists.of(context, whole, options.table().path());
    return context.shared(
        MatchedTable.class,
        () ->
            new MatchedTable(
                whole.among(
                    lists.inBoth(),
                    Conditioning.covariates(context, options),
                    context.workFolder()),
                lists));
  }
}

package roost.scan;

import java.io.IOException;
import roost.api.TaskContext;
import roost.scan.fit.FitPlan;
import roost.scan.fit.Places;
import roost.scan.rows.Account;
import roost.scan.rows.Budget;
import roost.scan.table.Table;

/** The table as it is tested, once the maps have shown which of its rows have genotypes. */
record MatchedTable(Table table, SampleLists lists) {
  /** Made once on each machine. */
  static MatchedTable of(TaskContext context, ScanOptions options) throws IOException {
    return of(context, options, _ -> {});
  }

  /** The same without the phenotypes that no model can be fitted for. */
  static MatchedTable forFit(TaskContext context, ScanOptions options) throws IOException {
    return of(
        context,
        options,
        matched ->
            FitPlan.leaveOutUnfit(
                matched.table,
                Places.of(matched.table, FitPlan.usable(matched.table, matched.lists.inBoth()))));
  }

  /** It doesn't hold the table, which can therefore give way while a task waits for its room. */
  static Account account(TaskContext context, ScanOptions options) throws IOException {
    return context.shared(
        Account.class,
        () -> {
          MatchedTable matched = of(context, options);
          return new Account(matched.table(), matched.lists().rows(), Budget.of(context));
        });
  }

  private interface LastStep {
    void take(MatchedTable matched) throws IOException;
  }

  private static MatchedTable of(TaskContext context, ScanOptions options, LastStep last)
      throws IOException {
    Table whole = options.readTable(context);
    SampleLists lists = SampleLists.of(context, whole, options.table().path());
    return context.shared(
        MatchedTable.class,
        () -> {
          MatchedTable matched =
              new MatchedTable(
                  whole.among(
                      lists.inBoth(),
                      Conditioning.covariates(context, options),
                      context.workFolder()),
                  lists);
          last.take(matched);
          return matched;
        });
  }
}

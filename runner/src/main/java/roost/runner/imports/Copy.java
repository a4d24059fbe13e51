package roost.runner.imports;

import java.io.IOException;
import java.util.Iterator;
import java.util.stream.StreamSupport;
import roost.api.Bytes;
import roost.api.Reducer;
import roost.client.tree.ImportEntry;
import roost.client.tree.TreeImport;
import roost.runner.attempt.Attempt;
import roost.runner.imports.ImportOrder.Flag;

/** The import's reducer: copies one share, and finds what has vanished. */
final class Copy implements Reducer<Bytes, Finding>, AutoCloseable {
  private final ImportOrder order;
  private final Attempt attempt;
  private final TaskProgress progress;
  private final Report report;

  Copy(ImportOrder order, Attempt attempt) {
    this.order = order;
    this.attempt = attempt;
    report = new Report(attempt.context());
    progress = new TaskProgress(attempt, order, this::report);
  }

  @Override
  public void reduce(Bytes key, Iterable<Finding> findings) throws IOException {
    if (key.length() == 0) {
      copy(findings);
      return;
    }
    // The map tells of the source's files before the stored ones.
    if (findings.iterator().next() instanceof Finding.Stored vanished) {
      handOn(vanished);
    }
  }

  private void copy(Iterable<Finding> findings) throws IOException {
    progress.run(
        importer -> {
          importer.copy(
              shareIn(findings, importer),
              attempt.id().getTask(),
              order.reduces(),
              attempt.id().getJob());
          if (importer.filesReplaced() > 0) {
            attempt.context().count(ImportJob.FILES_CHANGED, importer.filesReplaced());
          }
        });
  }

  private Iterator<ImportEntry> shareIn(Iterable<Finding> findings, TreeImport importer) {
    return StreamSupport.stream(findings.spliterator(), false)
        .<ImportEntry>mapMulti(
            (finding, share) -> {
              switch (finding) {
                case Finding.Missing(ImportEntry entry) -> share.accept(entry);
                case Finding.Changed(ImportEntry entry) -> {
                  importer.expectChanged(entry);
                  share.accept(entry);
                }
                case Finding.Problem(String text) -> progress.skipped(text);
                case Finding.Stored _, Finding.Present _ ->
                    throw new IllegalStateException("A tag's finding lacks its key");
              }
            })
        .iterator();
  }

  @Override
  public void finish() {
    report.leaveNote();
  }

  @Override
  public void close() throws IOException {
    progress.close();
  }

  private void report(String problem) throws IOException {
    if (order.has(Flag.DELETE)) {
      handOn(new Finding.Problem(problem));
    } else {
      report.add(problem);
    }
  }

  private synchronized void handOn(Finding finding) throws IOException {
    FindingFiles.write(finding, attempt.context().output());
  }
}

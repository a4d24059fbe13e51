package roost.runner.imports;

import java.io.IOException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.runner.attempt.Attempt;

/** The stage of --delete. It follows all copying, so an import that fails there removes nothing. */
final class Removal implements Mapper<Finding, Bytes, Bytes>, AutoCloseable {
  private final Attempt attempt;
  private final Report report;
  private final TaskProgress progress;

  Removal(ImportOrder order, Attempt attempt) {
    this.attempt = attempt;
    report = new Report(attempt.context());
    progress = new TaskProgress(attempt, order, report::add);
  }

  @Override
  public void map(Finding finding, Emitter<Bytes, Bytes> unused) throws IOException {
    switch (finding) {
      case Finding.Problem(String text) -> report.add(text);
      case Finding.Stored(String path, long tag) ->
          progress.run(
              importer -> {
                if (importer.vanished().remove(path, tag, attempt.id().getJob())) {
                  attempt.context().count(ImportJob.FILES_REMOVED, 1);
                }
              });
      case Finding.Missing _, Finding.Changed _, Finding.Present _ ->
          throw new IllegalStateException("The copying has left " + finding);
    }
  }

  @Override
  public void finish(Emitter<Bytes, Bytes> unused) {
    report.leaveNote();
  }

  @Override
  public void close() throws IOException {
    progress.close();
  }
}

package roost.runner.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Iterator;
import java.util.stream.StreamSupport;
import roost.api.Bytes;
import roost.api.Reducer;
import roost.client.tree.ImportEntry;
import roost.runner.attempt.Attempt;
import roost.wire.JobProblems;

/**
 * The import's reducer: copies one share, removes what has vanished, and writes a line of its part
 * for each problem.
 */
final class Copy implements Reducer<Bytes, Finding>, AutoCloseable {
  private static final int MOST_NOTE_BYTES = 4 << 10;

  private final ImportOrder order;
  private final Attempt attempt;
  private final TaskProgress progress;
  private final ByteArrayOutputStream firstProblems = new ByteArrayOutputStream();

  Copy(ImportOrder order, Attempt attempt) {
    this.order = order;
    this.attempt = attempt;
    progress = new TaskProgress(attempt, order, this::report);
  }

  @Override
  public void reduce(Bytes key, Iterable<Finding> findings) throws IOException {
    if (key.length() == 0) {
      copy(findings);
    } else {
      removeUnlessPresent(findings);
    }
  }

  /** The map tells of the source's files before the stored ones. */
  private void removeUnlessPresent(Iterable<Finding> findings) throws IOException {
    if (findings.iterator().next() instanceof Finding.Stored(String path)) {
      progress.run(
          importer -> {
            if (importer.removeIfVanished(path, attempt.id().getJob())) {
              attempt.context().count(ImportJob.FILES_REMOVED, 1);
            }
          });
    }
  }

  private void copy(Iterable<Finding> findings) throws IOException {
    Iterator<ImportEntry> share =
        StreamSupport.stream(findings.spliterator(), false)
            .<ImportEntry>mapMulti(
                (finding, missing) -> {
                  switch (finding) {
                    case Finding.Missing(ImportEntry entry) -> missing.accept(entry);
                    case Finding.Problem(String text) -> progress.skipped(text);
                    case Finding.Stored _, Finding.Present _ ->
                        throw new IllegalStateException("A tag's finding lacks its key");
                  }
                })
            .iterator();
    progress.run(
        importer -> {
          importer.copy(share, attempt.id().getTask(), order.reduces(), attempt.id().getJob());
          if (importer.filesReplaced() > 0) {
            attempt.context().count(ImportJob.FILES_CHANGED, importer.filesReplaced());
          }
        });
  }

  @Override
  public synchronized void finish() {
    attempt.context().note(firstProblems.toByteArray());
  }

  @Override
  public void close() throws IOException {
    progress.close();
  }

  private synchronized void report(String problem) throws IOException {
    byte[] line = (problem.replace("\n", "\\n").replace("\r", "\\r") + "\n").getBytes(UTF_8);
    attempt.context().output().write(line);
    attempt.context().count(JobProblems.COUNTER, 1);
    if (firstProblems.size() < MOST_NOTE_BYTES) {
      firstProblems.write(line);
    }
  }
}

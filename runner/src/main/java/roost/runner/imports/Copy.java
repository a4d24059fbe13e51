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

/** The import's reducer: copies one share, and writes a line of its part for each problem. */
final class Copy implements Reducer<Bytes, Finding> {
  private static final int MOST_NOTE_BYTES = 4 << 10;

  private final ImportJob.Order order;
  private final Attempt attempt;
  private final ByteArrayOutputStream firstProblems = new ByteArrayOutputStream();

  Copy(ImportJob.Order order, Attempt attempt) {
    this.order = order;
    this.attempt = attempt;
  }

  @Override
  public void reduce(Bytes key, Iterable<Finding> findings) throws IOException {
    TaskProgress progress = new TaskProgress(attempt, this::report);
    Iterator<ImportEntry> share =
        StreamSupport.stream(findings.spliterator(), false)
            .<ImportEntry>mapMulti(
                (finding, missing) -> {
                  switch (finding) {
                    case Finding.Missing(ImportEntry entry) -> missing.accept(entry);
                    case Finding.Problem(String text) -> progress.skipped(text);
                  }
                })
            .iterator();
    progress.run(
        order,
        importer ->
            importer.copy(share, attempt.id().getTask(), order.reduces(), attempt.id().getJob()));
  }

  @Override
  public synchronized void finish() {
    attempt.context().note(firstProblems.toByteArray());
  }

  private synchronized void report(String problem) throws IOException {
    byte[] line = (problem.replace("\n", "\\n").replace("\r", "\\r") + "\n").getBytes(UTF_8);
    attempt.context().output().write(line);
    attempt.context().count(ImportJob.PROBLEMS, 1);
    if (firstProblems.size() < MOST_NOTE_BYTES) {
      firstProblems.write(line);
    }
  }
}

package roost.runner.imports;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import roost.client.Progress;
import roost.client.tree.Bucket;
import roost.client.tree.ImportSource;
import roost.client.tree.TreeImport;
import roost.runner.attempt.Attempt;
import roost.runner.imports.ImportOrder.Flag;
import roost.wire.RoostException;

/** Joins a half of an import to its attempt: signs of life, problems, and who is to blame. */
final class TaskProgress extends Progress implements Closeable {
  interface Step {
    void run(TreeImport importer) throws IOException;
  }

  /** Called on any thread. */
  interface Problems {
    void add(String problem) throws IOException;
  }

  private final Attempt attempt;
  private final ImportOrder order;
  private final Problems problems;
  private @Nullable Bucket bucket;
  private @Nullable TreeImport made;

  TaskProgress(Attempt attempt, ImportOrder order, Problems problems) {
    this.attempt = attempt;
    this.order = order;
    this.problems = problems;
  }

  private TreeImport importer() throws IOException {
    if (made == null) {
      if (Buckets.isUrl(order.source())) {
        byte[] keys = Files.readAllBytes(attempt.context().reference(ImportOrder.KEYS));
        bucket = Buckets.provider().open(order.source(), keys);
      }
      ImportSource source =
          bucket != null ? ImportSource.of(bucket) : ImportSource.of(Path.of(order.source()));
      made = attempt.machine().client().importer(source, order.path(), this);
      made.requireSource();
      made.withPurged(order.has(Flag.WITH_PURGED));
      if (order.has(Flag.TAGGED)) {
        made.tagFiles(order.has(Flag.UPDATE));
      }
    }
    return made;
  }

  @Override
  public void close() throws IOException {
    if (bucket != null) {
      bucket.close();
    }
  }

  /** The cluster's failures don't count against the task. The source's do. */
  void run(Step step) throws IOException {
    TreeImport importer = importer();
    try {
      step.run(importer);
    } catch (RoostException e) {
      throw attempt.faults().recordAnswer(e);
    } finally {
      attempt.usage().mergeFrom(importer.usage());
    }
  }

  @Override
  protected void advanced() {
    attempt.progress().advance();
  }

  @Override
  public void skipped(String problem) {
    try {
      problems.add(problem);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

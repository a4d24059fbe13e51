package roost.runner.imports;

import java.io.IOException;
import java.io.UncheckedIOException;
import roost.client.Progress;
import roost.client.tree.TreeImport;
import roost.runner.attempt.Attempt;
import roost.wire.RoostException;

/** Joins a half of an import to its attempt: signs of life, problems, and who is to blame. */
final class TaskProgress extends Progress {
  interface Step {
    void run(TreeImport importer) throws IOException;
  }

  /** Called on any thread. */
  interface Problems {
    void add(String problem) throws IOException;
  }

  private final Attempt attempt;
  private final Problems problems;

  TaskProgress(Attempt attempt, Problems problems) {
    this.attempt = attempt;
    this.problems = problems;
  }

  /** The cluster's failures don't count against the task. The source's do. */
  void run(ImportJob.Order order, Step step) throws IOException {
    order.checkMounted();
    TreeImport importer = attempt.machine().client().importer(order.source(), order.path(), this);
    importer.withPurged(order.withPurged());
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

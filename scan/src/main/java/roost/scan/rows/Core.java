package roost.scan.rows;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.ExactRow;
import roost.scan.exact.ExactTester;
import roost.scan.sums.Calls;

/** Keeps one core's tester, with its buffers, from one reducer to the next. Not thread-safe. */
final class Core {
  /** The variants of a pass. */
  record Task(Models models, RowFilters filters, List<Block.Entry> entries, Runnable progress) {
    List<Calls> calls() {
      return entries.stream().map(entry -> entry.variant.calls()).toList();
    }
  }

  private final Study study;
  private final AtomicReference<@Nullable ContigTester> kept = new AtomicReference<>();

  /** Its arrays give way when the heap is short. */
  private SoftReference<@Nullable ExactTester> exact = new SoftReference<>(null);

  private Runnable progress = () -> {};

  Core(Study study) {
    this.study = study;
  }

  void test(Task task, Share share) throws IOException {
    ContigTester last = kept.getAndSet(null); // One that is stopped halfway may hold anything.
    ContigTester tester =
        last != null && last.isFor(task.models()) && last.has(task.filters())
            ? last
            : new ContigTester(study, task.models(), task.filters(), () -> progress.run());
    progress = task.progress();
    tester.test(task, share, this);
    progress.run(); // If all its reducers have gone, so may its models.
    kept.set(tester);
  }

  /** Any thread may call it, for models that no task has. */
  void forget(Models models) {
    kept.updateAndGet(tester -> tester != null && tester.isFor(models) ? null : tester);
  }

  /** They may be another core's rows. */
  void fit(List<ExactRow> rows, Runnable ofRows) {
    ExactTester tester = exact.get();
    if (tester == null) {
      tester = new ExactTester(study.diseaseSamples().tiles(), () -> progress.run());
    }
    exact.clear();
    progress = ofRows;
    tester.test(rows);
    exact = new SoftReference<>(tester);
  }
}

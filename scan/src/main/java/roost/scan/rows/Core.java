package roost.scan.rows;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.ExactRow;
import roost.scan.exact.ExactTester;
import roost.scan.sums.Calls;

/** Keeps one core's testers, with their buffers, from one reducer to the next. Not thread-safe. */
final class Core {
  /** The variants of a pass. */
  record Task(Models models, RowFilters filters, List<Block.Entry> entries, Runnable progress) {
    List<Calls> calls() {
      return entries.stream().map(entry -> entry.variant.calls()).toList();
    }
  }

  private final Study study;
  private final AtomicReference<@Nullable ContigTester> kept = new AtomicReference<>();
  private final Spare<BlockTester> linear;
  private final Spare<ExactTester> exact;
  private Runnable progress = () -> {};
  private ShareClock clock = new ShareClock();

  Core(Study study) {
    this.study = study;
    linear = new Spare<>(() -> new BlockTester(study, () -> progress.run(), () -> clock));
    exact =
        new Spare<>(() -> new ExactTester(study.diseaseSamples().tiles(), () -> progress.run()));
  }

  void test(Task task, Share share) throws IOException {
    progress = task.progress();
    clock = new ShareClock();
    if (share.linear()) {
      List<TraitGroup> groups = task.models().groups().subList(share.from(), share.to());
      linear.use(tester -> tester.test(task, groups));
    } else {
      testDiseases(task, share);
    }
    clock.stop(share.linear() ? RowPath.LINEAR : RowPath.FIRST_STEP, task.entries());
  }

  /** That of the present share. */
  ShareClock clock() {
    return clock;
  }

  private void testDiseases(Task task, Share share) throws IOException {
    ContigTester last = kept.getAndSet(null); // One that is stopped halfway may hold anything.
    ContigTester tester =
        last != null && last.isFor(task.models()) && last.has(task.filters())
            ? last
            : new ContigTester(study, task.models(), task.filters(), () -> progress.run());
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
    progress = ofRows;
    exact.use(tester -> tester.test(rows));
  }
}

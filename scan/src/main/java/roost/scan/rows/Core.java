package roost.scan.rows;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import roost.scan.exact.ExactRow;
import roost.scan.exact.ExactTester;
import roost.scan.sums.Calls;

/** Keeps one core's testers, with their buffers, from one reducer to the next. Not thread-safe. */
final class Core {
  /** The variants of a pass. */
  record Task(
      Models models, RowFilters filters, Work work, List<Block.Entry> entries, Runnable progress) {
    List<Calls> calls() {
      return entries.stream().map(entry -> entry.variant.calls()).toList();
    }
  }

  private final Study study;

  /** Between shares it gives way, since only the cores at work are in the heap's account. */
  private final AtomicReference<SoftReference<@Nullable ContigTester>> kept =
      new AtomicReference<>(none());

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
    try {
      if (share.linear()) {
        List<TraitGroup> groups = task.models().groups().subList(share.from(), share.to());
        linear.use(tester -> tester.test(task, groups));
      } else {
        testDiseases(task, share);
      }
      clock.stop(share.linear() ? RowPath.LINEAR : RowPath.FIRST_STEP, task.entries());
    } finally {
      // Both lead to the task's models, which must be free to go with their last lease.
      progress = () -> {};
      clock = new ShareClock();
    }
  }

  /** That of the present share. */
  ShareClock clock() {
    return clock;
  }

  private void testDiseases(Task task, Share share) throws IOException {
    // One that is stopped halfway may hold anything.
    ContigTester last = kept.getAndSet(none()).get();
    ContigTester tester =
        last != null && last.suits(task)
            ? last
            : new ContigTester(
                study, task.models(), task.filters(), task.work(), () -> progress.run());
    tester.test(task, share, this);
    progress.run(); // If all its reducers have gone, so may its models.
    kept.set(new SoftReference<>(tester));
  }

  /** Any thread may call it, for models that no task has. */
  void forget(Models models) {
    SoftReference<@Nullable ContigTester> last = kept.get();
    ContigTester tester = last.get();
    if (tester != null && tester.isFor(models)) {
      kept.compareAndSet(last, none());
    }
  }

  private static SoftReference<@Nullable ContigTester> none() {
    return new SoftReference<>(null);
  }

  /** They may be another core's rows. */
  void fit(List<ExactRow> rows, Runnable ofRows) {
    Runnable before = progress;
    progress = ofRows;
    try {
      exact.use(tester -> tester.test(rows));
    } finally {
      progress = before;
    }
  }
}

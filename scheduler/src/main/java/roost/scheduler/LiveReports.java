package roost.scheduler;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.JobReport;

/**
 * Gets running jobs' reports from the scheduler's thread, in rounds that all who ask share. So
 * however many ask, its queue holds one round, and it spends a fifth of its time on them at most.
 * Thread-safe.
 */
final class LiveReports {
  private static final int PAUSE_FOR_EACH_ROUND = 4;

  /** Only the scheduler's thread may ask it. */
  interface Source {
    /** Null unless the run goes on here. */
    @Nullable JobReport reportOf(long run);
  }

  /** The runs of one round. Those that are asked for once it is queued go into the next. */
  private record Round(Set<Long> runs, CountDownLatch done) {
    Round() {
      this(new HashSet<>(), new CountDownLatch(1));
    }
  }

  /**
   * What is known of some runs.
   *
   * @param current whether the scheduler has answered, so that runs without a report are over
   */
  record Answer(Map<Long, JobReport> reports, boolean current) {}

  private final Executor scheduler;
  private final Source source;
  private final Map<Long, JobReport> latest = new ConcurrentHashMap<>();
  private Round next = new Round();
  private boolean underWay;

  LiveReports(Executor scheduler, Source source) {
    this.scheduler = scheduler;
    this.source = source;
  }

  /** Reports that reflect all events queued before this call, or after {@code patience} older. */
  Answer of(Collection<Long> runs, Duration patience) throws InterruptedException {
    boolean current =
        runs.isEmpty() || join(runs).done.await(patience.toNanos(), TimeUnit.NANOSECONDS);
    Map<Long, JobReport> reports = new HashMap<>();
    runs.forEach(run -> reports.compute(run, (_, _) -> latest.get(run)));
    return new Answer(reports, current);
  }

  /** For the scheduler's thread, when a run has ended. */
  void forget(long run) {
    latest.remove(run);
  }

  private synchronized Round join(Collection<Long> runs) {
    Round round = next;
    round.runs.addAll(runs);
    if (!underWay) {
      queueNext();
    }
    return round;
  }

  private synchronized void queueNext() {
    Round round = next;
    underWay = !round.runs.isEmpty();
    if (underWay) {
      next = new Round();
      scheduler.execute(() -> answer(round));
    }
  }

  private void answer(Round round) {
    long start = System.nanoTime();
    round.runs.forEach(run -> latest.compute(run, (_, _) -> source.reportOf(run)));
    round.done.countDown();
    long pause = PAUSE_FOR_EACH_ROUND * (System.nanoTime() - start);
    CompletableFuture.delayedExecutor(pause, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(this::queueNext);
  }
}

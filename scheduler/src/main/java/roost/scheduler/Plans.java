package roost.scheduler;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.scheduler.core.events.Event;
import roost.scheduler.core.figures.Condensed;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.PlannedTask;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Priority;

/**
 * Makes one core's plans on threads of its own, and holds them open. A fault of this machine's disk
 * never fails a job: its plan is made again. Thread-safe.
 */
final class Plans implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Plans.class);

  /** Bounds planning's memory, yet lets small jobs pass a few large ones. */
  private static final int THREADS = 4;

  private static final Duration QUORUM_PAUSE = Duration.ofMillis(200);
  private static final Duration DISK_PAUSE = Duration.ofSeconds(2);

  /** The core knows the first plan, whose tasks read their splits from the latest. */
  private record Open(JobRecord job, Plan first, Plan latest) {}

  private final JobLedger ledger;
  private final PlanMaker planner;
  private final Consumer<Event> events;
  private final Set<Long> wanted = ConcurrentHashMap.newKeySet();
  private final Map<Long, Open> open = new ConcurrentHashMap<>();
  private final ScheduledExecutorService threads = pool("planner-");

  /** So that a job of high priority never waits for others' plans. */
  private final ScheduledExecutorService highThreads = pool("high-planner-");

  Plans(JobLedger ledger, PlanMaker planner, Consumer<Event> events) {
    this.ledger = ledger;
    this.planner = planner;
    this.events = events;
  }

  void make(JobRecord job) {
    wanted.add(job.getId());
    schedule(job, () -> makeFirst(job), Duration.ZERO);
  }

  /** The job's plan can't be read back. Its tasks can be again once this has done its work. */
  void repair(long job) {
    Open damaged = open.get(job);
    if (damaged != null && wanted.add(job)) {
      schedule(damaged.job, () -> makeAgain(damaged.job, damaged.first), Duration.ZERO);
    }
  }

  void stop(long job) {
    wanted.remove(job);
  }

  /** Null unless the job is planned here, and has not ended. */
  @Nullable Plan of(long job) {
    Open plan = open.get(job);
    return plan == null ? null : plan.first;
  }

  private static ScheduledExecutorService pool(String name) {
    return Executors.newScheduledThreadPool(
        THREADS, Thread.ofPlatform().daemon().name(name, 0).factory());
  }

  private interface Work {
    void run() throws IOException;
  }

  private synchronized void schedule(JobRecord job, Work work, Duration pause) {
    if (!threads.isShutdown()) {
      boolean high = job.getSpec().getPriority() == Priority.HIGH;
      var _ =
          (high ? highThreads : threads)
              .schedule(() -> attempt(job, work), pause.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void attempt(JobRecord job, Work work) {
    long id = job.getId();
    try {
      if (wanted.contains(id)) {
        work.run();
      }
    } catch (RoostException e) {
      if (e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.NOT_LEADER) {
        schedule(job, work, QUORUM_PAUSE);
      } else {
        fail(id, e.failure());
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Job {} will be planned again: {}", id, e.toString());
      events.accept(
          new Event.PlanDelayed(
              id, "Planning will be tried again. The leader's disk failed it: " + e));
      schedule(job, work, DISK_PAUSE);
    } catch (RuntimeException | OutOfMemoryError e) {
      fail(id, Failure.newBuilder().setMessage("The job can't be planned: " + e).build());
    }
  }

  private void fail(long job, Failure failure) {
    if (wanted.remove(job)) {
      LOG.warn("Job {} can't be planned: {}", job, failure.getMessage());
      events.accept(new Event.PlanFailed(job, failure));
    }
  }

  private void makeFirst(JobRecord job) throws IOException {
    Condensed recorded = new Condensed();
    ledger.readResults(job.getId(), recorded);
    Plan plan = plan(job);
    Open unwanted = open.put(job.getId(), new Open(job, plan, plan));
    if (unwanted != null) {
      discard(unwanted.latest);
    }
    wanted.remove(job.getId());
    events.accept(new Event.Planned(job.getId(), plan, recorded.toList()));
  }

  private void makeAgain(JobRecord job, Plan first) throws IOException {
    Plan twin = plan(job);
    if (twin.fingerprint() != first.fingerprint()) {
      discard(twin);
      throw new IllegalStateException("A second plan differs from the first");
    }
    List<PlannedTask> tasks = tasksOf(first);
    List<PlannedTask> twins = tasksOf(twin);
    for (int i = 0; i < tasks.size(); i++) {
      tasks.get(i).readFrom(twins.get(i));
    }
    Open before = open.replace(job.getId(), new Open(job, first, twin));
    discard(before == null ? twin : before.latest);
    wanted.remove(job.getId());
  }

  private static List<PlannedTask> tasksOf(Plan plan) {
    return Stream.concat(plan.sample().tasks().stream(), plan.maps().stream()).toList();
  }

  private Plan plan(JobRecord job) throws IOException {
    // A plan of changes may walk the whole input later.
    return planner.plan(job, () -> wanted.contains(job.getId()) || open.containsKey(job.getId()));
  }

  void release(Plan plan) {
    for (Open each : open.values()) {
      if (each.first.equals(plan)) {
        open.computeIfPresent(
            each.job.getId(),
            (_, now) -> {
              if (!now.first.equals(plan)) {
                return now;
              }
              discard(now.latest);
              return null;
            });
      }
    }
  }

  static void discard(Plan plan) {
    try {
      plan.close();
    } catch (IOException e) {
      LOG.warn("A plan's scratch file stays until the next start: {}", e.toString());
    }
  }

  /** Waits until no planning is under way. */
  @Override
  public void close() {
    synchronized (this) {
      threads.shutdown();
      highThreads.shutdown();
    }
    wanted.clear();
    threads.close();
    highThreads.close();
    open.values().forEach(plan -> release(plan.first));
  }
}

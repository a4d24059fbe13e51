package roost.scheduler;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.scheduler.core.Action;
import roost.scheduler.core.Event;
import roost.scheduler.plan.FileSink;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JobRecord;
import roost.wire.proto.RecordResults;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;

/** Carries out one core's actions on other threads, and posts what comes of them as events. */
final class Effects implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Effects.class);

  /** Bounds planning's memory, yet lets small jobs pass a few large ones. */
  private static final int PLANNING_THREADS = 4;

  private static final Duration PLANNING_PAUSE = Duration.ofMillis(200);

  private final JobLedger ledger;
  private final Planner planner;
  private final long epoch;
  private final Consumer<Event> events;
  private final Map<Long, Session> sessions = new ConcurrentHashMap<>();
  private final Set<Long> wantedPlans = ConcurrentHashMap.newKeySet();
  private final Map<Long, Plan> openPlans = new ConcurrentHashMap<>();
  private final ExecutorService planning =
      Executors.newFixedThreadPool(
          PLANNING_THREADS, Thread.ofPlatform().daemon().name("planner-", 0).factory());
  private final ExecutorService proposing = Executors.newVirtualThreadPerTaskExecutor();

  Effects(JobLedger ledger, Planner planner, long epoch, Consumer<Event> events) {
    this.ledger = ledger;
    this.planner = planner;
    this.epoch = epoch;
    this.events = events;
  }

  void opened(long id, Session session) {
    sessions.put(id, session);
  }

  void ended(long session) {
    sessions.remove(session);
  }

  void stopPlanning(long job) {
    wantedPlans.remove(job);
  }

  /** Never blocks. */
  void carryOut(Action action) {
    switch (action) {
      case Action.Send send -> withSession(send.session(), session -> session.send(send::order));
      case Action.Start start ->
          withSession(start.session(), session -> session.send(() -> launch(start)));
      case Action.Drop drop -> withSession(drop.session(), Session::close);
      case Action.PlanJob(JobRecord job) -> {
        wantedPlans.add(job.getId());
        planning.execute(() -> plan(job));
      }
      case Action.Note(String text) -> LOG.info("{}", text);
      case Action.Chronicled(RecordResults progress) ->
          proposing.execute(
              () ->
                  propose(
                      new Action.Propose(
                          progress.getJob(),
                          () -> Command.newBuilder().setRecordResults(progress))));
      case Action.Release(Plan plan) -> proposing.execute(() -> release(plan));
      case Action.Propose propose ->
          proposing.execute(
              () -> events.accept(new Event.Replied(propose.job(), propose(propose))));
    }
  }

  private void withSession(long id, Consumer<Session> use) {
    Session session = sessions.get(id);
    if (session != null) {
      use.accept(session);
    }
  }

  private @Nullable SchedulerOrder launch(Action.Start start) {
    try {
      return SchedulerOrder.newBuilder()
          .setEpoch(epoch)
          .setLaunch(start.whole(ledger::locate))
          .build();
    } catch (IOException e) {
      // Expected if the job has just ended, and then ignored.
      events.accept(
          new Event.PlanFailed(
              start.launch().getAttempt().getJob(), failure("The job's plan can't be read", e)));
      return null;
    }
  }

  /** Null unless the job is planned here, and has not ended. */
  @Nullable Plan planOf(long job) {
    return openPlans.get(job);
  }

  private void plan(JobRecord job) {
    long id = job.getId();
    try {
      while (wantedPlans.contains(id) && !tryToPlan(job)) {
        Thread.sleep(PLANNING_PAUSE);
      }
    } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
      if (wantedPlans.contains(id)) {
        LOG.warn("Job {} can't be planned: {}", id, e.toString());
        events.accept(new Event.PlanFailed(id, failure("The job can't be planned", e)));
      }
    } finally {
      wantedPlans.remove(id);
    }
  }

  /** Returns false if the metadata can't be read just now, which is no fault of the job's. */
  private boolean tryToPlan(JobRecord job) throws IOException {
    try {
      List<TaskResult> recorded = ledger.results(job.getId());
      Plan plan = planner.plan(job, files -> walkWhileWanted(job, files));
      openPlans.put(job.getId(), plan);
      events.accept(new Event.Planned(job.getId(), plan, recorded));
      return true;
    } catch (RoostException e) {
      if (e.code() == ErrorCode.UNAVAILABLE || e.code() == ErrorCode.NOT_LEADER) {
        return false;
      }
      throw e;
    }
  }

  private void walkWhileWanted(JobRecord job, FileSink files) throws IOException {
    long id = job.getId();
    ledger.walkInput(
        job,
        () -> {
          if (!wantedPlans.contains(id)) {
            throw new CancellationException();
          }
          return files.beginStretch();
        });
  }

  private Reply propose(Action.Propose propose) {
    CompletableFuture<Reply> reply;
    try {
      reply = ledger.propose(propose.command().build());
    } catch (RuntimeException e) {
      LOG.warn("A command of job {} can't be proposed", propose.job(), e);
      return Reply.newBuilder().setFailure(failure("The scheduler failed", e)).build();
    }
    Failure unknown = Failure.newBuilder().setCode(ErrorCode.OUTCOME_UNKNOWN).build();
    return reply.exceptionally(_ -> Reply.newBuilder().setFailure(unknown).build()).join();
  }

  private static Failure failure(String what, Throwable cause) {
    return cause instanceof RoostException known
        ? known.failure()
        : Failure.newBuilder().setMessage(what + ": " + cause).build();
  }

  private void release(Plan plan) {
    openPlans.values().remove(plan);
    try {
      plan.close();
    } catch (IOException e) {
      LOG.warn("A plan's scratch file stays until the next start: {}", e.toString());
    }
  }

  /** Ends all sessions, and waits until no planning and no proposal is under way. */
  @Override
  public void close() {
    sessions.values().forEach(Session::close);
    wantedPlans.clear();
    planning.close();
    proposing.close();
    openPlans.values().forEach(this::release);
  }
}

package roost.scheduler;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.scheduler.plan.Plan;
import roost.wire.RoostException;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JobRecord;
import roost.wire.proto.RecordResults;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;

/** Carries out one core's actions on other threads, and posts what comes of them as events. */
final class Effects implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Effects.class);
  static final int MOST_DECISIONS_IN_THE_LOG = 16;
  private static final int MOST_CHRONICLES_IN_THE_LOG = 8;

  private final JobLedger ledger;
  private final Plans plans;
  private final long epoch;
  private final Consumer<Event> events;
  private final Map<Long, Session> sessions = new ConcurrentHashMap<>();
  private final ExecutorService proposing = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore decisions = new Semaphore(MOST_DECISIONS_IN_THE_LOG, true);

  /** These queue apart, since no job waits for them. */
  private final Semaphore chronicles = new Semaphore(MOST_CHRONICLES_IN_THE_LOG, true);

  Effects(JobLedger ledger, Plans plans, long epoch, Consumer<Event> events) {
    this.ledger = ledger;
    this.plans = plans;
    this.epoch = epoch;
    this.events = events;
  }

  void opened(long id, Session session) {
    sessions.put(id, session);
  }

  void ended(long session) {
    sessions.remove(session);
  }

  /** Never blocks. */
  void carryOut(Action action) {
    switch (action) {
      case Action.Send send -> withSession(send.session(), session -> session.send(send::order));
      case Action.Start start ->
          withSession(start.session(), session -> session.send(() -> launch(start)));
      case Action.Drop drop -> withSession(drop.session(), Session::close);
      case Action.PlanJob(JobRecord job) -> plans.make(job);
      case Action.WantRoom(long heldBytes) -> ledger.wantRoom(heldBytes);
      case Action.Note(String text) -> LOG.info("{}", text);
      case Action.Chronicled(RecordResults progress) ->
          proposing.execute(
              () ->
                  proposeInTurn(
                      chronicles,
                      new Action.Propose(
                          progress.getJob(),
                          () -> Command.newBuilder().setRecordResults(progress))));
      case Action.Release(Plan plan) -> proposing.execute(() -> plans.release(plan));
      case Action.Propose propose ->
          proposing.execute(
              () ->
                  events.accept(
                      new Event.Replied(propose.job(), proposeInTurn(decisions, propose))));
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
      // Expected if the job has just ended, and then without effect.
      AttemptId attempt = start.launch().getAttempt();
      plans.repair(attempt.getJob());
      AttemptFailure.Builder failure =
          AttemptFailure.newBuilder()
              .setBlame(AttemptFailure.Blame.CLUSTER)
              .setMessage("The job's plan can't be read, and is being made again: " + e);
      AttemptEnded.Builder ended =
          AttemptEnded.newBuilder().setAttempt(attempt).setFailure(failure);
      events.accept(
          new Event.Heard(start.session(), WorkerEvent.newBuilder().setEnded(ended).build()));
      return null;
    }
  }

  /**
   * Every read waits for the entries in the log, so a thousand jobs must not all have one there.
   */
  private Reply proposeInTurn(Semaphore turns, Action.Propose propose) {
    turns.acquireUninterruptibly();
    try {
      return propose(propose);
    } finally {
      turns.release();
    }
  }

  private Reply propose(Action.Propose propose) {
    CompletableFuture<Reply> reply;
    try {
      reply = ledger.propose(propose.command().build());
    } catch (RuntimeException e) {
      LOG.warn("A command of job {} can't be proposed", propose.job(), e);
      return refusal(Failure.newBuilder().setMessage("The scheduler failed: " + e).build());
    }
    return reply.exceptionally(error -> refusal(failureOf(error))).join();
  }

  /** A command that the log calls invalid, as for its size, would be refused again. */
  private static Failure failureOf(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    return cause instanceof RoostException known && known.code() == ErrorCode.INVALID
        ? known.failure()
        : Failure.newBuilder().setCode(ErrorCode.OUTCOME_UNKNOWN).build();
  }

  private static Reply refusal(Failure failure) {
    return Reply.newBuilder().setFailure(failure).build();
  }

  /** Ends all sessions, and waits until no proposal is under way. */
  @Override
  public void close() {
    sessions.values().forEach(Session::close);
    proposing.close();
  }
}

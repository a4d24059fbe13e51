package roost.scheduler.core;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import roost.scheduler.slots.Lane;
import roost.scheduler.slots.Preemption;
import roost.scheduler.space.Arbiter;
import roost.wire.health.HealthView;
import roost.wire.proto.Attach;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobReport;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;

/**
 * The scheduler of one epoch. It routes each event to the owner of the state concerned, and then
 * fills whatever room that made. The caller carries out the returned actions in order.
 *
 * <p>Every job that the log holds as running must be announced before the first attach, because
 * workers are told to forget all others.
 */
public final class SchedulerCore {
  private static final int TICKS_PER_SECOND = 10;

  private final Context context;
  private final Roster roster;
  private final Jobs jobs;
  private final Intake intake;
  private final Reconciler reconciler;
  private final Launcher launcher;
  private final Dispatcher dispatcher;
  private final Spillover spillover;
  private final Stragglers stragglers;
  private final Arbiter arbiter;
  private long ticks;

  /**
   * Starts with no jobs and no workers.
   *
   * @param firstAttempt above the number of any attempt that this epoch has launched before
   * @param locator gives a group's holders now, without I/O
   */
  public SchedulerCore(
      long epoch,
      int firstAttempt,
      long nowNanos,
      IntFunction<GroupLocation> locator,
      HealthView health) {
    context = new Context(epoch, nowNanos, locator);
    roster = new Roster(context, health);
    jobs = new Jobs(context, roster);
    intake = new Intake(context, jobs);
    reconciler = new Reconciler(context);
    launcher = new Launcher(context, firstAttempt);
    dispatcher = new Dispatcher(context, roster, jobs, launcher);
    spillover = new Spillover(context, roster, launcher);
    stragglers = new Stragglers(context, roster, launcher);
    arbiter = new Arbiter(context.ledgers);
  }

  public List<Action> on(Event event, long nowNanos) {
    context.advanceTo(nowNanos);
    roster.advanceTo(nowNanos);
    switch (event) {
      case Event.Tick _ -> tick();
      case Event.JobChanged e -> jobs.changed(e.job());
      case Event.Planned e -> jobs.planned(e.job(), e.plan(), e.recorded());
      case Event.PlanDelayed e -> jobs.planDelayed(e.job(), e.reason());
      case Event.PlanFailed e -> jobs.planFailed(e.job(), e.failure());
      case Event.Replied e -> jobs.replied(e.job(), e.reply());
      case Event.Draining e -> roster.setDraining(e.workers());
      case Event.CutOff e -> roster.setCutOff(e.workers());
      case Event.Measured e -> roster.setOutlook(e.outlook());
      case Event.Attached e -> attached(e.session(), e.attach());
      case Event.Heard e -> heard(e.session(), e.event());
      case Event.Detached e -> roster.detach(e.session());
    }
    intake.admit();
    if (!intake.isSwamped()) {
      dispatcher.dispatch();
    }
    return context.takeActions();
  }

  /** Null unless the job is running here. */
  public @Nullable JobReport report(long job) {
    return jobs.report(job);
  }

  /** The number that the next attempt will get. */
  public int nextAttempt() {
    return launcher.nextNumber();
  }

  private void attached(long session, Attach attach) {
    Worker worker = roster.attach(session, attach);
    if (worker == null) {
      return;
    }
    context.ledgers.attached(attach);
    List<Long> running = jobs.ids();
    for (long job : attach.getJobsList()) {
      if (!running.contains(job)) {
        context.send(worker, SchedulerOrder.newBuilder().setForgetJob(job));
      }
    }
    for (long id : running) {
      jobs.updateOncePlanned(id, worker, job -> reconciler.reconcile(job, worker, attach));
    }
  }

  private void heard(long session, WorkerEvent event) {
    Worker worker = roster.heard(session);
    if (worker == null) {
      return;
    }
    switch (event.getKindCase()) {
      case ENDED ->
          jobs.updateOncePlanned(
              event.getEnded().getAttempt().getJob(),
              worker,
              job -> Outcomes.ended(job, worker, event.getEnded(), context.now()));
      case PROGRESS -> {
        Attempt attempt = worker.find(event.getProgress().getAttempt());
        if (attempt != null) {
          attempt.progress(event.getProgress(), context.now());
          jobs.of(attempt).failedStarts.clear();
        }
      }
      case USAGE ->
          jobs.update(event.getUsage().getJob(), job -> job.tally.add(event.getUsage().getUsage()));
      case OUTPUTS_MISSING ->
          jobs.update(
              event.getOutputsMissing().getJob(),
              job -> job.shuffle.missing(worker, event.getOutputsMissing()));
      case READY ->
          jobs.updateOncePlanned(
              event.getReady().getJob(),
              worker,
              job -> job.shuffle.ready(worker, event.getReady()));
      case OUT_OF_SPACE ->
          jobs.update(event.getOutOfSpace().getJob(), job -> job.space.homeIsFull(worker));
      case SIZES ->
          jobs.update(
              event.getSizes().getJob(),
              job -> job.space.fullHomes.answered(worker.name(), event.getSizes()));
      case SPACE -> context.ledgers.stated(worker.name(), event.getSpace());
      case KEPT ->
          jobs.update(
              event.getKept().getJob(), job -> job.shuffle.keptAnswered(worker, event.getKept()));
      case OFFER -> intake.offer(worker, event.getOffer());
      case KIND_NOT_SET -> {}
    }
  }

  private void tick() {
    ticks++;
    List<Worker> lost = roster.expire();
    lost.forEach(worker -> context.ledgers.lost(worker.name()));
    if (ticks % TICKS_PER_SECOND == 0) {
      List<JobSpace> going =
          jobs.planned().stream()
              .filter(job -> !job.recorder.ending())
              .map(job -> job.space)
              .toList();
      arbiter.decide(going, roster.outlook().trash(), context.now());
    }
    for (Job job : jobs.planned()) {
      job.doWithout(lost);
      jobs.startIfGathered(job);
      if ((ticks + job.id) % TICKS_PER_SECOND == 0) {
        job.tasks.stages.forEach(stage -> stage.backlog.refile());
      }
      job.tick();
    }
    jobs.failTheOneThatFillsTheHeap();
    intake.tick();
    if (intake.isSwamped()) {
      return;
    }
    dispatcher.tick();
    dispatcher.dispatch();
    useIdleSlots();
  }

  private void useIdleSlots() {
    IdleWorkers free = new IdleWorkers(roster, worker -> worker.hasRoom(Lane.SLOT));
    List<Job> ranked =
        jobs.planned().stream()
            .sorted(Comparator.comparingInt(job -> -job.entitlement.rank))
            .toList();
    Map<Integer, IdleWorkers> byRank = new HashMap<>();
    for (Job job : ranked) {
      // With nothing waiting, it can only want a backup, of an attempt that is late already.
      boolean takesSlots =
          job.entitlement.rank > ranked.getLast().entitlement.rank
              && (job.entitlement.isOverdue() || !job.tasks.anyWaiting());
      IdleWorkers idle =
          takesSlots
              ? byRank.computeIfAbsent(
                  job.entitlement.rank,
                  _ ->
                      new IdleWorkers(
                          roster,
                          each ->
                              each.attached()
                                  && Preemption.offersSlot(each.lanes, job.entitlement)))
              : free;
      boolean heldUp = intake.holdsUp(job);
      for (Stage stage : job.tasks.stages) {
        if (!idle.isEmpty() && !heldUp) {
          spillover.spill(job, stage, idle);
          stragglers.backUp(job, stage, idle);
        }
      }
    }
  }
}

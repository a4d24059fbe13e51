package roost.scheduler.core;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.dispatch.Dispatcher;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.scheduler.core.jobs.Intake;
import roost.scheduler.core.jobs.Jobs;
import roost.scheduler.core.jobs.WorkerNews;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.wire.health.HealthView;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobReport;

/**
 * The scheduler of one epoch. It routes each event to the owner of the state concerned, and then
 * fills whatever room that made. The caller carries out the returned actions in order.
 *
 * <p>Every job that the log holds as running must be announced before the first attach, because
 * workers are told to forget all others.
 */
public final class SchedulerCore {
  private final Context context;
  private final Roster roster;
  private final Jobs jobs;
  private final Intake intake;
  private final WorkerNews news;
  private final Dispatcher dispatcher;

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
    Workloads workloads = new Workloads();
    jobs = new Jobs(context, roster, workloads);
    intake = new Intake(context, jobs);
    news = new WorkerNews(context, roster, workloads, jobs, intake);
    dispatcher = new Dispatcher(context, roster, workloads, jobs, intake, firstAttempt);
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
      case Event.Attached e -> news.attached(e.session(), e.attach());
      case Event.Heard e -> news.heard(e.session(), e.event());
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
    return dispatcher.nextAttempt();
  }

  private void tick() {
    jobs.tick();
    intake.tick();
    if (!intake.isSwamped()) {
      dispatcher.tick();
    }
  }
}

package roost.scheduler.core.jobs;

import java.util.List;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.wire.proto.Attach;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;

/** Takes what a worker says to the job that it concerns. */
public final class WorkerNews {
  private final Context context;
  private final Roster roster;
  private final Workloads workloads;
  private final Jobs jobs;
  private final Intake intake;
  private final Reattachment reattachment;

  public WorkerNews(Context context, Roster roster, Workloads workloads, Jobs jobs, Intake intake) {
    this.context = context;
    this.roster = roster;
    this.workloads = workloads;
    this.jobs = jobs;
    this.intake = intake;
    reattachment = new Reattachment(context);
  }

  public void attached(long session, Attach attach) {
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
      jobs.updateOncePlanned(id, worker, job -> reattachment.reconcile(job, worker, attach));
    }
  }

  public void heard(long session, WorkerEvent event) {
    Worker worker = roster.heard(session);
    if (worker == null) {
      return;
    }
    switch (event.getKindCase()) {
      case ENDED ->
          jobs.updateOncePlanned(
              event.getEnded().getAttempt().getJob(),
              worker,
              job -> Outcomes.ended(jobs, job, worker, event.getEnded(), context.now()));
      case PROGRESS -> {
        Attempt attempt = workloads.find(worker, event.getProgress().getAttempt());
        if (attempt != null) {
          attempt.progress(event.getProgress(), context.now());
          jobs.of(attempt).failedStarts.clear();
          jobs.of(attempt).homePaces.progressed(attempt);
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
      case PULLED ->
          jobs.update(
              event.getPulled().getJob(),
              job -> job.verdicts.slowPulls.reported(worker, event.getPulled()));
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
}

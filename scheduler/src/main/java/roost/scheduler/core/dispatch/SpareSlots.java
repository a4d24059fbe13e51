package roost.scheduler.core.dispatch;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.scheduler.core.jobs.Intake;
import roost.scheduler.core.jobs.Job;
import roost.scheduler.core.jobs.Jobs;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.slots.Lane;
import roost.scheduler.slots.Preemption;

/** Offers the slots that no local task wanted to the jobs, for tasks from afar and for backups. */
final class SpareSlots {
  private final Roster roster;
  private final Jobs jobs;
  private final Intake intake;
  private final Spillover spillover;
  private final Stragglers stragglers;
  private final Divider divider;

  SpareSlots(
      Roster roster,
      Jobs jobs,
      Intake intake,
      Spillover spillover,
      Stragglers stragglers,
      Divider divider) {
    this.divider = divider;
    this.roster = roster;
    this.jobs = jobs;
    this.intake = intake;
    this.spillover = spillover;
    this.stragglers = stragglers;
  }

  void offer() {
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
      for (TaskSet taskSet : job.tasks.sets) {
        if (!idle.isEmpty() && !heldUp) {
          spillover.spill(job, taskSet, idle);
          stragglers.backUp(job, taskSet, idle);
        }
      }
      if (!heldUp && job.tasks.fragments.isOpen()) {
        divider.fill(job, idle);
      }
    }
  }
}

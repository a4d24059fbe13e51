package roost.scheduler.core;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import roost.wire.proto.ErrorCode;

/**
 * Finds room for stuck jobs: first in the trash, then with jobs of lower priority, then by waiting
 * for jobs that get on, and last by failing the one that holds most. See journal/full-disks.md.
 */
final class FullDisks {
  /** A failed job's space takes this long to come back. */
  private static final long FREEING_NANOS = Duration.ofMinutes(2).toNanos();

  private final Context context;
  private final Roster roster;
  private final Jobs jobs;

  /** A refusal from before this says nothing of the room that there is now. */
  private long trashGaveAt;

  private long takesNothingUntil;

  FullDisks(Context context, Roster roster, Jobs jobs) {
    takesNothingUntil = context.now();
    this.context = context;
    this.roster = roster;
    this.jobs = jobs;
  }

  /** Call it each second. */
  void relieve() {
    Room.Trash trash = roster.room().trash();
    if (trash == Room.Trash.GIVING) {
      trashGaveAt = context.now();
    }
    jobs.planned().forEach(job -> job.space.noteWhoIsThere());
    weighAll();
    List<Job> stuck =
        jobs.planned().stream()
            .filter(job -> job.space.wasStuckAfter(trashGaveAt))
            .filter(job -> !job.shuffle.fullWorkers.findsRoom(job.tasks))
            .toList();
    if (stuck.isEmpty()) {
      return;
    }
    if (trash == Room.Trash.NOTHING) {
      stuck.stream()
          .filter(job -> job.space.needsTheTrash() && context.now() >= takesNothingUntil)
          .max(Comparator.comparingInt(job -> job.entitlement.rank))
          .ifPresent(this::takeFromALowerJob);
      stuck.stream()
          .filter(job -> job.space.hasNoExcuse())
          .findFirst()
          .ifPresent(largest -> fail(largest, Reports.outOfSpace(largest.space)));
    } else {
      stuck.stream()
          .filter(job -> job.space.needsTheTrash())
          .mapToLong(job -> job.space.heldBytes())
          .max()
          .ifPresent(held -> context.act(new Action.WantRoom(held)));
    }
  }

  private void weighAll() {
    if (jobs.planned().stream().noneMatch(job -> job.space.isStuck())) {
      jobs.planned().forEach(job -> job.space.weigh(false, false));
      return;
    }
    Job largest =
        Collections.max(jobs.planned(), Comparator.comparingLong(job -> job.space.heldBytes()));
    long heldByAll = jobs.planned().stream().mapToLong(job -> job.space.heldBytes()).sum();
    long soonFree = jobs.planned().stream().mapToLong(job -> job.space.bytesSoonFree()).sum();
    for (Job job : jobs.planned()) {
      Space space = job.space;
      boolean blameless =
          space.isStuck()
              && (space.awaitsWorker()
                  || !space.hasUsedItsRoom(heldByAll)
                  || space.isWorthWaitingFor(soonFree));
      space.weigh(blameless, job.equals(largest));
    }
  }

  /** Without slots, that one might never end and give its space back. */
  private void takeFromALowerJob(Job stuck) {
    jobs.planned().stream()
        .filter(job -> job.entitlement.rank < stuck.entitlement.rank)
        .filter(job -> job.space.isWorthWaitingFor(job.space.heldBytes()))
        .max(
            Comparator.comparingInt((Job job) -> -job.entitlement.rank)
                .thenComparingLong(job -> job.space.heldBytes()))
        .ifPresent(
            lower -> {
              takesNothingUntil = context.now() + FREEING_NANOS;
              fail(lower, Reports.gaveItsSpace(stuck));
            });
  }

  /** The others wait for what it gives back. */
  private void fail(Job victim, String why) {
    jobs.planned().forEach(job -> job.space.spare());
    jobs.update(victim.id, job -> job.fail(ErrorCode.NO_SPACE, why));
  }
}

package roost.scheduler.core;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import roost.wire.proto.ErrorCode;

/**
 * Finds room for stuck jobs: first in the trash, then by waiting for jobs that get on, and last by
 * failing the one that holds most. See journal/full-disks.md.
 */
final class FullDisks {
  private final Context context;
  private final Roster roster;
  private final Jobs jobs;

  /** A refusal from before this says nothing of the room that there is now. */
  private long trashGaveAt;

  FullDisks(Context context, Roster roster, Jobs jobs) {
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
      stuck.stream().filter(job -> job.space.hasNoExcuse()).findFirst().ifPresent(this::fail);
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

  /** The others wait for what it gives back. */
  private void fail(Job largest) {
    jobs.planned().forEach(job -> job.space.spare());
    jobs.update(largest.id, job -> job.fail(ErrorCode.NO_SPACE, Reports.outOfSpace(job.space)));
  }
}

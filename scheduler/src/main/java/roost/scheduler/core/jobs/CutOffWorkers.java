package roost.scheduler.core.jobs;

import java.time.Duration;
import java.util.List;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;

/** Finds the workers that are cut off, once they hold one job up. */
final class CutOffWorkers {
  private static final long STALL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long STANDSTILL_NANOS = Duration.ofSeconds(15).toNanos();

  private final Context context;
  private final Roster roster;
  private final Workloads workloads;
  private final Job job;

  /** When the job last did not wait for its shuffle beside a worker that is cut off. */
  private long unhinderedAt;

  CutOffWorkers(Context context, Roster roster, Workloads workloads, Job job) {
    this.context = context;
    this.roster = roster;
    this.workloads = workloads;
    this.job = job;
    unhinderedAt = context.now();
  }

  /** Call it at each tick. */
  List<Worker> toBlame() {
    if (isHeldUp()) {
      job.crew.links.noteHeldUp();
    }
    return job.crew.links.toBlame(job.crew::has);
  }

  /** Whoever needs a worker with a hung disk just waits, and reports nothing. */
  private boolean isHeldUp() {
    List<Worker> suspects = roster.cutOff().stream().filter(job.crew::has).toList();
    long now = context.now();
    if (suspects.isEmpty() || !job.shuffle.reads.isAwaited()) {
      unhinderedAt = now;
    }
    if (suspects.isEmpty()) {
      return false;
    }
    List<Attempt> running =
        job.tasks.sets.stream().flatMap(taskSet -> taskSet.running().stream()).toList();
    List<Attempt> still =
        running.stream().filter(attempt -> attempt.stalled(now) >= STANDSTILL_NANOS).toList();
    return now - unhinderedAt >= STANDSTILL_NANOS
        || suspects.stream().flatMap(workloads::on).anyMatch(this::isStalledWriter)
        || still.stream().anyMatch(attempt -> suspects.contains(attempt.worker))
        || (!still.isEmpty() && still.size() == running.size());
  }

  private boolean isStalledWriter(Attempt attempt) {
    return attempt.id.getJob() == job.id
        && job.tasks.isLogged(attempt.taskSet)
        && attempt.stalled(context.now()) >= STALL_NANOS;
  }
}

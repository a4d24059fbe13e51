package roost.scheduler.core;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Says which attempt gives way to another job's, and stops it at no cost in its task's tries. A
 * slot goes to a job of higher priority, and a place beside the slots to a small job.
 *
 * <p>No job is stopped for ever by short visits: on each worker, one attempt whose task has given
 * way before is spared until it ends. See journal/priorities.md.
 */
final class Preemption {
  /** A younger attempt beside the slots is likely to end soon. */
  private static final long OUTSTAYED_NANOS = Duration.ofSeconds(1).toNanos();

  private final Context context;
  private final Jobs jobs;

  Preemption(Context context, Jobs jobs) {
    this.context = context;
    this.jobs = jobs;
  }

  /** Whether the lane has room for this job, or {@link #makeRoom} would make some. */
  boolean offers(Worker worker, Lane lane, Job job) {
    return worker.hasRoom(lane) || (worker.attached() && worker.runsAny(givesWay(lane, job)));
  }

  void makeRoom(Worker worker, Lane lane, Job job) {
    while (!worker.hasRoom(lane)) {
      List<Attempt> candidates = worker.attempts().stream().filter(givesWay(lane, job)).toList();
      Optional<Attempt> victim = candidates.stream().min(leastLoss(worker));
      if (victim.isEmpty()) {
        return;
      }
      Attempt attempt = victim.get();
      if (candidates.size() == 1 && attempt.task.gaveWay && worker.hasRoom(Lane.SPARED)) {
        worker.move(attempt, Lane.SPARED, context.now());
      } else {
        attempt.task.gaveWay = true;
        attempt.stage.kill(attempt);
      }
    }
  }

  private Predicate<Attempt> givesWay(Lane lane, Job to) {
    return attempt -> {
      if (attempt.lane != lane) {
        return false;
      }
      Job job = jobs.of(attempt);
      return lane == Lane.SLOT
          ? job.entitlement.rank < to.entitlement.rank
          : to.entitlement.isSmall()
              && !job.entitlement.isSmall()
              && job.entitlement.rank <= to.entitlement.rank
              && !job.isUrgent(attempt.stage)
              && attempt.elapsed(context.now()) >= OUTSTAYED_NANOS;
    };
  }

  private Comparator<Attempt> leastLoss(Worker worker) {
    return Comparator.<Attempt>comparingInt(attempt -> jobs.of(attempt).entitlement.rank)
        .thenComparingLong(
            attempt -> worker.isQueued(attempt) ? 0 : attempt.elapsed(context.now()));
  }
}

package roost.scheduler.core.jobs;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Worker;

/**
 * Finds the homes that keep their own reducers waiting. A worker measures its disk only by requests
 * that have ended, and knows nothing of what else may slow a merge.
 */
final class StarvingHomes {
  private static final double SLOW_PACE = 1.0 / 3;
  private static final double WAITING_SHARE = 0.8;
  private static final long YOUNGEST_NANOS = Duration.ofSeconds(3).toNanos();

  /** If more seem slow, the cause is one that moving their work would add to. */
  private static final int WORKERS_PER_SLOW_ONE = 8;

  private StarvingHomes() {}

  /** For each, the speed of its quickest reducer as a share of the finished ones'. It errs high. */
  static Map<Worker, Double> pacesIn(Job job, long now) {
    TaskSet reduces = job.tasks.reduces;
    Map<Worker, Double> paces = new LinkedHashMap<>();
    if (reduces.nanosPerCost() == 0) {
      return paces;
    }
    Set<Worker> fed = new HashSet<>();
    for (Attempt attempt : reduces.running()) {
      double pace =
          reduces.nanosPerCost()
              * attempt.task.cost
              / (attempt.elapsed(now) + attempt.remaining(now));
      if (attempt.elapsed(now) < YOUNGEST_NANOS || !attempt.isReducing()) {
        continue;
      }
      if (attempt.inputWaitShare(now) < WAITING_SHARE || pace >= SLOW_PACE) {
        fed.add(attempt.worker);
      } else if (job.shuffle.reads.readsMostlyAt(attempt.worker, attempt.task)) {
        paces.merge(attempt.worker, pace, Math::max);
      }
    }
    paces.keySet().removeAll(fed);
    return paces.size() > Math.max(1, job.crew.inService().size() / WORKERS_PER_SLOW_ONE)
        ? Map.of()
        : paces;
  }
}

package roost.scheduler.core.jobs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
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

  private static final double NANOS_PER_SECOND = 1e9;

  private StarvingHomes() {}

  static List<Slowness> in(Job job, long now) {
    TaskSet reduces = job.tasks.reduces;
    List<Slowness> found = new ArrayList<>();
    pacesIn(job, now)
        .forEach(
            (home, pace) -> {
              double usual =
                  job.costAhead(reduces, home)
                      * reduces.nanosPerCost()
                      / home.slots()
                      / NANOS_PER_SECOND;
              found.add(
                  Slowness.throughout(home, pace, usual, 0, job.crew.inService().size() - 1)
                      .unlessWithin(SlowWorkers.secondsOfCores(job, home)));
            });
    return found;
  }

  /** For each, the speed of its quickest reducer as a share of the finished ones'. It errs high. */
  private static Map<Worker, Double> pacesIn(Job job, long now) {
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
    return paces;
  }
}

package roost.scheduler.core.jobs;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;

/**
 * Tells workers whose runners don't start, which a job works around, from a broken installation on
 * all of them.
 */
final class FailedStarts {
  private static final int FEWEST = 8;
  private static final long SHORTEST_NANOS = Duration.ofSeconds(15).toNanos();

  private final Roster roster;
  private final Set<Worker> failing = new HashSet<>();
  private int inARow;
  private long since;

  FailedStarts(Roster roster) {
    this.roster = roster;
  }

  boolean includes(Worker worker) {
    return failing.contains(worker);
  }

  /** One of the job's attempts has run somewhere. */
  void clear() {
    inARow = 0;
    failing.clear();
  }

  /** Counts one more, and returns whether the job has had nothing else for too long. */
  boolean addIsHopeless(TaskTable tasks, Attempt failed, long now) {
    since = inARow++ == 0 ? now : since;
    failing.add(failed.worker);
    return inARow >= FEWEST
        && now - since >= SHORTEST_NANOS
        && hasNowhereElse()
        && tasks.sets.stream()
            .flatMap(taskSet -> taskSet.running().stream())
            .allMatch(attempt -> failing.contains(attempt.worker));
  }

  /** Sound workers may be busy with another job, down or cut off. Any can read a map's input. */
  private boolean hasNowhereElse() {
    return !roster.hasLostAnyInService()
        && failing.containsAll(roster.inService())
        && failing.containsAll(roster.cutOff());
  }
}

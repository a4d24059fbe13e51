package roost.scheduler.core;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells a few workers whose runners don't start, which a job works around, from a broken
 * installation, which no waiting mends.
 */
final class FailedStarts {
  private static final int FEWEST = 8;
  private static final long SHORTEST_NANOS = Duration.ofSeconds(15).toNanos();

  private final Set<Worker> failing = new HashSet<>();
  private int inARow;
  private long since;

  /** One of the job's attempts has run somewhere. */
  void clear() {
    inARow = 0;
    failing.clear();
  }

  /** Counts one more, and returns whether the job has had nothing else for too long. */
  boolean addIsHopeless(Job job, Attempt failed, long now) {
    since = inARow++ == 0 ? now : since;
    failing.add(failed.worker);
    return inARow >= FEWEST
        && now - since >= SHORTEST_NANOS
        && hasNowhereElse(job)
        && job.tasks.stages.stream()
            .flatMap(stage -> stage.running().stream())
            .allMatch(attempt -> failing.contains(attempt.worker));
  }

  /** Sound workers may be busy with another job. Any of them can read a map's input. */
  private boolean hasNowhereElse(Job job) {
    List<Worker> choices = job.crew.inService();
    return choices.stream().filter(failing::contains).count() >= Math.min(FEWEST, choices.size());
  }
}

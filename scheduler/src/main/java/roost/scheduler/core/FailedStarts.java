package roost.scheduler.core;

import java.time.Duration;

/**
 * Tells a few workers whose runners don't start, which a job works around, from a broken
 * installation, which no waiting mends.
 */
final class FailedStarts {
  private static final int FEWEST = 8;
  private static final long SHORTEST_NANOS = Duration.ofSeconds(15).toNanos();

  private int inARow;
  private long since;

  /** One of the job's attempts has run somewhere. */
  void clear() {
    inARow = 0;
  }

  /** Counts one more, and returns whether the job has had nothing else for too long. */
  boolean addIsHopeless(long now) {
    since = inARow++ == 0 ? now : since;
    return inARow >= FEWEST && now - since >= SHORTEST_NANOS;
  }
}

package roost.scheduler.core.kept;

import java.time.Duration;

/**
 * Lets one follow-up at a time run maps because kept output is lost. Each such job has every home
 * pull from every source, and mends much the same as the others. See
 * journal/bugs/follow-ups-fall-back-together.md.
 */
public final class FallbackTurns {
  /** A job that takes longer may wait for something that the next one doesn't need. */
  private static final long TURN_NANOS = Duration.ofMinutes(2).toNanos();

  private static final long NOBODY = -1;

  private long holder = NOBODY;
  private int holdersRank;
  private long since;

  /** A job of higher priority need not wait. */
  boolean tryTake(long job, int rank, long now) {
    boolean free = holder == NOBODY || rank > holdersRank || now - since >= TURN_NANOS;
    if (free) {
      holder = job;
      holdersRank = rank;
      since = now;
    }
    return free;
  }

  void giveBack(long job) {
    if (holder == job) {
      holder = NOBODY;
    }
  }
}

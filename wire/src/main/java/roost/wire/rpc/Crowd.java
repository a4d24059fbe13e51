package roost.wire.rpc;

/**
 * The callers that wait for a node, as their pings show them. It lets only a few a second put the
 * node on {@link Trial}: the connections of hundreds would keep a late node late for good. See
 * journal/nights-on-600-workers.md. For one thread.
 */
final class Crowd {
  private static final long NANOS_PER_TRIAL = 100_000_000;
  private static final int TRIALS_AT_ONCE = 40;

  /** When the trials allowed so far would have begun, one after the other. */
  private long bookedUntil;

  /** Counts a ping, and returns whether its caller is one too many. */
  boolean join(long now) {
    if (bookedUntil - now >= TRIALS_AT_ONCE * NANOS_PER_TRIAL) {
      return true;
    }
    bookedUntil = Math.max(bookedUntil, now) + NANOS_PER_TRIAL;
    return false;
  }
}

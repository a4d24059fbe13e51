package roost.wire.rpc;

/**
 * How late a ping's answer may be just now. A full uplink delays all who are behind it, so one
 * figure serves the whole process: the worst recent round trip, which fades. Thread-safe.
 */
final class RoundTrips {
  /** The most that load adds to the time in which a death is noticed. */
  private static final long MOST_NANOS = 2_000_000_000;

  private static final int FADES_TIMES_SLOWER = 10;

  private static volatile long fadedAt;

  private RoundTrips() {}

  static synchronized void record(long nanos, long now) {
    // Answers are collected at ticks, so even the quickest takes one.
    long late = Math.min(nanos - 2 * Watchdog.TICK_NANOS, MOST_NANOS);
    fadedAt = Math.max(fadedAt, now + late * FADES_TIMES_SLOWER);
  }

  static long worstNanos(long now) {
    return Math.max(0, fadedAt - now) / FADES_TIMES_SLOWER;
  }
}

package roost.throttle;

/**
 * Repair's share of an uplink whose speed nobody has given. Thread-safe, and handed the time.
 *
 * <p>Beside jobs, repair gets a tenth of the bytes, which needs no speed. But a job that leaves the
 * device mostly idle would starve it that way, so it may have what jobs leave of the slowest such
 * device. It also runs free for 0.7 s in every 10. If it then outruns the jobs by far, they don't
 * want the device, and it stays free.
 *
 * <p>A copy passes two uplinks. The free time follows the wall clock so that it is the same for
 * both. Machines whose clocks disagree only repair more slowly.
 */
final class RepairPace {
  private static final long SECOND = 1_000_000_000;
  private static final long FREE_NANOS = 7 * SECOND / 10;
  private static final long CYCLE_NANOS = 10 * SECOND;
  private static final long WINDOW_NANOS = SECOND / 2;
  private static final int JOB_BYTES_PER_REPAIR_BYTE = 9;

  /**
   * Jobs move bytes in bursts, so rates are averaged over about this time, and a pause is shorter.
   */
  private static final long MEMORY_NANOS = 3 * SECOND;

  /** Well over the number of repairs that run at once, so that crowding a job out is not enough. */
  private static final int OUTRUN_FACTOR = 12;

  /** In bytes a second. Jobs that move less want no device. */
  private static final double TRICKLE = 256 << 10;

  /** In bytes a second: one worker's part of a gigabit that its rack shares. */
  private static final double SLOWEST_UPLINK = 3 << 20;

  private long windowStart;
  private long jobBytesAtStart;
  private long repairBytes;
  private double jobRate;
  private long jobsSeenAt;
  private boolean wanted;
  private long nextTurn;

  /**
   * Returns when repair may move these bytes.
   *
   * @param jobBytes a running total of the device's foreground bytes
   * @param now the monotonic clock
   * @param wallNanos the time since 1970
   */
  synchronized long book(long bytes, boolean urgent, long jobBytes, long now, long wallNanos) {
    if (now - windowStart >= WINDOW_NANOS) {
      endWindow(jobBytes, now);
    }
    repairBytes += bytes;
    long phase = Math.floorMod(wallNanos, CYCLE_NANOS);
    if (!wanted || phase < FREE_NANOS) {
      nextTurn = now;
      return now;
    }
    double rate =
        Math.max(SLOWEST_UPLINK - jobRate, urgent ? jobRate : jobRate / JOB_BYTES_PER_REPAIR_BYTE);
    long turn = Math.min(Math.max(now, nextTurn), now + CYCLE_NANOS - phase);
    nextTurn = turn + (long) (SECOND * (bytes / rate));
    return turn;
  }

  private void endWindow(long jobBytes, long now) {
    long nanos = now - windowStart;
    long moved = jobBytes - jobBytesAtStart;
    double weight = 1 - Math.exp(-(double) nanos / MEMORY_NANOS);
    jobRate += weight * ((double) moved * SECOND / nanos - jobRate);
    // After a long gap the average says nothing of the present, so repair starts free.
    if (moved > 0 && nanos < 2 * CYCLE_NANOS) {
      jobsSeenAt = now;
    }
    wanted =
        now - jobsSeenAt < MEMORY_NANOS
            && jobRate >= TRICKLE
            && OUTRUN_FACTOR * jobRate > (double) repairBytes * SECOND / nanos;
    windowStart = now;
    jobBytesAtStart = jobBytes;
    repairBytes = 0;
  }
}

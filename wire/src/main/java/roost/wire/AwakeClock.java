package roost.wire;

import java.time.Duration;

/**
 * Counts the time for which its owner was running, so that a pause of this process is not blamed on
 * others. The owner shows it a monotonic clock often, and any longer gap counts as one step. One
 * thread at a time advances it, and any may read it.
 */
public final class AwakeClock {
  private final long longestStepNanos;
  private long lastReadingNanos;
  private volatile long nanos;

  /** Starts at zero. */
  public AwakeClock(Duration longestStep, long readingNanos) {
    longestStepNanos = longestStep.toNanos();
    lastReadingNanos = readingNanos;
  }

  /** Returns the time awake. */
  public long advance(long readingNanos) {
    long step = Math.max(0, readingNanos - lastReadingNanos);
    lastReadingNanos += step;
    long now = nanos + Math.min(step, longestStepNanos);
    nanos = now;
    return now;
  }

  public long nanos() {
    return nanos;
  }
}

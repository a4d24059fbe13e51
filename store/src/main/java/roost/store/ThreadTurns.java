package roost.store;

import java.time.Duration;
import java.util.function.Predicate;
import roost.store.disk.Disk;
import roost.wire.AwakeClock;

/**
 * Tells whether virtual threads get their turns. Connections run on them, and all of those stop if
 * enough wait for a disk.
 */
final class ThreadTurns {
  private final Duration interval;
  private final Predicate<Duration> hasAConnectionReadWithin;
  private final AwakeClock awake;
  private volatile long takenAt;

  /** A virtual thread must {@link #take} a turn once in each interval. */
  ThreadTurns(Duration interval, Predicate<Duration> hasAConnectionReadWithin, long now) {
    this.interval = interval;
    this.hasAConnectionReadWithin = hasAConnectionReadWithin;
    awake = new AwakeClock(interval.multipliedBy(2), now);
  }

  void take() {
    takenAt = awake.nanos();
  }

  /** For a platform thread, before each question. */
  void advance(long now) {
    awake.advance(now);
  }

  boolean areLate() {
    return waitNanos() > 3 * interval.toNanos();
  }

  /** Busy connections too can keep one thread from its turn for this long. */
  boolean haveStopped() {
    return waitNanos() > Disk.HUNG_NANOS
        && !hasAConnectionReadWithin.test(Duration.ofNanos(Disk.HUNG_NANOS));
  }

  private long waitNanos() {
    return awake.nanos() - takenAt;
  }
}

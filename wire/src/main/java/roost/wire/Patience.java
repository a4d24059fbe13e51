package roost.wire;

import java.time.Duration;

/** How long one call to the metadata service goes on trying. Times are from the nano clock. */
final class Patience {
  /** A change that only waits for its turn may carry hours of a load, so it waits longer. */
  private static final int PATIENCES_IN_A_QUEUE = 10;

  /** Far longer than a silent member takes to fail: such a one showed life, and got nowhere. */
  private static final Duration STALL = Duration.ofSeconds(15);

  /** Enough for dozens of failovers. It ends a call that fails by itself among sound ones. */
  private static final int MOST_RENEWALS = 100;

  private final long nanos;
  private final long queuesUntil;
  private long start = System.nanoTime();
  private int stalls;
  private int renewals;

  private Patience(Duration length, int timesInAQueue) {
    nanos = length.toNanos();
    queuesUntil = start + (timesInAQueue - 1) * nanos;
  }

  static Patience forRead(Duration length) {
    return new Patience(length, 1);
  }

  static Patience forChange(Duration length) {
    return new Patience(length, PATIENCES_IN_A_QUEUE);
  }

  /** A sick minority must not use it up before a sound member is asked. */
  void memberFailed(long afterNanos, int members) {
    if (afterNanos >= STALL.toNanos() && stalls++ < members / 2) {
      start += afterNanos;
    }
  }

  /** A try has failed while others were served. It may have stood in line behind them. */
  void othersWereServed(long now) {
    if (renewals++ < MOST_RENEWALS) {
      start = now;
    }
  }

  void queued(long now) {
    if (now - queuesUntil < 0) {
      start = now;
    }
  }

  long nanosLeft(long now) {
    return start + nanos - now;
  }

  boolean isOver(long now) {
    return nanosLeft(now) < 0;
  }
}

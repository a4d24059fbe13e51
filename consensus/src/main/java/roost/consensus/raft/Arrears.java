package roost.consensus.raft;

import java.time.Duration;

/**
 * Tells whether a follower has long lacked an entry that is committed. However few it lacks, it is
 * then of no use to a quorum: its link may carry heartbeats and nothing larger. Thread-safe.
 */
final class Arrears {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private long owed = -1;
  private long sinceNanos;

  /** Asked again and again. */
  synchronized boolean areOverdue(long logged, long committed, long nowNanos) {
    // A recovery can take the commit index back.
    if (logged >= owed || committed < owed) {
      owed = committed;
      sinceNanos = nowNanos;
    }
    return nowNanos - sinceNanos > PATIENCE.toNanos();
  }
}

package roost.consensus.raft;

import java.time.Duration;

/**
 * How far a follower's state is behind what the leader has committed. A commit waits only for logs,
 * so a slower machine can fall behind without limit. See journal/lagging-followers.md. Thread-safe.
 */
final class ApplyLag {
  private final Arrears forReads = new Arrears(Duration.ofMillis(50));
  private final Arrears forLeading = new Arrears(Duration.ofSeconds(1));
  private final Replica replica;
  private volatile long leaderCommit;

  ApplyLag(Replica replica) {
    this.replica = replica;
  }

  /** How far the leader had committed when it last wrote. */
  long leaderCommit() {
    return leaderCommit;
  }

  void heard(long committed) {
    leaderCommit = committed;
    var _ = delaysReads();
  }

  /** Whether the leader would answer a read sooner. */
  boolean delaysReads() {
    return isOverdue(forReads);
  }

  /** Whether this member would be slow to take over. */
  boolean isLong() {
    return isOverdue(forLeading);
  }

  private boolean isOverdue(Arrears arrears) {
    return arrears.areOverdue(replica.applied().getIndex(), leaderCommit, System.nanoTime());
  }
}

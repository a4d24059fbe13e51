package roost.consensus.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells whether a leader is stuck: it has logged entries, and applies none. Its disk may hang, or
 * its links may carry heartbeats and nothing larger. Thread-safe.
 */
final class Headway {
  static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final long NANOS_PER_BYTE_ON_A_SLOW_LINK = 1_000_000_000 / (128 << 10);

  private final Map<String, Long> transfersDueNanos = new HashMap<>();
  private long patienceNanos = PATIENCE.toNanos();
  private long lastApplied = -1;
  private long movedNanos;

  /** The end of the log when the wait began, or the next entry if none was waiting. */
  private long awaited = -1;

  private long replicated = -1;

  Headway(long nowNanos) {
    movedNanos = nowNanos;
  }

  /**
   * Slow is not stuck, so a transfer gets the time that its size calls for. Its pieces add up,
   * since each waits in the sockets behind the earlier ones.
   */
  synchronized void sending(String member, long bytes, long nowNanos) {
    long backlogNanos = Math.max(0, transfersDueNanos.getOrDefault(member, nowNanos) - nowNanos);
    transfersDueNanos.put(member, nowNanos + backlogNanos + bytes * NANOS_PER_BYTE_ON_A_SLOW_LINK);
  }

  synchronized void doneSending(String member) {
    transfersDueNanos.remove(member);
  }

  /**
   * A follower that counts now holds more than {@code held}. Only the way to the entries that wait
   * is headway: a leader with a hung disk can go on handing out newer ones.
   */
  synchronized void followerAdvanced(long held, long nowNanos) {
    if (held < awaited && needsFollowers()) {
      movedNanos = nowNanos;
    }
  }

  /** A member has installed a snapshot. */
  synchronized void filled(long nowNanos) {
    if (needsFollowers()) {
      movedNanos = nowNanos;
    }
  }

  /** Told again and again: enough followers for a quorum hold the log up to {@code index}. */
  synchronized void replicatedTo(long index) {
    replicated = index;
  }

  /** If not, only the leader's own part is missing, and feeding a straggler is no headway. */
  private boolean needsFollowers() {
    return replicated < awaited;
  }

  private boolean isTransferring(long nowNanos) {
    return transfersDueNanos.values().stream().anyMatch(due -> due - nowNanos > 0);
  }

  /** Nor is a leader stuck that is busy applying one large entry. */
  synchronized void worked(long nowNanos) {
    movedNanos = nowNanos;
  }

  /** Asked again and again, in every role. */
  synchronized boolean isStuck(boolean leading, long applied, long logged, long nowNanos) {
    boolean moved = applied != lastApplied;
    lastApplied = applied;
    if (moved && leading) {
      patienceNanos = PATIENCE.toNanos();
    }
    if (moved || !leading || applied >= logged) {
      movedNanos = nowNanos;
      awaited = Math.max(logged, applied + 1);
    }
    if (nowNanos - movedNanos <= patienceNanos || (needsFollowers() && isTransferring(nowNanos))) {
      return false;
    }
    // If every leader is this slow, one must be left to finish.
    patienceNanos *= 2;
    movedNanos = nowNanos;
    return true;
  }
}

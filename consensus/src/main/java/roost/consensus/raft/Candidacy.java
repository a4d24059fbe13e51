package roost.consensus.raft;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** When and how a member stands, after elections that came to nothing. Thread-safe. */
final class Candidacy {
  private static final int TERMS_BEFORE_CANVASSING = 2;
  private static final int MOST_DOUBLINGS = 4;
  private static final Duration FIRST_PAUSE = Duration.ofSeconds(1);

  /** Long enough for the others to elect one of themselves. */
  private static final Duration PAUSE_AFTER_BEING_STUCK = Duration.ofSeconds(5);

  /** With the silence that ends a leader, it outlasts the others' first election. */
  private static final Duration PAUSE_WHILE_BEHIND = Duration.ofSeconds(1);

  private long term = -1;
  private int leaderlessTerms;
  private long abstainUntilNanos = System.nanoTime();

  /** Told again and again. */
  synchronized void observe(Role role) {
    if (!role.leader().isEmpty()) {
      leaderlessTerms = 0;
    } else if (term >= 0 && role.term() != term && ++leaderlessTerms > TERMS_BEFORE_CANVASSING) {
      // Slow elections overlap, and spoil each other, until the pauses have outgrown them.
      int doublings = Math.min(leaderlessTerms - TERMS_BEFORE_CANVASSING, MOST_DOUBLINGS);
      abstainFor(ThreadLocalRandom.current().nextLong(FIRST_PAUSE.toNanos() << doublings));
    }
    term = role.term();
  }

  /** Its log is the longest, so it would often be elected again. */
  synchronized void wasStuck() {
    abstainFor(PAUSE_AFTER_BEING_STUCK.toNanos());
  }

  /** As leader it would serve nobody until it had applied all that it has logged. */
  synchronized void isBehindItsLeader() {
    abstainFor(PAUSE_WHILE_BEHIND.toNanos());
  }

  private void abstainFor(long nanos) {
    long now = System.nanoTime();
    abstainUntilNanos = now + Math.max(nanos, abstainUntilNanos - now);
  }

  synchronized boolean abstains() {
    return abstainUntilNanos - System.nanoTime() > 0;
  }

  /** Whether votes may be too slow for Ratis, and call for a {@link Canvass}. */
  synchronized boolean canvasses() {
    return leaderlessTerms >= TERMS_BEFORE_CANVASSING;
  }
}

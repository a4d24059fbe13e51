package roost.consensus.raft;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import roost.wire.Monitors;

/**
 * A leader's evidence that it still leads, for one term. A read starts a round; every append that
 * is sent from then on carries it, and a quorum of answers confirms it, so reads share appends.
 *
 * <p>Ratis's own read index is not used: it skips this check whenever the commit index has not
 * moved since the last one, so a leader that is cut off would serve stale reads.
 */
final class LeaderProof {
  private final long term;
  private final int followersNeeded;
  private final long startNanos = System.nanoTime();
  private final Map<String, Answer> answers = new HashMap<>();
  private final Map<String, Wakeup> senders = new ConcurrentHashMap<>();
  private final Set<String> awaitingCommits = ConcurrentHashMap.newKeySet();
  private final AtomicLong round = new AtomicLong();
  private boolean over;
  private volatile boolean deaf;

  private record Answer(long round, long atNanos, boolean farBehind) {}

  LeaderProof(long term, int quorum) {
    this.term = term;
    this.followersNeeded = quorum - 1;
  }

  long term() {
    return term;
  }

  void addSender(String follower, Wakeup wakeup) {
    senders.put(follower, wakeup);
  }

  void wakeSenders() {
    senders.values().forEach(Wakeup::signal);
  }

  long round() {
    return round.get();
  }

  /** Has an append sent to every follower, and returns the round that those carry. */
  long newRound() {
    long next = round.incrementAndGet();
    wakeSenders();
    return next;
  }

  /** Has an append sent to a follower whose reads wait for it, or to all if it is not known. */
  void tellOfCommits(String follower) {
    Wakeup sender = senders.get(follower);
    if (sender == null) {
      var _ = newRound();
    } else {
      awaitingCommits.add(follower);
      sender.signal();
    }
  }

  /** Whether an append is due for that. It must read the commit index afterwards. */
  boolean takeWishForCommits(String follower) {
    return awaitingCommits.remove(follower);
  }

  /** A follower whose word counts has accepted an append that was sent in this round. */
  synchronized void answered(String follower, long sentInRound, boolean farBehind) {
    Answer last = answers.getOrDefault(follower, new Answer(0, 0, false));
    answers.put(
        follower, new Answer(Math.max(last.round(), sentInRound), System.nanoTime(), farBehind));
    notifyAll();
  }

  /** Whether a quorum followed this leader at some moment after the call began. */
  boolean confirm(Duration patience) throws InterruptedException {
    long asked = newRound();
    Predicate<Answer> confirms = answer -> answer.round() >= asked;
    Monitors.await(this, () -> over || quorum(confirms), patience);
    return quorum(confirms);
  }

  /** Waits while too few followers for a quorum have lately said that they keep up. */
  void awaitQuorumKeepingUp(Duration patience) throws InterruptedException {
    long since = System.nanoTime() - patience.toNanos();
    Predicate<Answer> keepsUp = answer -> !answer.farBehind() && answer.atNanos() - since > 0;
    Monitors.await(this, () -> over || quorum(keepsUp), patience);
  }

  boolean heardFromQuorum(Duration lately) {
    long since = System.nanoTime() - lately.toNanos();
    return startNanos - since > 0 || quorum(answer -> answer.atNanos() - since > 0);
  }

  /** {@link Hearing} found the leader unfit for the rest of this term. */
  void markDeaf() {
    deaf = true;
  }

  boolean isDeaf() {
    return deaf;
  }

  private synchronized boolean quorum(Predicate<Answer> test) {
    return answers.values().stream().filter(test).count() >= followersNeeded;
  }

  synchronized void end() {
    over = true;
    notifyAll();
  }
}

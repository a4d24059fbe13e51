package roost.consensus.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.IOUtils;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberChange;

/**
 * Puts entries in the leader's log, in the order given. With too many in flight, callers wait.
 *
 * <p>One thread does the logging, since an interrupt inside Ratis would close it. It wakes the
 * senders once for all that was queued, so that an append carries many entries.
 */
final class Proposer {
  private static final int LEAST_COST =
      RatisSettings.MOST_PROPOSED_BYTES / RatisSettings.MOST_PROPOSALS;
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int MOST_PER_WAKEUP = 64;

  private final Peers peers;
  private final Engine engine;
  private final Semaphore room = new Semaphore(RatisSettings.MOST_PROPOSED_BYTES, true);
  private final Wakeup wakeup = new Wakeup();

  /** Bounded by {@link #room}. */
  private final Queue<Proposal> queued = new ConcurrentLinkedQueue<>();

  private volatile boolean stopped;

  private record Proposal(
      ByteString entry, LongConsumer onMajority, CompletableFuture<byte[]> result) {
    int cost() {
      return Math.max(LEAST_COST, entry.size());
    }
  }

  Proposer(Peers peers, Engine engine) {
    this.peers = peers;
    this.engine = engine;
  }

  CompletableFuture<byte[]> propose(ByteString entry) {
    return propose(entry, _ -> {});
  }

  /** Completes on a thread of its own, so that no caller's work holds up the log. */
  CompletableFuture<byte[]> propose(ByteString entry, LongConsumer onMajority) {
    Proposal proposal = new Proposal(entry, onMajority, new CompletableFuture<>());
    try {
      if (!room.tryAcquire(proposal.cost(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        return notLogged(peers.self() + " has too many changes in flight");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return notLogged("Interrupted before the change was logged");
    }
    queued.add(proposal);
    wakeup.signal();
    if (stopped) {
      stop();
    }
    return proposal.result();
  }

  private static CompletableFuture<byte[]> notLogged(String why) {
    return CompletableFuture.failedFuture(new RoostException(ErrorCode.NOT_LEADER, why));
  }

  /** Logs a change of membership, and returns its position once it is applied. */
  LogPosition commit(MemberChange change) throws IOException {
    return LogPosition.parseFrom(
        IOUtils.getFromFuture(propose(Replica.entry(change)), () -> "a change of membership"));
  }

  /** Logs some of what is queued. One thread calls it, again and again. */
  void logQueued(Duration longestWait) throws InterruptedException {
    if (queued.isEmpty()) {
      wakeup.await(longestWait);
    }
    LeaderProof proof = null;
    for (int i = 0; i < MOST_PER_WAKEUP; i++) {
      Proposal proposal = queued.poll();
      if (proposal == null) {
        break;
      }
      Role role = engine.role();
      proof = role.proof();
      if (proof == null) {
        fail(proposal, peers.notLeader(role));
      } else {
        var _ = submit(proposal).whenComplete((reply, failure) -> finish(proposal, reply, failure));
      }
    }
    if (proof != null) {
      proof.wakeSenders();
    }
  }

  private CompletableFuture<RaftClientReply> submit(Proposal proposal) {
    try {
      return engine.with(ratis -> ratis.submit(proposal.entry(), proposal.onMajority()));
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void finish(Proposal proposal, RaftClientReply reply, @Nullable Throwable failure) {
    if (failure == null && reply.isSuccess()) {
      room.release(proposal.cost());
      Thread.startVirtualThread(
          () -> proposal.result().complete(reply.getMessage().getContent().toByteArray()));
    } else {
      String message = peers.self() + " stopped leading before the change was confirmed";
      fail(
          proposal,
          new RoostException(
              ErrorCode.OUTCOME_UNKNOWN,
              message,
              failure == null ? reply.getException() : failure));
    }
  }

  private void fail(Proposal proposal, RoostException failure) {
    room.release(proposal.cost());
    Thread.startVirtualThread(() -> proposal.result().completeExceptionally(failure));
  }

  /** Refuses what is queued, and all that comes later. */
  void stop() {
    stopped = true;
    wakeup.signal();
    for (Proposal proposal = queued.poll(); proposal != null; proposal = queued.poll()) {
      fail(proposal, peers.notLeader(Role.STOPPED));
    }
  }
}

package roost.consensus.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.IOUtils;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberChange;

/** Puts entries in the leader's log. With too many in flight, callers wait. */
final class Proposer {
  private static final int LEAST_COST =
      RatisSettings.MOST_PROPOSED_BYTES / RatisSettings.MOST_PROPOSALS;
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Peers peers;
  private final Engine engine;
  private final Semaphore room = new Semaphore(RatisSettings.MOST_PROPOSED_BYTES, true);

  Proposer(Peers peers, Engine engine) {
    this.peers = peers;
    this.engine = engine;
  }

  /** Completes on a thread of its own, so that no caller's work holds up the log. */
  CompletableFuture<byte[]> propose(ByteString entry) {
    int cost = Math.max(LEAST_COST, entry.size());
    try {
      reserve(cost);
    } catch (RoostException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    var _ =
        submit(entry)
            .whenCompleteAsync(
                (reply, failure) -> {
                  room.release(cost);
                  if (failure == null && reply.isSuccess()) {
                    result.complete(reply.getMessage().getContent().toByteArray());
                  } else {
                    result.completeExceptionally(
                        unknown(failure == null ? reply.getException() : failure));
                  }
                },
                Thread::startVirtualThread);
    return result;
  }

  /** Logs a change of membership, and returns its position once it is applied. */
  LogPosition commit(MemberChange change) throws IOException {
    return LogPosition.parseFrom(
        IOUtils.getFromFuture(propose(Replica.entry(change)), () -> "a change of membership"));
  }

  private void reserve(int cost) throws RoostException {
    try {
      if (!room.tryAcquire(cost, PATIENCE.toMillis(), TimeUnit.MILLISECONDS)) {
        throw new RoostException(
            ErrorCode.NOT_LEADER, peers.self() + " has too many changes in flight");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RoostException(ErrorCode.NOT_LEADER, "Interrupted before the change was logged", e);
    }
    Role role = engine.role();
    if (role.reign() == null) {
      room.release(cost);
      throw peers.notLeader(role);
    }
  }

  private CompletableFuture<RaftClientReply> submit(ByteString entry) {
    try {
      return engine.with(ratis -> ratis.submit(entry));
    } catch (IOException | RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private RoostException unknown(Throwable cause) {
    return new RoostException(
        ErrorCode.OUTCOME_UNKNOWN,
        peers.self() + " stopped leading before the change was confirmed",
        cause);
  }
}

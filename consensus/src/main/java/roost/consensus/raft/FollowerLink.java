package roost.consensus.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import roost.consensus.admission.History;
import roost.consensus.admission.Standing;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.LeaderHistory;
import roost.wire.proto.MemberRoute;
import roost.wire.proto.RaftAnswer;
import roost.wire.proto.RaftCall;

/** A leader's appends to one follower. Each answer that counts shows that it still leads. */
final class FollowerLink {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final LeaderState state;
  private final FollowerInfo follower;
  private final String member;
  private final LeaderProof proof;
  private final Peers peers;
  private final Standing standing;
  private final HistoryFile history;
  private final Headway headway;
  private final AtomicLong held = new AtomicLong(RaftLog.INVALID_LOG_INDEX);
  private boolean delivered = true;
  private volatile boolean knowsHistory;
  private volatile long sentNanos = System.nanoTime();

  /**
   * What the follower said.
   *
   * @param reply null if its history has diverged
   */
  record Outcome(@Nullable AppendEntriesReplyProto reply, boolean voter, boolean counts) {}

  FollowerLink(
      LeaderState state,
      FollowerInfo follower,
      LeaderProof proof,
      Peers peers,
      Standing standing,
      HistoryFile history,
      Headway headway) {
    this.history = history;
    this.headway = headway;
    this.state = state;
    this.follower = follower;
    this.member = follower.getId().toString();
    this.proof = proof;
    this.peers = peers;
    this.standing = standing;
  }

  Outcome append(@Nullable TermIndex previous, List<LogEntryProto> entries, long commitIndex)
      throws IOException {
    long round = proof.round();
    sentNanos = System.nanoTime();
    follower.updateLastRpcSendTime(entries.isEmpty());
    RaftCall call = call(previous, entries, commitIndex);
    RaftAnswer answer = entries.isEmpty() ? send(call) : deliver(call);
    if (answer.getDiverged()) {
      return new Outcome(null, answer.getVoter(), false);
    }
    AppendEntriesReplyProto reply =
        AppendEntriesReplyProto.parseFrom(answer.getBody().asReadOnlyByteBuffer());
    boolean counts =
        reply.getResult() != AppendResult.NOT_LEADER
            && standing.counts(proof.term(), member, answer);
    if (counts) {
      follower.updateLastRpcResponseTime();
      proof.answered(member, round, answer.getFarBehind());
      if (reply.getResult() == AppendResult.SUCCESS) {
        noteHeld(lastIndex(previous, entries));
      }
    }
    return new Outcome(reply, answer.getVoter(), counts);
  }

  private void noteHeld(long index) {
    long before = held.getAndAccumulate(index, Math::max);
    if (index > before) {
      headway.followerAdvanced(before, System.nanoTime());
    }
  }

  private static long lastIndex(@Nullable TermIndex previous, List<LogEntryProto> entries) {
    return (previous == null ? -1 : previous.getIndex()) + entries.size();
  }

  /** Entries that have once failed to arrive no longer pass for slow. */
  private RaftAnswer deliver(RaftCall call) throws IOException {
    if (delivered) {
      headway.sending(member, call.getBody().size(), System.nanoTime());
    }
    try {
      delivered = false;
      RaftAnswer answer = send(call);
      delivered = true;
      return answer;
    } finally {
      headway.doneSending(member);
    }
  }

  private RaftAnswer send(RaftCall call) throws IOException {
    try {
      RaftAnswer answer = peers.call(member, MemberMethods.APPEND, call, TIMEOUT);
      knowsHistory = !answer.getDiverged();
      return answer;
    } catch (IOException e) {
      knowsHistory = false;
      throw e;
    }
  }

  /** Says which history this leader has, and if {@code inFull}, how that came about. */
  MemberRoute route(boolean inFull) {
    History own = history.get();
    LeaderHistory.Builder leader =
        LeaderHistory.newBuilder().setName(peers.self()).setTerm(proof.term()).setMark(own.mark());
    if (inFull) {
      leader.setLineage(own.toWire());
    }
    return peers.routeTo(member).toBuilder().setLeader(leader).build();
  }

  private RaftCall call(
      @Nullable TermIndex previous, List<LogEntryProto> entries, long commitIndex) {
    long last = lastIndex(previous, entries);
    AppendEntriesRequestProto request =
        state
            .newAppendEntriesRequestProto(follower, entries, previous, CallId.getAndIncrement())
            .toBuilder()
            // Ratis's figure is one too high when there is no previous entry.
            .setLeaderCommit(Math.min(commitIndex, last))
            .setInitializing(false)
            .clearCommitInfos()
            .build();
    return RaftCall.newBuilder()
        .setRoute(route(!knowsHistory))
        .setBody(Transport.wrap(request))
        .setLeaderCommit(commitIndex)
        .build();
  }

  /**
   * Until interrupted, fills any silence with appends that name no entry, so that a large entry, a
   * slow sync or a snapshot doesn't look like a death to either side.
   */
  void keepAlive(Duration interval) {
    try {
      while (true) {
        Thread.sleep(interval);
        if (System.nanoTime() - sentNanos > interval.toNanos()) {
          tryEmptyAppend();
        }
      }
    } catch (InterruptedException leadershipEnded) {
      Thread.currentThread().interrupt();
    }
  }

  private void tryEmptyAppend() {
    try {
      append(null, List.of(), RaftLog.INVALID_LOG_INDEX);
    } catch (IOException | IllegalStateException e) {
      // The follower is away, or the term is over. The replicator finds out for itself.
    }
  }
}

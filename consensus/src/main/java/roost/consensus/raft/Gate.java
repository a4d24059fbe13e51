package roost.consensus.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import roost.consensus.admission.Standing;
import roost.consensus.storage.MemberFolder;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.LeaderHistory;
import roost.wire.proto.RaftAnswer;
import roost.wire.proto.RaftCall;

/** Checks votes and appends before Ratis sees them, and marks each answer with its standing. */
final class Gate {

  private final Peers peers;
  private final Standing standing;
  private final Replica replica;
  private final Engine engine;
  private final HistoryCheck histories;
  private final Object appending = new Object();
  private final ApplyLag lag;

  Gate(Peers peers, Standing standing, Replica replica, Engine engine) {
    this.peers = peers;
    this.standing = standing;
    this.replica = replica;
    this.engine = engine;
    lag = new ApplyLag(replica);
    histories = new HistoryCheck(peers, standing, engine);
  }

  ApplyLag lag() {
    return lag;
  }

  RaftAnswer vote(RaftCall call) throws IOException {
    RaftAnswer.Builder answer = begin(call);
    RequestVoteRequestProto request =
        RequestVoteRequestProto.parseFrom(call.getBody().asReadOnlyByteBuffer());
    boolean inOwnTerm = !request.getPreVote() && request.getCandidateTerm() == engine.role().term();
    if (!standing.mayVote(call.getUnanimous(), inOwnTerm)) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          peers.self() + " votes only once it has caught up, or in a ballot for a new term");
    }
    return answer.setBody(Transport.wrap(engine.with(ratis -> ratis.vote(request)))).build();
  }

  RaftAnswer append(RaftCall call) throws IOException {
    RaftAnswer.Builder answer = begin(call).setFarBehind(lag.isLong());
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.parseFrom(call.getBody().asReadOnlyByteBuffer());
    LeaderHistory leader = call.getRoute().getLeader();
    if (!Ratis.namesEntries(request) && histories.isShared(leader)) {
      return answer.setBody(Transport.wrap(heartbeat(request))).build();
    }
    synchronized (appending) {
      if (!histories.continues(leader)) {
        return answer.setDiverged(true).build();
      }
      if (request.getLeaderTerm() >= engine.role().term()
          && Divergence.contradicts(request, replica.applied())) {
        engine.requireRecovery(request.getLeaderTerm());
        return answer.setDiverged(true).build();
      }
      AppendEntriesReplyProto reply = engine.with(ratis -> ratis.append(request));
      if (reply.getResult() != AppendResult.NOT_LEADER) {
        lag.heard(call.getLeaderCommit());
      }
      return answer.setBody(Transport.wrap(reply)).build();
    }
  }

  /**
   * It names no entry, so it waits neither for a sync nor for a snapshot's installation. A leader
   * that needs this member would take that wait for its death.
   */
  private AppendEntriesReplyProto heartbeat(AppendEntriesRequestProto request) throws IOException {
    long term = request.getLeaderTerm();
    return engine
        .unlessRestartingIn(term, ratis -> ratis.append(request))
        .orElseGet(
            () ->
                AppendEntriesReplyProto.newBuilder()
                    .setTerm(term)
                    .setResult(AppendResult.SUCCESS)
                    .build());
  }

  /** Goes on from a leader's snapshot, which ends at {@code position}, if this log can't. */
  void install(LeaderHistory leader, MemberFolder.ReplicaFolder staged, TermIndex position)
      throws IOException {
    synchronized (appending) {
      if (!histories.continues(leader)) {
        engine.giveUpHistory(staged);
      } else if (histories.isShared(leader)) {
        engine.install(staged, position);
      }
    }
  }

  /** Takes the standing before the call is served, since admission may come in between. */
  private RaftAnswer.Builder begin(RaftCall call) throws RoostException {
    peers.check(call.getRoute());
    return RaftAnswer.newBuilder()
        .setIncarnation(standing.incarnation())
        .setVoter(standing.voter());
  }
}

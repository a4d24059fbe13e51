package roost.consensus.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.admission.Admission;
import roost.consensus.admission.Standing;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JoinRequest;
import roost.wire.proto.MemberChange;
import roost.wire.proto.MemberMove;
import roost.wire.proto.MemberStatus;

/** Carries out {@link Admission}'s decisions: gets this member admitted, and the group a leader. */
final class AdmissionDriver {
  private static final Logger LOG = LoggerFactory.getLogger(AdmissionDriver.class);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration APPLY_PATIENCE = Duration.ofMillis(200);

  /** A member that is further behind than this, in entries, has not caught up. */
  private static final long TOLERATED_LAG = 1000;

  private final Peers peers;
  private final Standing standing;
  private final Replica replica;
  private final Engine engine;
  private final Gate gate;
  private final Proposer proposer;

  /** However few it lacks, its link may carry heartbeats and nothing larger. */
  private final Arrears arrears = new Arrears(Duration.ofSeconds(5));

  private volatile Set<String> excused = Set.of();
  private volatile Wait wait = new Wait("the other members to answer", false);

  private @Nullable TermIndex admission;
  private CompletableFuture<?> loggingMove = CompletableFuture.completedFuture(true);

  private record Wait(String reason, boolean needsOperator) {}

  AdmissionDriver(
      Peers peers,
      Standing standing,
      Replica replica,
      Engine engine,
      Gate gate,
      Proposer proposer) {
    this.proposer = proposer;
    this.peers = peers;
    this.standing = standing;
    this.replica = replica;
    this.engine = engine;
    this.gate = gate;
  }

  MemberStatus status() throws IOException {
    return engine.with(this::status);
  }

  private MemberStatus status(Ratis ratis) throws IOException {
    Role role = ratis.role();
    TermIndex lastEntry = ratis.lastEntry();
    TermIndex position = replica.applied();
    long applied = position.getIndex();
    Map<String, MemberMove> moves = new HashMap<>(replica.roster().getMovesMap());
    ratis.movesAfter(position).forEach(move -> moves.put(move.getName(), move));
    boolean settled = standing.voter() && !role.leader().isEmpty();
    boolean caughtUp =
        settled && gate.lag().leaderCommit() - applied <= TOLERATED_LAG && !lacksOldEntries(ratis);
    boolean leader = standing.voter() && role.proof() != null;
    Optional<Wait> stuck = stuckOn(role);
    boolean serves = (caughtUp || leader) && stuck.isEmpty();
    String reason =
        stuck.map(Wait::reason).orElse(settled ? entriesFrom(role.leader()) : wait.reason());
    return MemberStatus.newBuilder()
        .setName(peers.self())
        .setLeader(leader)
        .setCaughtUp(serves)
        .setAppliedIndex(applied)
        .setWaitingFor(serves ? "" : reason)
        .setNeedsOperator(stuck.filter(Wait::needsOperator).isPresent())
        .setTerm(role.term())
        .setIncarnation(standing.incarnation())
        .setVoter(standing.voter())
        .setFollows(role.leader())
        .setLastEntry(Positions.toWire(lastEntry))
        .setGroup(peers.group())
        .putAllMoved(peers.moved())
        .putAllMoves(moves)
        .setLineage(ratis.history().toWire())
        .build();
  }

  private boolean lacksOldEntries(Ratis ratis) {
    return arrears.areOverdue(
        ratis.lastEntry().getIndex(), gate.lag().leaderCommit(), System.nanoTime());
  }

  private static String entriesFrom(String leader) {
    return "the entries that it lacks, from " + leader;
  }

  /** What keeps the whole group from serving, as far as this member knows. */
  private Optional<Wait> stuckOn(Role role) {
    return role.leader().isEmpty() ? Optional.of(wait) : Optional.empty();
  }

  RoostException notLeader() {
    Role role = engine.role();
    return stuckOn(role)
        .map(
            stuck ->
                new RoostException(
                    Failure.newBuilder()
                        .setCode(ErrorCode.NOT_LEADER)
                        .setMessage(peers.self() + " waits for " + stuck.reason())
                        .setNeedsOperator(stuck.needsOperator())
                        .build()))
        .orElseGet(() -> peers.notLeader(role));
  }

  /** Lets elections go ahead without these members. */
  void excuse(Set<String> members) {
    excused = members;
  }

  Admission.Step decide(Set<String> without) throws IOException {
    return Admission.decide(peers.names(), peers.group(), seek(), without);
  }

  private List<MemberStatus> seek() throws IOException {
    List<MemberStatus> answers = survey();
    return !standing.voter() && new Whereabouts(peers).seek(answers) ? survey() : answers;
  }

  private List<MemberStatus> survey() throws IOException {
    List<MemberStatus> answers = new ArrayList<>(peers.statuses());
    answers.add(status());
    return answers;
  }

  /** Does what is due. One thread calls it, again and again. */
  void step() throws IOException, InterruptedException {
    // Its clock must run while nobody asks for the status, too.
    engine.with(this::lacksOldEntries);
    Role role = engine.role();
    settleAddresses(role);
    String leader = role.leader();
    Admission.Step step = leader.isEmpty() ? decide(excused) : new Admission.Follow(leader);
    boolean candidate = step instanceof Admission.Restart restart && isCandidateIn(restart);
    if (!candidate) {
      standing.standBefore(Map.of());
    }
    switch (step) {
      case Admission.Follow follow -> join(follow.leader());
      case Admission.AwaitElection _ -> await("the voters to elect a leader");
      case Admission.AwaitMembers members -> await(members.reason(), members.needOperator());
      case Admission.AwaitChoice choice -> await(choice.reason(), true);
      case Admission.Restart restart -> {
        await(
            "every member to vote for "
                + restart.candidate()
                + ", whose log is the most up to date");
        if (candidate) {
          standing.standBefore(restart.electorate());
          engine.with(Ratis::standNow);
        }
      }
    }
  }

  /** Only this member knows of its recovery, so it stands though another's log has drawn level. */
  private boolean isCandidateIn(Admission.Restart restart) {
    return restart.candidate().equals(peers.self())
        || restart.electorate().size() < peers.names().size();
  }

  /** Under a leader only the log says where members are, so the leader logs where it found them. */
  private void settleAddresses(Role role) {
    if (role.proof() != null && loggingMove.isDone()) {
      List<MemberMove> moves = peers.unloggedMoves();
      if (moves.isEmpty()) {
        peers.forgetSightings();
      } else {
        loggingMove =
            proposer.propose(
                Replica.entry(MemberChange.newBuilder().setMove(moves.getFirst()).build()));
      }
    } else if (!role.leader().isEmpty() && !role.leader().equals(peers.self())) {
      peers.forgetSightings();
    }
  }

  private void join(String leader) throws InterruptedException {
    if (standing.voter()) {
      wait = new Wait("a leader", false);
      return;
    }
    if (admission == null) {
      JoinRequest request =
          JoinRequest.newBuilder()
              .setRoute(peers.routeTo(leader))
              .setName(peers.self())
              .setIncarnation(standing.incarnation())
              .setMark(engine.history().mark())
              .build();
      try {
        admission =
            Positions.fromWire(peers.call(leader, MemberMethods.JOIN, request, JOIN_TIMEOUT));
      } catch (RoostException e) {
        await(leader + " to admit it: " + e.getMessage());
        return;
      }
    }
    await(entriesFrom(leader));
    // A snapshot brings the entry without the leader's term, which comes with the next append.
    if (replica.awaitApplied(admission, APPLY_PATIENCE)
        && engine.role().term() >= admission.getTerm()) {
      standing.admit();
      LOG.info("{} has caught up, and votes from {} on", peers.self(), admission);
    }
  }

  private void await(String what) {
    await(what, false);
  }

  private void await(String what, boolean needsOperator) {
    if (!what.equals(wait.reason())) {
      wait = new Wait(what, needsOperator);
      LOG.info("{} waits for {}", peers.self(), what);
    }
  }
}

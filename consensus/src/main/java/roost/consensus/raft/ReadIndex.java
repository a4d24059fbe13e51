package roost.consensus.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.IOUtils;
import roost.wire.Flights;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberRoute;

/**
 * Finds how far a member must have applied before it may answer a read. If a {@link RollCall}
 * fails, the leader asks all its followers, and any quorum of them will do.
 */
final class ReadIndex {
  /** Short enough for a client to hear a refusal before it gives up on this member. */
  static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Peers peers;
  private final Engine engine;
  private final RollCall rollCall;

  /** A question that has been sent is too old for a read that arrives later. */
  private final Flights<CompletableFuture<TermIndex>> questions =
      new Flights<>(1, Integer.MAX_VALUE, (reads, _) -> askFor(reads));

  ReadIndex(Peers peers, Engine engine) {
    this.peers = peers;
    this.engine = engine;
    rollCall = new RollCall(peers, engine);
  }

  TermIndex find() throws IOException, InterruptedException {
    Optional<TermIndex> agreed = rollCall.readIndex();
    if (agreed.isPresent()) {
      return agreed.orElseThrow();
    }
    Role role = engine.role();
    return role.proof() == null ? askInBatch() : confirm(role);
  }

  LogPosition serve(MemberRoute route) throws RoostException, InterruptedException {
    peers.check(route);
    return Positions.toWire(
        route.hasRoll() ? rollCall.answer(route.getRoll()) : confirm(engine.role()));
  }

  private TermIndex confirm(Role role) throws RoostException, InterruptedException {
    LeaderProof proof = role.proof();
    if (proof == null || !proof.confirm(PATIENCE)) {
      throw peers.notLeader(engine.role());
    }
    return TermIndex.valueOf(role.term(), role.commitIndex());
  }

  private TermIndex askInBatch() throws IOException {
    CompletableFuture<TermIndex> read = new CompletableFuture<>();
    questions.add(read);
    return IOUtils.getFromFuture(read, () -> "the read index");
  }

  private void askFor(List<CompletableFuture<TermIndex>> reads) {
    try {
      TermIndex index = askLeader();
      reads.forEach(read -> read.complete(index));
    } catch (RoostException | RuntimeException e) {
      reads.forEach(read -> read.completeExceptionally(e));
    }
  }

  private TermIndex askLeader() throws RoostException {
    Role role = engine.role();
    if (role.leader().isEmpty()) {
      throw peers.notLeader(role);
    }
    return Positions.fromWire(
        peers.call(
            role.leader(), MemberMethods.READ_INDEX, peers.routeTo(role.leader()), PATIENCE));
  }
}

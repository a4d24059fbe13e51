package roost.consensus.raft;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.notary.Panels;
import roost.wire.proto.MemberChange;
import roost.wire.proto.Panel;
import roost.wire.proto.Seating;

/**
 * Retires the panel of notaries that a leader of release 3ae707c4 has left in the log. Members of
 * that release trust it, so it is kept up to date until its leaving has committed.
 */
final class PanelKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(PanelKeeper.class);

  private final Peers peers;
  private final Replica replica;
  private final Engine engine;
  private final Proposer proposer;

  private volatile long dismissedInTerm = -1;
  private long seatedTerm = -1;

  /** The last in the leader's log, or the one that it is logging. */
  private Seating seating = Seating.getDefaultInstance();

  private CompletableFuture<?> logging = CompletableFuture.completedFuture(true);

  PanelKeeper(Peers peers, Replica replica, Engine engine, Proposer proposer) {
    this.peers = peers;
    this.replica = replica;
    this.engine = engine;
    this.proposer = proposer;
  }

  /** What this member waits for, if it leads and lacks both a fourth member and its notaries. */
  Optional<String> obstacle() {
    List<String> awaited = awaited();
    return awaited.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a fourth metadata node, or the workers %s. If they are lost, run `roost meta recover`"
                .formatted(String.join(", ", awaited)));
  }

  /**
   * On an operator's order, goes on without a panel that is such an obstacle. Returns the awaited.
   */
  List<String> dismissIfAwaited() {
    long term = engine.role().term();
    List<String> awaited = awaited();
    if (!awaited.isEmpty()) {
      dismissedInTerm = term;
    }
    return awaited;
  }

  private List<String> awaited() {
    FourthCopy copy = engine.role().fourthCopy();
    return copy == null ? List.of() : copy.awaited();
  }

  /** Does what is due. One thread calls it, again and again. */
  void step() throws IOException {
    Role role = engine.role();
    FourthCopy copy = role.fourthCopy();
    if (copy == null) {
      return;
    }
    if (seatedTerm != copy.term()) {
      // An earlier term's proposal could still enter this term's log.
      if (!logging.isDone()) {
        return;
      }
      seating = engine.with(Ratis::lastSeating);
      seatedTerm = copy.term();
    }

    Optional<Seating> next = Optional.empty();
    if (dismissedInTerm == copy.term()) {
      dismissedInTerm = -1;
      LOG.warn("{} goes on without its notaries, on an operator's order", peers.self());
      seating = Seating.getDefaultInstance();
    } else if (role.proof() != null && logging.isDone() && peers.group() != 0) {
      next =
          seating.equals(replica.roster().getSeating())
              ? Panels.next(seating, Panel.getDefaultInstance())
              : Optional.of(seating);
    }
    seating = next.orElse(seating);
    copy.seat(seating.getSitting(), Panels.namedBy(seating));
    next.ifPresent(this::log);
  }

  private void log(Seating next) {
    if (next.getChangeCase() == Seating.ChangeCase.CHANGE_NOT_SET) {
      LOG.info("The notaries are retired");
    }
    logging = proposer.propose(Replica.entry(MemberChange.newBuilder().setSeating(next).build()));
  }
}

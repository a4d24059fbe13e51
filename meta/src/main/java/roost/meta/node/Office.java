package roost.meta.node;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import roost.meta.MetaState;
import roost.meta.leader.Controller;
import roost.wire.RoostException;
import roost.wire.proto.GroupLocation;

/** Holds this node's term while it leads, and makes sure that it still does. Thread-safe. */
final class Office {
  private final Proposer proposer;
  private final MetaState state;
  private final Controller.Settings settings;
  private volatile @Nullable Term term;

  Office(Proposer proposer, MetaState state, Controller.Settings settings) {
    this.proposer = proposer;
    this.state = state;
    this.settings = settings;
  }

  void lead() {
    follow();
    Controller controller =
        new Controller(
            state.topology(),
            settings,
            () -> System.nanoTime() / 1_000_000,
            new SplittableRandom());
    Term next = new Term(controller, proposer);
    next.start();
    term = next;
  }

  void follow() {
    Term last = term;
    term = null;
    if (last != null) {
      last.close();
    }
  }

  /** A follower has no hints to add. */
  GroupLocation withHints(GroupLocation location) {
    Term current = term;
    return current == null ? location : current.call(leader -> leader.withHints(location));
  }

  Term term() throws RoostException {
    Term current = term;
    if (current == null) {
      throw proposer.log().notLeader();
    }
    return current;
  }

  /** Fails with NOT_LEADER unless a quorum still follows this node. */
  void confirm() throws RoostException {
    proposer.log().readLatest().close();
    term();
  }
}

package roost.consensus.raft;

import java.io.IOException;
import roost.consensus.admission.History;
import roost.consensus.admission.Standing;
import roost.wire.RoostException;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.LeaderHistory;
import roost.wire.proto.LogPosition;

/** Compares a leader's history with this member's, before Raft hears anything of that leader. */
record HistoryCheck(Peers peers, Standing standing, Engine engine) {
  boolean isShared(LeaderHistory leader) {
    return leader.getMark() == engine.history().mark();
  }

  /**
   * Returns whether Raft may go on with this log. If not, the leader's snapshot must replace it.
   * Stops the member if nothing allows that.
   */
  boolean continues(LeaderHistory leader) throws IOException {
    if (isShared(leader)) {
      return true;
    }
    if (!leader.hasLineage()) {
      throw new RoostException(ErrorCode.UNAVAILABLE, peers.self() + " asks for the history");
    }
    History theirs = History.of(leader.getLineage());
    History own = engine.history();
    LogPosition last = Positions.toWire(engine.with(Ratis::lastEntry));
    History.Fate fate = own.fateUnder(theirs, last);
    if (leader.getTerm() < engine.role().term()
        && (fate == History.Fate.CONTINUED || own.cameFrom(theirs))) {
      // Raft refuses it, and so tells it of the later term.
      return true;
    }
    if (fate == History.Fate.CONTINUED) {
      engine.with(ratis -> ratis.adopt(theirs, leader.getTerm()));
      return true;
    }
    boolean overlooked = own.wasOverlookedBy(theirs, Positions.toWire(engine.with(Ratis::applied)));
    if (fate != History.Fate.GIVEN_UP || overlooked) {
      // A leader that was paused or cut off must cost nobody their data or their process.
      requireQuorum(leader);
    }
    // A voter's process has outlived the leader's start, so it voted in that or was given up.
    if (overlooked || (fate == History.Fate.RIVAL && !standing.voter())) {
      throw engine.stop(Divergence.ofRival(leader.getName()));
    }
    return false;
  }

  private void requireQuorum(LeaderHistory leader) throws RoostException {
    String name = leader.getName();
    LogPosition confirmed =
        peers.call(name, MemberMethods.READ_INDEX, peers.routeTo(name), ReadIndex.PATIENCE);
    if (confirmed.getTerm() != leader.getTerm()) {
      throw new RoostException(ErrorCode.UNAVAILABLE, name + " has begun another term");
    }
  }
}

package roost.consensus.raft;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import roost.consensus.admission.Admission;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberMove;
import roost.wire.proto.MemberStatus;

/**
 * Finds moved members for one that has just started, and has no leader. A member's own state may
 * lack a move, since none is replayed without one. And an operator may have moved a member back, by
 * its files alone.
 */
record Whereabouts(Peers peers) {
  private static final Comparator<MemberStatus> BEST_LOG_LAST =
      Comparator.comparing(member -> Positions.fromWire(member.getLastEntry()));

  /**
   * Goes by the best log, which is the one that will go on. Returns whether an address has changed.
   *
   * @param answers the statuses of the members that answered, this one included
   */
  boolean seek(List<MemberStatus> answers) throws RoostException {
    List<MemberStatus> present =
        answers.stream()
            .filter(member -> Admission.sameGroup(peers.group(), member.getGroup()))
            .toList();
    boolean changed = false;
    for (MemberMove move :
        present.stream().max(BEST_LOG_LAST).orElseThrow().getMovesMap().values()) {
      String name = move.getName();
      Optional<MemberStatus> answer =
          present.stream().filter(member -> member.getName().equals(name)).findAny();
      String address = locate(move, answer);
      changed |= !address.equals(peers.address(name));
      peers.find(name, address);
    }
    return changed;
  }

  private String locate(MemberMove move, Optional<MemberStatus> answer) throws RoostException {
    String name = move.getName();
    String logged = peers.addressAfter(move);
    String configured = peers.configured(name);
    boolean answersThere =
        answer.isPresent() && peers.address(name).equals(logged) && !name.equals(peers.self());
    if (answersThere || logged.equals(configured)) {
      return logged;
    }
    Optional<MemberStatus> atConfigured = peers.status(name, configured);
    if (atConfigured.isPresent()) {
      return hasMovedBack(atConfigured.get(), move) ? configured : logged;
    }
    if (peers.status(name, logged).isPresent()) {
      return logged;
    }
    if (name.equals(peers.self())) {
      throw new RoostException(ErrorCode.UNAVAILABLE, name + " does not answer at its address yet");
    }
    return peers.sighting(name).orElse(logged);
  }

  /** The node that was replaced there never got the move. Its successor has it, or starts empty. */
  private static boolean hasMovedBack(MemberStatus found, MemberMove move) {
    return move.equals(found.getMovesMap().get(move.getName()))
        || found.getLastEntry().getIndex() < 0;
  }
}

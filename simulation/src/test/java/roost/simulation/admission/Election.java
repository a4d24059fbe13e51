package roost.simulation.admission;

import static roost.simulation.world.World.MILLI;

import java.util.Optional;
import roost.consensus.admission.Ballot;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.proto.LogPosition;

/** One candidacy. Each request asks for the ballot anew, as the product's transport does. */
final class Election {
  private final Peer candidate;
  private final World world;
  private final long term;
  private final LogPosition last;
  private int votes = 1;

  Election(Peer candidate) {
    this.candidate = candidate;
    world = candidate.node.world;
    term = candidate.folder.term;
    last = candidate.folder.last();
  }

  void start() {
    for (String member : candidate.others()) {
      candidate.node.after(world.between(MILLI / 10, 100 * MILLI), () -> ask(member));
    }
  }

  private void ask(String member) {
    Ballot ballot = candidate.standing.ballot(term, false);
    if (ballot == null ? candidate.standing.voter() : ballot.electorate().containsKey(member)) {
      candidate.<Peer.Answer>call(
          member,
          Peer.TIMEOUT,
          (other, reply) ->
              reply.accept(other.vote(candidate.node.name, term, last, ballot != null)),
          answer -> hear(member, answer, ballot));
    }
  }

  private void hear(String member, Peer.Answer answer, Ballot ballot) {
    if (answer == null || !answer.accepted()) {
      candidate.observe(answer == null ? 0 : answer.term());
      Optional.ofNullable(ballot).ifPresent(Ballot::refuse);
    } else if (ballot == null) {
      count(member, answer, RarePath.ORDINARY_ELECTION);
    } else {
      ballot.grant(member, answer.standing().getIncarnation());
      var _ =
          ballot
              .won()
              .thenAccept(
                  won -> candidate.node.after(0, () -> conclude(member, answer, ballot, won)));
    }
  }

  private void conclude(String member, Peer.Answer answer, Ballot ballot, boolean won) {
    if (won) {
      candidate.standing.elected(term, ballot);
      count(member, answer, RarePath.UNANIMOUS_ELECTION);
    }
  }

  private void count(String member, Peer.Answer answer, RarePath kind) {
    if (candidate.folder.term != term) {
      return;
    }
    if (candidate.group.hasDied(member, answer)) {
      world.reach(RarePath.VOTE_OF_DEAD_INCARNATION_COUNTED);
    }
    if (++votes == Peer.QUORUM) {
      world.reach(kind);
      candidate.group.elected(candidate);
      candidate.reign = new Reign(candidate);
    }
  }
}

package roost.consensus.admission;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.RaftAnswer;

/** Whether this incarnation is a voter, and whose word it takes. See {@link Admission}. */
public final class Standing {
  private final String name;
  private final long incarnation;
  private volatile boolean voter;
  private Map<String, Long> electorate = Map.of();
  private @Nullable Round round;

  private volatile Mandate mandate = new Mandate(-1, Map.of());

  private record Round(long term, boolean preVote, Ballot ballot) {}

  private record Mandate(long term, Map<String, Long> electorate) {}

  public Standing(String name, long incarnation) {
    this.name = name;
    this.incarnation = incarnation;
  }

  public long incarnation() {
    return incarnation;
  }

  public boolean voter() {
    return voter;
  }

  public void admit() {
    voter = true;
  }

  /**
   * Whether this member may consider a request for its vote. A ballot must open a new term: Raft
   * would repeat a vote for the same name, and a candidate that has forgotten winning a term would
   * then win it again, and log other entries in the places of its first ones.
   *
   * @param inOwnTerm false for an earlier term too, which Raft refuses and so tells of the later
   *     one
   */
  public boolean mayVote(boolean unanimous, boolean inOwnTerm) {
    return unanimous ? !inOwnTerm : voter;
  }

  /** From now on, this member's elections need all these votes. None means ordinary elections. */
  public synchronized void standBefore(Map<String, Long> newElectorate) {
    if (!electorate.equals(newElectorate)) {
      electorate = newElectorate;
      round = null;
    }
  }

  /** The ballot that a round's vote requests share, or null in an ordinary election. */
  public synchronized @Nullable Ballot ballot(long term, boolean preVote) {
    if (electorate.isEmpty()) {
      return null;
    }
    if (round == null
        || round.term() != term
        || round.preVote() != preVote
        // Pre-votes repeat a term, and may be asked again.
        || (preVote && round.ballot().won().isDone())) {
      round = new Round(term, preVote, new Ballot(name, electorate));
    }
    return round.ballot();
  }

  public void elected(long term, Ballot ballot) {
    mandate = new Mandate(term, ballot.electorate());
  }

  /**
   * Whether a leader may count an answer: it is from a voter, or from an incarnation that voted in
   * the unanimous election of this term, and so can't have forgotten a later one.
   */
  public boolean counts(long term, String member, RaftAnswer answer) {
    Mandate given = mandate;
    return answer.getVoter()
        || (given.term() == term
            && Objects.equals(given.electorate().get(member), answer.getIncarnation()));
  }
}

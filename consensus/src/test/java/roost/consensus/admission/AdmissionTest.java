package roost.consensus.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.RaftAnswer;

class AdmissionTest {
  private static final List<String> FIVE = List.of("a", "b", "c", "d", "e");

  private static MemberStatus.Builder member(String name, long term, long index) {
    return MemberStatus.newBuilder()
        .setName(name)
        .setIncarnation(name.charAt(0))
        .setGroup(index < 0 ? 0 : 7)
        .setLastEntry(LogPosition.newBuilder().setTerm(term).setIndex(index));
  }

  private static MemberStatus.Builder empty(String name) {
    return member(name, 0, -1);
  }

  private static MemberStatus.Builder voter(String name) {
    return member(name, 1, 5).setVoter(true);
  }

  private static Admission.Step decide(Set<String> excused, MemberStatus.Builder... answers) {
    return Admission.decide(
        FIVE, 7, Stream.of(answers).map(MemberStatus.Builder::build).toList(), excused);
  }

  @Test
  void aLeaderIsFollowed() {
    assertThat(decide(Set.of(), empty("a"), voter("b").setFollows("b")))
        .isEqualTo(new Admission.Follow("b"));
  }

  @Test
  void threeVotersElectAsUsual() {
    assertThat(decide(Set.of(), empty("a"), voter("b").setFollows("e"), voter("c"), voter("d")))
        .isEqualTo(new Admission.AwaitElection());
  }

  @Test
  void fourWithTwoVotersWaitForTheFifth() {
    assertThat(decide(Set.of(), member("a", 1, 5), member("b", 1, 5), voter("c"), voter("d")))
        .isEqualTo(new Admission.AwaitMembers(List.of("e"), List.of(), "", true));
  }

  @Test
  void theLatestTermThenTheLongestLogThenTheFirstNameStands() {
    assertThat(
            decide(
                Set.of(),
                member("e", 2, 9),
                member("a", 1, 50),
                member("b", 2, 8),
                empty("c"),
                member("d", 2, 9)))
        .isEqualTo(
            new Admission.Restart("d", Map.of("a", 97L, "b", 98L, "c", 99L, "d", 100L, "e", 101L)));
  }

  @Test
  void aFullStartThatWasCutShortIsNoRivalOfARecovery() {
    assertThat(fullStartAfterACut(false)).isInstanceOf(Admission.Restart.class);
  }

  @Test
  void norIsARecoveryThatWasCutShort() {
    assertThat(fullStartAfterACut(true)).isInstanceOf(Admission.Restart.class);
  }

  @Test
  void norIsItWhenThreeRecoverAgain() {
    LogPosition parted = member("a", 1, 5).getLastEntry();
    History cut = History.UNMARKED.then(1, parted, History.Kind.FORCED);
    History later = History.UNMARKED.then(3, parted, History.Kind.FORCED);

    assertThat(
            decide(
                Set.of("d", "e"),
                member("a", 2, 6).setLineage(cut.toWire()),
                member("b", 9, 20).setLineage(later.toWire()),
                member("c", 9, 20).setLineage(later.toWire())))
        .isInstanceOf(Admission.Restart.class);
  }

  @Test
  void unlessItHasEntriesThatTheOtherGaveUp() {
    History cut = History.UNMARKED.then(1, member("a", 1, 7).getLastEntry(), History.Kind.FORCED);
    History other = History.UNMARKED.then(3, member("b", 1, 5).getLastEntry(), History.Kind.FORCED);

    assertThat(
            decide(
                Set.of(),
                member("a", 2, 8).setLineage(cut.toWire()),
                member("b", 9, 20).setLineage(other.toWire()),
                empty("c"),
                empty("d"),
                empty("e")))
        .isInstanceOf(Admission.AwaitChoice.class);
  }

  /** Only a has its ballot's first entry. The others then recovered without it. */
  private static Admission.Step fullStartAfterACut(boolean ofRecovery) {
    LogPosition parted = member("a", 1, 5).getLastEntry();
    return decide(
        Set.of(),
        member("a", 2, 6)
            .setLineage(
                History.UNMARKED
                    .then(1, parted, ofRecovery ? History.Kind.FORCED : History.Kind.FULL)
                    .toWire()),
        member("b", 9, 20)
            .setLineage(History.UNMARKED.then(3, parted, History.Kind.FORCED).toWire()),
        empty("c"),
        empty("d"),
        empty("e"));
  }

  @Test
  void anOperatorCanExcuseOnlyAMinority() {
    assertThat(decide(Set.of("d", "e"), empty("a"), member("b", 1, 1), empty("c")))
        .isEqualTo(new Admission.Restart("b", Map.of("a", 97L, "b", 98L, "c", 99L)));
    assertThat(decide(Set.of("c", "d", "e"), empty("a"), member("b", 1, 1)))
        .isEqualTo(new Admission.AwaitMembers(List.of("c", "d", "e"), List.of(), "", false));
  }

  @Test
  void aMemberThatIsCutOffAdvisesNoRecovery() {
    assertThat(
            List.of(
                decide(Set.of(), voter("a")),
                decide(Set.of("d", "e"), empty("a"), empty("b"), voter("c").setFollows("e"))))
        .map(step -> ((Admission.AwaitMembers) step).reason())
        .containsExactly(
            "b, c, d, e to answer. If they are running, this node is cut off from them",
            "its link to e, which leads");
  }

  @Test
  void aChoiceOfHistoriesNamesTheWayThatGivesNothingUpFirst() {
    assertThat(new Admission.AwaitChoice("d", List.of("a")).reason())
        .containsSubsequence("If any node is down, start it first", "give up");
  }

  @Test
  void aMemberOfAnotherGroupIsAbsentEvenIfItLeads() {
    assertThat(
            decide(
                Set.of(),
                voter("a"),
                empty("b"),
                empty("c"),
                empty("d"),
                voter("e").setGroup(8).setFollows("e")))
        .isEqualTo(new Admission.AwaitMembers(List.of("e"), List.of("e"), "", true));
  }

  @Test
  void aBallotNeedsEveryVoteFromTheSurveyedIncarnations() {
    Map<String, Long> electorate = Map.of("a", 1L, "b", 2L, "c", 3L);
    Ballot won = new Ballot("a", electorate);
    won.grant("b", 2);
    assertThat(won.won()).isNotDone();
    won.grant("c", 3);
    assertThat(won.won()).isCompletedWithValue(true);

    Ballot restarted = new Ballot("a", electorate);
    restarted.grant("b", 2);
    restarted.grant("c", 4);
    assertThat(restarted.won()).isCompletedWithValue(false);
  }

  @Test
  void noMemberVotesInABallotForTheTermThatItIsIn() {
    Standing member = new Standing("b", 2);
    assertThat(member.mayVote(true, false)).isTrue();
    assertThat(member.mayVote(true, true)).isFalse();
    assertThat(member.mayVote(false, false)).isFalse();

    member.admit();
    assertThat(member.mayVote(true, true)).isFalse();
    assertThat(member.mayVote(false, true)).isTrue();
  }

  @Test
  void aNewIncarnationCountsOnlyInTheTermThatItVotedFor() {
    Standing leader = new Standing("a", 1);
    RaftAnswer answer = RaftAnswer.newBuilder().setIncarnation(2).build();
    assertThat(leader.counts(5, "b", answer)).isFalse();
    assertThat(leader.counts(5, "b", answer.toBuilder().setVoter(true).build())).isTrue();

    leader.elected(5, new Ballot("a", Map.of("a", 1L, "b", 2L)));
    assertThat(leader.counts(5, "b", answer)).isTrue();
    assertThat(leader.counts(6, "b", answer)).isFalse();
    assertThat(leader.counts(5, "b", answer.toBuilder().setIncarnation(3).build())).isFalse();
  }
}

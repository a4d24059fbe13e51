package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.consensus.raft.Hearing.Outcome.ANSWERED;
import static roost.consensus.raft.Hearing.Outcome.AWAY;
import static roost.consensus.raft.Hearing.Outcome.STALLED;
import static roost.consensus.raft.Hearing.pointToThisEnd;

import java.util.List;
import org.junit.jupiter.api.Test;

class HearingTest {
  @Test
  void twoStallsAndNoAnswerPointToTheLeader() {
    assertThat(pointToThisEnd(List.of(STALLED, STALLED, AWAY, AWAY))).isTrue();
  }

  @Test
  void oneAnswerClearsIt() {
    assertThat(pointToThisEnd(List.of(STALLED, STALLED, STALLED, ANSWERED))).isFalse();
  }

  @Test
  void oneSickFollowerDoesNotDeposeIt() {
    assertThat(pointToThisEnd(List.of(STALLED, AWAY, AWAY, AWAY))).isFalse();
    assertThat(pointToThisEnd(List.of())).isFalse();
  }
}

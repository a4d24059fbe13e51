package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowVoteTest extends LoneMember {
  private static final Duration LONGER_THAN_AN_ELECTION = Duration.ofSeconds(2);

  @ParameterizedTest(name = "in a ballot: {0}")
  @ValueSource(booleans = {true, false})
  void votesThatWaitForASlowDiskStillElect(boolean ballot) throws Exception {
    beforeVote =
        request -> {
          if (!request.getPreVote()) {
            LockSupport.parkNanos(LONGER_THAN_AN_ELECTION.toNanos());
          }
        };
    ratis = startRatis();
    if (ballot) {
      standing.standBefore(Map.of(NAME, standing.incarnation(), "b", 0L, "c", 0L));
      assertThat(ratis.standNow()).isTrue();
    } else {
      standing.admit();
    }

    while (!leadsWithin(Duration.ofMillis(50))) {
      ratis.watchElections();
    }

    assertThat(ratis.log().getLastCommittedIndex()).isEqualTo(10);
  }
}

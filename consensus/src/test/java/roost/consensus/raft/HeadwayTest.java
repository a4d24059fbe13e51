package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeadwayTest {
  private final Headway headway = new Headway(0);

  @Test
  void onlyTheTimeWithEntriesWaitingCounts() {
    assertThat(stuckAt(0, 5, 5)).isFalse();
    assertThat(stuckAt(100, 5, 5)).isFalse();
    assertThat(stuckAt(109, 5, 7)).isFalse();
    assertThat(stuckAt(110, 6, 7)).isFalse();
    assertThat(stuckAt(119, 6, 7)).isFalse();
    assertThat(stuckAt(121, 6, 7)).isTrue();
  }

  @Test
  void aLargeTransferGetsTheTimeOfASlowLink() {
    assertThat(stuckAt(0, 5, 6)).isFalse();
    headway.sending("b", 4 << 20, 0);

    assertThat(stuckAt(30, 5, 6)).isFalse();
    assertThat(stuckAt(33, 5, 6)).isTrue();
  }

  @Test
  void aSmallPieceWaitsBehindTheLargeOnesBeforeIt() {
    assertThat(stuckAt(0, 5, 6)).isFalse();
    headway.sending("b", 4 << 20, 0);
    headway.sending("b", 100, Duration.ofSeconds(11).toNanos());

    assertThat(stuckAt(30, 5, 6)).isFalse();
    assertThat(stuckAt(33, 5, 6)).isTrue();
  }

  @Test
  void patienceDoublesUntilALeaderGetsOn() {
    assertThat(stuckAt(0, 5, 6)).isFalse();
    assertThat(stuckAt(11, 5, 6)).isTrue();
    assertThat(stuckAt(30, 5, 7)).isFalse();
    assertThat(stuckAt(32, 5, 7)).isTrue();

    assertThat(stuckAt(40, 6, 7)).isFalse();
    assertThat(stuckAt(51, 6, 7)).isTrue();
  }

  @Test
  void onlyAFollowersWayToTheWaitingEntriesIsHeadway() {
    assertThat(stuckAt(0, 5, 100)).isFalse();
    headway.followerAdvanced(50, Duration.ofSeconds(9).toNanos());
    assertThat(stuckAt(18, 5, 200)).isFalse();

    headway.followerAdvanced(100, Duration.ofSeconds(18).toNanos());
    assertThat(stuckAt(20, 5, 200)).isTrue();
  }

  @Test
  void feedingAMemberThatNoQuorumNeedsIsNoHeadway() {
    assertThat(stuckAt(0, 90, 100)).isFalse();
    headway.replicatedTo(100);

    long later = Duration.ofSeconds(9).toNanos();
    headway.followerAdvanced(50, later);
    headway.filled(later);
    headway.sending("b", 4 << 20, later);

    assertThat(stuckAt(11, 90, 100)).isTrue();
  }

  @Test
  void aLargeEntryAfterALullGetsItsTime() {
    headway.replicatedTo(5);
    assertThat(stuckAt(0, 5, 5)).isFalse();
    headway.sending("b", 4 << 20, 0);

    assertThat(stuckAt(30, 5, 6)).isFalse();
  }

  private boolean stuckAt(long second, long applied, long logged) {
    return headway.isStuck(true, applied, logged, Duration.ofSeconds(second).toNanos());
  }
}

package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import roost.testing.KnownBug;

class DivergenceTest {
  private static final Instant FIRST = Instant.parse("2027-01-01T00:00:00Z");
  private static final Instant SECOND = FIRST.plus(Duration.ofMinutes(5));

  @Test
  void theLaterOfTwoRecoveriesFromOneTermHasTheHigherTerm() {
    assertThat(Divergence.termsForRecovery(7, SECOND))
        .isGreaterThan(Divergence.termsForRecovery(7, FIRST));
  }

  @Test
  @KnownBug("recoveries that share no folder are ordered by their nodes' clocks")
  void soItHasIfTheFirstOnesClockWasAhead() {
    assertThat(Divergence.termsForRecovery(7, SECOND))
        .isGreaterThan(Divergence.termsForRecovery(7, FIRST.plus(Duration.ofHours(1))));
  }
}

package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ArrearsTest {
  private final Arrears arrears = new Arrears(Duration.ofNanos(100));

  @Test
  void aSteadyLagIsOverdueThroughoutOrNever() {
    Arrears slight = new Arrears(Duration.ofNanos(100));
    for (long now = 0; now < 1000; now++) {
      assertThat(arrears.areOverdue(now - 150, now, now) || now < 150).isTrue();
      assertThat(slight.areOverdue(now - 90, now, now) && now > 100).isFalse();
    }
  }

  @Test
  void nothingIsOwedThatARecoveryHasTakenBack() {
    assertThat(arrears.areOverdue(5, 9, 0)).isFalse();
    assertThat(arrears.areOverdue(5, 9, 200)).isTrue();
    assertThat(arrears.areOverdue(5, 5, 201)).isFalse();
  }
}

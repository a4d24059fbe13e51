package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
  @Test
  void aCallThatKeepsFailingAmongSoundOnesEnds() {
    Patience patience = Patience.forRead(Duration.ofSeconds(30));
    long now = System.nanoTime();
    int tries = 0;
    for (; tries < 1000 && !patience.isOver(now); tries++) {
      now += Duration.ofMinutes(1).toNanos();
      patience.othersWereServed(now);
    }

    assertThat(tries).isBetween(50, 200);
  }
}

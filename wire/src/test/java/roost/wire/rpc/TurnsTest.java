package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TurnsTest {
  @Test
  void aLongTurnLapsesOnlyWhileMoreWorkCanBeBorne() throws InterruptedException {
    AtomicBoolean bearsMore = new AtomicBoolean();
    Turns turns = new Turns(1, bearsMore::get);
    assertThat(turns.take(_ -> true)).isPresent();

    assertThat(turns.take(stalled -> stalled > Duration.ofSeconds(2).toNanos())).isEmpty();
    bearsMore.set(true);
    assertThat(turns.take(_ -> false)).isPresent();
  }
}

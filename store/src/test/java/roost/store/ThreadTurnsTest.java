package roost.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ThreadTurnsTest {
  private boolean connectionsRead;
  private long seconds;
  private final ThreadTurns turns = new ThreadTurns(Duration.ofSeconds(1), _ -> connectionsRead, 0);

  @Test
  void threadsHangAfterTwentySecondsAndUntilTheirNextTurn() {
    pass(20);
    assertThat(turns.haveStopped()).isFalse();
    pass(1);
    assertThat(turns.haveStopped()).isTrue();

    turns.take();
    assertThat(turns.haveStopped()).isFalse();
    assertThat(turns.areLate()).isFalse();
  }

  @Test
  void besideBusyConnectionsTheyAreOnlyLate() {
    connectionsRead = true;
    pass(99);

    assertThat(turns.areLate()).isTrue();
    assertThat(turns.haveStopped()).isFalse();
  }

  @Test
  void aPauseOfTheWholeProcessDoesNotCount() {
    turns.advance(SECONDS.toNanos(99));

    assertThat(turns.areLate()).isFalse();
    assertThat(turns.haveStopped()).isFalse();
  }

  private void pass(int count) {
    for (int i = 0; i < count; i++) {
      turns.advance(SECONDS.toNanos(++seconds));
    }
  }
}

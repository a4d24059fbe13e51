package roost.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** The clock counts milliseconds as nanoseconds. Other events come every 10, and take 3. */
class MetronomeTest {
  private static final long MINUTE = 60_000;

  private final Queue<Runnable> queue = new ArrayDeque<>();
  private long now;
  private long longestWait;
  private int ticks;

  @Test
  void quickTicksKeepTheirInterval() {
    runForAMinute(5);

    assertThat(ticks).isBetween(580, 600);
  }

  @Test
  void ticksThatOutlastTheirIntervalDelayOtherEventsByOneTickOnly() {
    runForAMinute(250);

    assertThat(ticks).isGreaterThan(100);
    assertThat(longestWait).isLessThan(2 * 250);
  }

  private void runForAMinute(long tickTakes) {
    Runnable tick =
        () -> {
          ticks++;
          now += tickTakes;
        };
    Metronome metronome = new Metronome(Duration.ofNanos(100), () -> now, queue::add, tick);
    for (long arrival = 0; now < MINUTE; metronome.queueIfDue()) {
      for (; arrival <= now; arrival += 10) {
        long arrived = arrival;
        queue.add(() -> handle(arrived));
      }
      if (queue.isEmpty()) {
        now++;
      } else {
        queue.remove().run();
      }
    }
  }

  private void handle(long arrived) {
    longestWait = Math.max(longestWait, now - arrived);
    now += 3;
  }
}

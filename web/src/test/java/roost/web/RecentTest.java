package roost.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RecentTest {
  private final AtomicInteger fetches = new AtomicInteger();

  @Test
  void anAnswerIsSharedUntilItExpires() throws IOException {
    Recent<Integer> lasting = new Recent<>(Duration.ofDays(1), fetches::incrementAndGet);
    Recent<Integer> fleeting = new Recent<>(Duration.ZERO, fetches::incrementAndGet);

    assertThat(new int[] {lasting.get(), lasting.get(), fleeting.get(), fleeting.get()})
        .containsExactly(1, 1, 2, 3);
  }

  @Test
  void soIsAFailure() {
    Recent<Integer> failing =
        new Recent<>(
            Duration.ofDays(1),
            () -> {
              throw new IOException("Try " + fetches.incrementAndGet());
            });

    assertThatIOException().isThrownBy(failing::get).withMessage("Try 1");
    assertThatIOException().isThrownBy(failing::get).withMessage("Try 1");
  }
}

package roost.store.disk;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import roost.testing.KnownBug;

class BufferPoolTest {
  @Test
  @KnownBug("Sessions of lost clients can hold every spare too, until they time out")
  void aThousandLostSessionsHoldUpNoOther() {
    BufferPool pool = new BufferPool(32);

    assertTimeoutPreemptively(
        Duration.ofSeconds(5),
        () -> {
          for (int session = 0; session <= 1000; session++) {
            var _ = pool.take();
          }
        });
  }
}

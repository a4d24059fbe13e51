package roost.store.disk;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  @Test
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

package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  @Test
  void oneFailedLookEndsNoTimeOut() throws InterruptedException {
    CountDownLatch looks = new CountDownLatch(2);
    Watchdog.Watched faulty =
        _ -> {
          looks.countDown();
          throw new IllegalStateException("on purpose");
        };
    Watchdog.watch(faulty);
    try {
      assertThat(looks.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      Watchdog.forget(faulty);
    }
  }
}

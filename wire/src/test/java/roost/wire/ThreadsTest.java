package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  @Test
  void nodesGetVirtualThreads() {
    assertThat(Threads.unstarted(() -> {}).isVirtual()).isTrue();
  }

  @Test
  void anInterruptReachesAllTheWorkAndStaysSet() {
    AtomicInteger interrupted = new AtomicInteger();
    Runnable work =
        () -> {
          try {
            new CountDownLatch(1).await();
          } catch (InterruptedException e) {
            interrupted.incrementAndGet();
          }
        };

    Thread.currentThread().interrupt();
    Threads.runAll(List.of(work, work));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(interrupted).hasValue(2);
  }
}

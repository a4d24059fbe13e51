package roost.store.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class OwnThreadTest {
  @Test
  void aFailureKeepsItsKind() {
    IOException failure = new IOException("bad sector");
    Callable<Boolean> failing =
        () -> {
          throw failure;
        };

    assertThatThrownBy(() -> OwnThread.call(failing)).isSameAs(failure);
  }

  /** A worker that has stopped must write to its folder no more. */
  @Test
  void anInterruptedCallerWaitsForTheWorkToEnd() {
    Thread caller = Thread.currentThread();
    AtomicBoolean ended = new AtomicBoolean();
    Callable<Boolean> endless =
        () -> {
          try {
            caller.interrupt();
            new CountDownLatch(1).await();
            return true;
          } finally {
            Thread.sleep(50);
            ended.set(true);
          }
        };

    assertThatThrownBy(() -> OwnThread.call(endless)).isInstanceOf(InterruptedException.class);
    assertThat(ended).isTrue();
  }
}

package roost.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InspectorTest {
  @Test
  void aVerdictCoversAllRunsAndFollowsWhatHappensAfterThem() throws InterruptedException {
    Inspector inspector = new Inspector();
    AtomicBoolean leftovers = new AtomicBoolean();
    BlockingQueue<Long> verdicts = new LinkedBlockingQueue<>();
    Thread watching =
        Thread.ofPlatform().daemon().start(() -> inspector.watch(leftovers::get, verdicts::add));

    inspector.runBegins();
    inspector.runBegins();
    inspector.runEnded();
    inspector.runEnded();
    assertThat(verdicts.take()).isEqualTo(2);

    leftovers.set(true);
    assertThat(verdicts.take()).isNegative();
    leftovers.set(false);
    assertThat(verdicts.take()).isEqualTo(2);
    watching.interrupt();
  }
}

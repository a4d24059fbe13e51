package roost.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.proto.JobReport;

@Timeout(60)
class LiveReportsTest {
  private final BlockingQueue<Runnable> queue = new LinkedBlockingQueue<>();
  private final List<Long> made = new ArrayList<>();
  private final LiveReports reports =
      new LiveReports(
          queue::add,
          run -> {
            made.add(run);
            return JobReport.getDefaultInstance();
          });

  @Test
  void anyNumberOfQuestionsQueueOneRoundAndShareTheirReports() throws InterruptedException {
    for (int question = 0; question < 1000; question++) {
      assertThat(reports.of(List.of(question % 2L), Duration.ZERO).current()).isFalse();
    }
    assertThat(queue).hasSize(1);

    queue.take().run();
    queue.take().run();

    assertThat(made).containsExactlyInAnyOrder(0L, 0L, 1L);
    reports.forget(0);
    assertThat(reports.of(List.of(0L, 1L), Duration.ZERO).reports()).containsOnlyKeys(1L);
  }
}

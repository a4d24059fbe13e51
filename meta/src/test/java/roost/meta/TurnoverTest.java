package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import roost.meta.leader.Turnover;

class TurnoverTest {
  private final TestCluster cluster = new TestCluster(2, 3, 1);
  private final Turnover turnover = new Turnover(Duration.ofSeconds(2));

  TurnoverTest() throws IOException {}

  @Test
  void eachSpellOfDeathsOrRestartsCountsOnceWhenItIsOver() throws IOException {
    assertThat(timesSettledIn(100)).isZero();
    cluster.stop("r1w1");
    assertThat(timesSettledIn(20)).isZero();
    cluster.start("r1w1");
    assertThat(timesSettledIn(20)).isZero();
    assertThat(timesSettledIn(100)).isOne();
    cluster.start("r3w1");
    assertThat(timesSettledIn(100)).as("a new worker").isZero();
  }

  @Test
  void aWorkerThatKeepsRestartingDoesNotPutOffAnothersLoss() throws IOException {
    assertThat(timesSettledIn(10)).isZero();
    cluster.stop("r1w1");
    int times = 0;
    for (int i = 0; i < 10; i++) {
      cluster.start("r2w1");
      times += timesSettledIn(10);
    }
    assertThat(times).isOne();
  }

  private int timesSettledIn(int seconds) throws IOException {
    int times = 0;
    for (int i = 0; i < seconds; i++) {
      cluster.run(1);
      times += turnover.hasSettled(cluster.status(), cluster.nowMillis) ? 1 : 0;
    }
    return times;
  }
}

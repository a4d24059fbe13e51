package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.proto.GroupStep;
import roost.wire.proto.WorkerState;

class OutagesTest {
  private static final List<String> RACK = List.of("r1w1", "r1w2", "r1w3", "r1w4");

  private final TestCluster cluster = new TestCluster(5, 4, 1);

  OutagesTest() throws IOException {
    cluster.workers.values().forEach(worker -> worker.capacityBytes = 1L << 30);
    cluster.writeEverywhere(16);
    cluster.run(10 * REPAIR_SECONDS);
    cluster.steps.clear();
  }

  @ParameterizedTest
  @CsvSource({"6, 9, false", "15, 2, false", "59, 1, false", "59, 3, true", "20, 40, true"})
  void aRackThatFlapsMovesNothing(int down, int up, boolean losesPower) throws IOException {
    for (int flap = 0; flap < 20; flap++) {
      silence(down, losesPower);
      cluster.run(up);
    }
    cluster.run(10 * REPAIR_SECONDS);

    assertThat(cluster.steps).isEmpty();
    assertThat(cluster.status().getWorkersList()).allMatch(WorkerState::getCaughtUp);
  }

  @Test
  void theMinuteCoversAChangeOfLeaderAndWorkersThatReturnLate() throws IOException {
    cluster.stop(RACK.toArray(String[]::new));
    cluster.run(5);
    cluster.failOver();
    cluster.run(20);
    cluster.start("r1w1");
    cluster.run(35);

    assertThat(cluster.steps).isEmpty();
  }

  @Test
  void twoWorkersOfALiveRackAreALoss() throws IOException {
    cluster.stop("r1w1", "r1w2");
    cluster.run(5);

    assertThat(cluster.steps).as("last copies are repaired at once").isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoWorkersThatDieInAnOutageAreALossOnceTheRackIsBack(boolean losesPower) throws IOException {
    silence(2, losesPower, List.of("r1w3", "r1w4"));
    cluster.run(4);
    assertThat(cluster.steps).isEmpty();
    cluster.run(3);
    assertThat(cluster.steps).as("last copies are repaired").isNotEmpty();
  }

  @Test
  void norDoTheyWaitBecauseTheOthersCameBackOneByOne() throws IOException {
    silence(5, false, List.of("r1w3"));
    cluster.run(1);
    cluster.workers.get("r1w4").up = true;
    cluster.run(7);
    assertThat(cluster.steps).isNotEmpty();
  }

  @Test
  void aDeathDuringAnOutageIsRepairedAndTheRackKeepsItsPlaces() throws IOException {
    cluster.stop(RACK.toArray(String[]::new));
    cluster.run(5);
    cluster.stop("r2w1");
    cluster.run(50);

    assertThat(cluster.steps.stream().map(GroupStep::getLeaving).filter(name -> !name.isEmpty()))
        .containsOnly("r2w1");
  }

  @Test
  void aRackThatNeverGetsAsFarAsAReportIsExcusedOnlyOnce() throws IOException {
    cluster.stop(RACK.toArray(String[]::new));
    for (int start = 0; start < 20; start++) {
      cluster.run(6);
      for (String name : RACK) {
        cluster.log.register(name, "r1", name);
      }
    }

    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aRackThatWasEmptiedIsRefilledOnlyOnceItHasStayed() throws IOException {
    silence(6 * REPAIR_SECONDS, false);
    assertThat(cluster.groupsOf("r1w1")).isEmpty();
    cluster.steps.clear();
    for (int flap = 0; flap < 4; flap++) {
      cluster.run(20 * REPAIR_SECONDS);
      silence(6 * REPAIR_SECONDS, false);
    }
    assertThat(cluster.steps).isEmpty();

    cluster.run(40 * REPAIR_SECONDS);
    assertThat(cluster.groupsOf("r1w1")).isNotEmpty();
  }

  private void silence(int seconds, boolean losesPower) throws IOException {
    silence(seconds, losesPower, RACK);
  }

  private void silence(int seconds, boolean losesPower, List<String> returning) throws IOException {
    cluster.stop(RACK.toArray(String[]::new));
    cluster.run(seconds);
    for (String name : returning) {
      cluster.workers.get(name).up = true;
      if (losesPower) {
        cluster.start(name);
      }
    }
  }
}

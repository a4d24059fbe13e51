package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.TestCluster.Worker;
import roost.wire.Frames;
import roost.wire.proto.WorkerState;

/** Worker r1w1 is in touch with the leader, but its copy can't be read. */
class UnreadableCopiesTest {
  private final TestCluster cluster = new TestCluster(2, 3, 1);
  private final Worker sick = cluster.workers.get("r1w1");
  private final List<String> holders = cluster.write("r1w1").getHoldersList();

  UnreadableCopiesTest() throws IOException {
    cluster.run(REPAIR_SECONDS);
  }

  @Test
  void aHungDiskCountsForNothingAndIsReplacedAfterTheDelay() throws IOException {
    sick.hung = true;
    sick.freeBytes = 0;
    cluster.run(REPAIR_SECONDS - 2);

    assertThat(cluster.health().getUnderReplicated()).isEqualTo(1);
    assertThat(state()).matches(state -> state.getHung() && !state.getCaughtUp());
    assertThat(cluster.leader.peers(0).getWorkers(0).getHung()).isTrue();
    assertThat(cluster.leader.objectionsToStopping(holders.subList(1, 2)).getReasonsList())
        .isNotEmpty();
    assertThat(cluster.steps).isEmpty();

    cluster.run(5);
    assertReplaced();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aWorkerThatRegistersAndNeverReportsIsReplaced(int period) throws IOException {
    sick.up = false;
    for (int second = 0; second < REPAIR_SECONDS + 3; second += period) {
      cluster.log.register("r1w1", "r1", "r1w1");
      cluster.run(period);
    }
    assertReplaced();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void aWorkerThatReportsAndExitsIsReplacedByOneMove(int period) throws IOException {
    cluster.copying = false;
    restartInALoop(period, 2 * REPAIR_SECONDS);
    cluster.start("r1w1");

    assertThat(cluster.health().getUnderReplicated()).isEqualTo(1);
    assertThat(state().getCaughtUp()).isFalse();
    assertThat(cluster.steps).hasSize(1);

    cluster.copying = true;
    restartInALoop(period, 6);
    assertReplaced();
  }

  @Test
  void aWorkerThatLeavesItsLoopCountsAgain() throws IOException {
    cluster.copying = false;
    restartInALoop(6, 2 * REPAIR_SECONDS);
    cluster.start("r1w1");
    cluster.run(REPAIR_SECONDS / 2);

    assertThat(cluster.isHealthy()).isTrue();
    assertThat(cluster.group(1).getJoining()).isEmpty();
  }

  @Test
  void aWriteNeedsNoSecondRackWhoseOnlyWorkerComesAndGoes() throws IOException {
    cluster.workers.keySet().stream().filter(name -> !name.equals("r1w1")).forEach(cluster::stop);
    List<String> steady = List.of("r9w1", "r9w2", "r9w3");
    for (String name : steady) {
      cluster.start(name);
    }
    restartInALoop(6, 2 * REPAIR_SECONDS);
    long whileAway = openBlockOn("r9w1");
    cluster.start("r1w1");
    cluster.run(1);

    assertThat(cluster.leader.unsafeAmong(Set.of(whileAway))).contains(List.of());
    assertThat(cluster.group(Frames.group(openBlockOn("r9w1"))).getHoldersList())
        .containsExactlyInAnyOrderElementsOf(steady);
  }

  private long openBlockOn(String head) throws IOException {
    return cluster.log.openBlock(cluster.leader.place(cluster.request(head).build()).orElseThrow());
  }

  @Test
  void aRestartLoopHidesNoRefusalOfWrites() throws IOException {
    cluster.stop(cluster.workers.keySet().toArray(String[]::new));
    cluster.run(4);
    long asked = cluster.leader.nowMillis();
    cluster.log.register("r1w1", "r1", "r1w1");

    assertThat(cluster.status().getWriteObstacle()).isNotEmpty();
    assertThat(cluster.leader.hasHeardSince(asked)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aHolderThatCannotMendItselfIsReplacedAfterTheDelay(boolean oneBlock) throws IOException {
    sick.failing = true;
    if (oneBlock) {
      sick.damaged.add(cluster.log.block);
    } else {
      sick.copies.clear();
    }
    cluster.run(REPAIR_SECONDS - 2);
    assertThat(cluster.steps).isEmpty();

    cluster.run(6);
    assertReplaced();
  }

  @Test
  void aBlockThatNobodyHasMovesNothing() throws IOException {
    for (String name : holders) {
      cluster.workers.get(name).failing = true;
      cluster.workers.get(name).damaged.add(cluster.log.block);
    }
    cluster.run(3 * REPAIR_SECONDS);
    assertThat(cluster.steps).isEmpty();
  }

  @Test
  void aFullWorkerThatIsStillCheckingItsCopiesKeepsThem() throws IOException {
    cluster.copying = false;
    sick.freeBytes = 1;
    sick.copies.clear();
    cluster.start("r1w1");
    cluster.run(3);
    assertThat(cluster.steps).isEmpty();
  }

  private void restartInALoop(int period, int seconds) throws IOException {
    for (int second = 0; second < seconds; second += period) {
      cluster.start("r1w1");
      cluster.stop("r1w1");
      cluster.run(period);
    }
  }

  private WorkerState state() {
    return cluster.status().getWorkers(0);
  }

  private void assertReplaced() {
    assertThat(cluster.group(1).getHoldersList())
        .doesNotContain("r1w1")
        .containsAll(holders.subList(1, 3));
    assertThat(cluster.isHealthy()).isTrue();
  }
}

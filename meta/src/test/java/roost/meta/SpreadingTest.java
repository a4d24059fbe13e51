package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.BLOCK_BYTES;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.meta.blocks.Topology;
import roost.meta.liveness.CopyCounts;
import roost.meta.repair.Deal;
import roost.testing.KnownBug;

/** Group 1 has ten blocks on r1w1, r1w2 and r1w3, and no other worker has room for them all. */
class SpreadingTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);

  SpreadingTest() throws IOException {
    for (int block = 0; block < 10; block++) {
      cluster.write(cluster.request("r1w1").setPreferGroup(1));
    }
    cluster.run(REPAIR_SECONDS);
  }

  @Test
  void theBlocksAreSharedOutAndGatheredOnceThereIsRoom() throws IOException {
    startWithFreeBlocks(5, "r1w4", "r1w5", "r1w6", "r1w7");
    cluster.stop("r1w3");
    cluster.run(2 * REPAIR_SECONDS);
    assertThat(cluster.isHealthy()).isTrue();
    assertThat(cluster.health().getRepairObstacle()).isEmpty();
    cluster.steps.clear();
    cluster.failOver();
    cluster.run(5 * REPAIR_SECONDS);
    assertThat(cluster.steps).as("it has come to rest").isEmpty();

    cluster.start("r1w8");
    for (int second = 0; second < 2 * REPAIR_SECONDS; second++) {
      cluster.run(1);
      assertThat(cluster.isHealthy()).isTrue();
    }

    assertThat(Topology.members(cluster.group(1))).containsOnly("r1w1", "r1w2", "r1w8");
  }

  @Test
  void theLostHolderTakesItsPlaceAgainThoughItIsFull() throws IOException {
    startWithFreeBlocks(7, "r1w4", "r1w5");
    cluster.stop("r1w3");
    cluster.run(2 * REPAIR_SECONDS);
    assertThat(cluster.group(1).getStandbysList()).contains("r1w3");

    startWithFreeBlocks(0, "r1w3");
    cluster.run(REPAIR_SECONDS);

    assertThat(Topology.members(cluster.group(1))).containsOnly("r1w1", "r1w2", "r1w3");
  }

  @Test
  void noWorkerIsFilledIfTheRestWouldNotFitAndTheReasonIsGiven() throws IOException {
    startWithFreeBlocks(5, "r1w4", "r1w5");
    cluster.stop("r1w3");
    cluster.run(2 * REPAIR_SECONDS);

    assertThat(cluster.steps).isEmpty();
    assertThat(cluster.health().getRepairObstacle())
        .contains("group 1 has 10 MiB to copy", "too little room")
        .isEqualTo(cluster.status().getRepairObstacle());
  }

  @Test
  void soIsTheLackOfAMachine() throws IOException {
    cluster.stop("r1w3");
    cluster.run(2 * REPAIR_SECONDS);

    assertThat(cluster.health().getRepairObstacle()).contains("on another machine");
  }

  @Test
  @KnownBug("A drain needs room for a whole group on one worker")
  void aDrainSharesTheBlocksOutToo() throws IOException {
    startWithFreeBlocks(5, "r1w4", "r1w5", "r1w6", "r1w7");
    cluster.setDraining(true, "r1w3");
    cluster.run(5 * REPAIR_SECONDS);

    assertThat(cluster.groupsOf("r1w3")).isEmpty();
  }

  @Test
  @KnownBug("The drain of a worker that has a share of a group waits for room for all of it")
  void aShareMovesToAWorkerWithRoomForIt() throws IOException {
    startWithFreeBlocks(7, "r1w4", "r1w5");
    cluster.stop("r1w3");
    cluster.run(2 * REPAIR_SECONDS);
    startWithFreeBlocks(9, "r1w6");
    cluster.setDraining(true, "r1w5");
    cluster.run(5 * REPAIR_SECONDS);

    assertThat(cluster.groupsOf("r1w5")).isEmpty();
  }

  @Test
  void aWorkerMayStopOnceEveryBlockHasThreeCopies() throws IOException {
    startWithFreeBlocks(5, "r1w4", "r1w5", "r1w6", "r1w7");
    cluster.stop("r1w3");
    cluster.run(5);
    for (int second = 0; second < 5 * REPAIR_SECONDS; second++) {
      assertThat(cluster.isHealthy() || !objectionsTo("r1w1").isEmpty()).isTrue();
      cluster.run(1);
    }
    assertThat(objectionsTo("r1w1")).isEmpty();

    for (String part : List.of("r1w4", "r1w5", "r1w6", "r1w7")) {
      if (!cluster.groupsOf(part).isEmpty()) {
        assertThat(objectionsTo(part)).isEmpty();
        assertThat(objectionsTo("r1w1", part)).anyMatch(why -> why.contains("the same data"));
      }
    }

    cluster.stop("r1w4", "r1w5");
    cluster.run(5);
    assertThat(objectionsTo("r1w1")).contains("r1w4 is silent");
  }

  private List<String> objectionsTo(String... stopping) throws IOException {
    return cluster.leader.objectionsToStopping(List.of(stopping)).getReasonsList();
  }

  @Test
  void lastCopiesTakeWhateverRoomThereIs() throws IOException {
    startWithFreeBlocks(3, "r1w4");
    startWithFreeBlocks(1, "r1w5");
    cluster.stop("r1w2", "r1w3");
    cluster.run(12);

    CopyCounts counts = cluster.leader.copiesOf(1);
    assertThat(cluster.log.manifest(1).getBlocksList())
        .filteredOn(block -> counts.of(block.getBlock()) == 2)
        .hasSize(4);
  }

  @Test
  void twoLostCopiesAreBothSharedOut() throws IOException {
    startWithFreeBlocks(7, "r1w4", "r1w5", "r1w6", "r1w7");
    cluster.stop("r1w2", "r1w3");
    cluster.run(3 * REPAIR_SECONDS);

    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void partsThatGrowAtTheSameTimeAreDealtDifferentBlocks() throws IOException {
    startWithFreeBlocks(7, "r1w4");
    startWithFreeBlocks(3, "r1w5", "r1w6");
    cluster.stop("r1w3");
    cluster.run(2 * REPAIR_SECONDS);
    cluster.stop("r1w4");
    for (String name : List.of("r1w5", "r1w6")) {
      cluster.workers.get(name).fillsUp = false;
      cluster.workers.get(name).freeBytes = 4L * BLOCK_BYTES;
    }
    cluster.run(5);

    CopyCounts counts = cluster.leader.copiesOf(1);
    Deal deal = cluster.leader.dealOf(1);
    assertThat(counts.lacked().toList())
        .allMatch(block -> counts.of(block) + deal.takersOf(block).size() == 3)
        .flatExtracting(block -> deal.takersOf(block))
        .containsExactlyInAnyOrder("r1w5", "r1w5", "r1w5", "r1w6", "r1w6", "r1w6");
  }

  private void startWithFreeBlocks(long blocks, String... names) throws IOException {
    for (String name : names) {
      TestCluster.Worker worker = cluster.workers.computeIfAbsent(name, TestCluster.Worker::new);
      worker.fillsUp = true;
      worker.freeBytes = blocks * BLOCK_BYTES;
      cluster.start(name);
    }
  }
}

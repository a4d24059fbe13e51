package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.BLOCK_BYTES;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.meta.TestCluster.Worker;
import roost.wire.proto.GroupStep;

/** Group 1 is on r1w1, r1w2 and r2w1. Repair would rather use r1w3 and r1w4 than r3w1. */
class RepairProgressTest {
  private final TestCluster cluster = new TestCluster(1, 2, 1);
  private final List<Worker> near;

  RepairProgressTest() throws IOException {
    cluster.start("r2w1");
    for (int block = 0; block < 10; block++) {
      cluster.write(cluster.request("r1w1").setPreferGroup(1));
    }
    for (String name : List.of("r1w3", "r1w4", "r3w1")) {
      cluster.start(name);
    }
    near = Stream.of("r1w3", "r1w4").map(cluster.workers::get).toList();
    cluster.run(REPAIR_SECONDS);
  }

  @Test
  void targetsThatGetNowhereAreEachTriedOnce() throws IOException {
    near.forEach(worker -> worker.failing = true);
    cluster.stop("r1w2");
    cluster.run(4 * REPAIR_SECONDS);

    assertThat(targets()).containsExactlyInAnyOrder("r1w3", "r1w4", "r3w1");
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aTargetThatWaitsLongAfterOneFailureIsKept() throws IOException {
    cluster.copying = false;
    Worker joiner = startRepair();
    joiner.failing = true;
    cluster.run(2);
    joiner.failing = false;
    cluster.run(10 * REPAIR_SECONDS);

    assertThat(targets()).containsExactly(joiner.name);
  }

  @Test
  void aTargetThatGainsBytesBetweenItsFailuresIsKept() throws IOException {
    near.forEach(worker -> worker.failing = true);
    Worker joiner = startRepair();
    for (int i = 0; i < 10; i++) {
      joiner.gainedBytes++;
      cluster.run(REPAIR_SECONDS - 5);
    }

    assertThat(targets()).containsExactly(joiner.name);
  }

  @Test
  void theOnlyTargetIsKeptUntilItGetsThrough() throws IOException {
    cluster.stop("r1w4", "r3w1");
    near.getFirst().failing = true;
    startRepair();
    cluster.run(5 * REPAIR_SECONDS);
    near.getFirst().failing = false;
    cluster.run(3);

    assertThat(targets()).containsExactly("r1w3");
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aGroupGoesOnlyWhereItFits() throws IOException {
    near.forEach(worker -> worker.freeBytes = 8 * BLOCK_BYTES);
    assertThat(startRepair().name).isEqualTo("r3w1");
  }

  @Test
  void aDrainLeavesTargetsThatGetNowhere() throws IOException {
    near.forEach(worker -> worker.failing = true);
    cluster.setDraining(true, "r1w2");
    cluster.run(4 * REPAIR_SECONDS);

    assertThat(cluster.groupsOf("r1w2")).isEmpty();
  }

  @Test
  void aLastCopyMayGoToTheMachineOfADeadHolder() throws IOException {
    for (String dead : List.of("r1w1", "r1w2")) {
      TestCluster small = new TestCluster(1, 3, 1);
      small.write("r1w3");
      small.run(REPAIR_SECONDS);
      small.stop("r1w1", "r1w2");
      small.start("r1w9", dead);
      small.run(8);

      assertThat(small.group(1).getHoldersList()).contains("r1w9").doesNotContain(dead);
    }
  }

  private Worker startRepair() throws IOException {
    cluster.stop("r1w2");
    while (cluster.steps.isEmpty()) {
      assertThat(cluster.nowMillis).isLessThan(10_000L * REPAIR_SECONDS);
      cluster.run(1);
    }
    return cluster.workers.get(cluster.steps.getFirst().getJoining());
  }

  private List<String> targets() {
    return cluster.steps.stream()
        .filter(step -> step.getLeaving().isEmpty())
        .map(GroupStep::getJoining)
        .toList();
  }
}

package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.meta.stored.GroupRecord;
import roost.wire.RoostException;

/** Slow workers get no new bytes while others can take them, and lose none of their own. */
class SlowWorkersTest {
  private static final String SLOW = "r1w1";

  private static TestCluster withOneSlow(int racks, int perRack) throws RoostException {
    TestCluster cluster = new TestCluster(racks, perRack, 1);
    cluster.writeEverywhere(8);
    cluster.workers.get(SLOW).slow = true;
    cluster.run(2);
    return cluster;
  }

  @Test
  void writesGoRoundItUntilItIsQuickAgain() throws RoostException {
    TestCluster cluster = withOneSlow(3, 2);
    long held = cluster.blocksOn(SLOW);

    for (int i = 0; i < 20; i++) {
      assertThat(cluster.write("r1w2").getHoldersList()).doesNotContain(SLOW);
    }
    assertThatThrownBy(() -> cluster.write(SLOW)).hasMessageContaining("is slow");
    assertThat(cluster.workers.values())
        .filteredOn(each -> each.lastReply.getShunned())
        .extracting(each -> each.name)
        .containsExactly(SLOW);
    cluster.runWhole(2 * TestCluster.REPAIR_SECONDS);
    assertThat(cluster.blocksOn(SLOW)).isEqualTo(held);

    cluster.workers.get(SLOW).slow = false;
    cluster.run(2);
    assertThat(cluster.write(SLOW).getHoldersList()).contains(SLOW);
  }

  @Test
  void headsGiveUpTheBlocksThatTheyShareWithIt() throws RoostException {
    TestCluster cluster = withOneSlow(3, 2);
    TestCluster.Worker head = cluster.workers.get("r1w2");
    List<Long> shared = new ArrayList<>();
    for (GroupRecord group : cluster.groupsOf(head.name)) {
      head.open.addAll(group.getOpenList());
      if (group.getHoldersList().contains(SLOW)) {
        shared.addAll(group.getOpenList());
      }
    }

    cluster.run(1);

    assertThat(head.lastReply.getSealedBlocksList()).isNotEmpty().hasSameElementsAs(shared);
  }

  @Test
  void itIsStillWrittenToAsTheThirdMachineOrTheSecondRack() throws RoostException {
    TestCluster three = withOneSlow(1, 3);
    TestCluster twoRacks = withOneSlow(2, 3);
    twoRacks.stop("r1w2", "r1w3");
    twoRacks.run(5);

    assertThat(three.write(SLOW).getHoldersList()).contains(SLOW);
    assertThat(twoRacks.write("r2w1").getHoldersList()).contains(SLOW);
    assertThat(twoRacks.workers.get(SLOW).lastReply.getShunned()).isFalse();
  }

  @Test
  void itIsWrittenToInPlaceOfWorkersThatHaveFailedTheWriter() throws RoostException {
    TestCluster cluster = withOneSlow(2, 3);
    assertThat(cluster.workers.get(SLOW).lastReply.getShunned()).isTrue();

    GroupRecord group = cluster.write(cluster.request("r2w1").addAvoid("r1w2").addAvoid("r1w3"));
    cluster.run(2);

    assertThat(group.getHoldersList()).contains(SLOW);
    assertThat(cluster.workers.get(SLOW).lastReply.getShunned()).isFalse();
    cluster.run(30);
    assertThat(cluster.workers.get(SLOW).lastReply.getShunned()).isTrue();
  }

  @Test
  void repairUsesItOnlyIfNoOtherWillDo() throws RoostException {
    TestCluster roomy = withOneSlow(3, 5);
    TestCluster four = withOneSlow(1, 4);
    long held = roomy.blocksOn(SLOW);

    for (TestCluster cluster : List.of(roomy, four)) {
      cluster.stop("r1w2");
      cluster.run(3 * TestCluster.REPAIR_SECONDS);
      assertThat(cluster.isHealthy()).isTrue();
    }

    assertThat(roomy.blocksOn(SLOW)).isEqualTo(held);
  }
}

package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestCluster.rack;
import static roost.meta.TestCluster.racks;
import static roost.wire.proto.ErrorCode.NO_SPACE;
import static roost.wire.proto.ErrorCode.UNAVAILABLE;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.stored.GroupRecord;
import roost.wire.RoostException;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.WorkerState;

class PlacementTest {
  @ParameterizedTest
  @CsvSource({"4, 3, 9", "2, 2, 3", "20, 3, 18", "6, 20, 30"})
  void groupsAreTwoPlusOneEvenAndWidelyPartnered(int racks, int each, int leastPartners)
      throws IOException {
    TestCluster cluster = new TestCluster(racks, each, 1);
    cluster.writeEverywhere(16);

    for (GroupRecord group : cluster.groups()) {
      assertThat(group.getHoldersList()).doesNotHaveDuplicates();
      assertThat(rack(group.getHolders(1))).isEqualTo(rack(group.getHolders(0)));
      assertThat(rack(group.getHolders(2))).isNotEqualTo(rack(group.getHolders(0)));
    }
    assertThat(cluster.groups()).hasSizeLessThanOrEqualTo(8 * racks * each);
    assertThat(blocksByWorker(cluster).values()).allSatisfy(n -> assertThat(n).isBetween(44L, 52L));
    for (String worker : cluster.workers.keySet()) {
      long members =
          cluster.groupsOf(worker).stream()
              .flatMap(group -> group.getHoldersList().stream())
              .distinct()
              .count();
      assertThat(members - 1).isGreaterThanOrEqualTo(leastPartners);
    }
  }

  @Test
  void aHeadGoesRoundItsGroupsUnlessAskedToStay() throws IOException {
    TestCluster cluster = new TestCluster(4, 3, 1);
    List<Integer> groups = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      groups.add(cluster.write("r1w1").getId());
      assertThat(cluster.write(cluster.request("r1w1").setPreferGroup(1)).getId()).isEqualTo(1);
    }

    assertThat(groups.subList(0, 8))
        .doesNotHaveDuplicates()
        .containsExactlyInAnyOrderElementsOf(groups.subList(8, 16));
    for (int first = 0; first + 4 <= groups.size(); first++) {
      assertThat(groups.subList(first, first + 4)).doesNotHaveDuplicates();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blocksThatARackBeginsTogetherGoToAllOtherRacks(boolean newLeader) throws IOException {
    for (int seed = 1; seed <= 20; seed++) {
      TestCluster cluster = new TestCluster(4, 3, seed);
      cluster.writeEverywhere(8);
      if (newLeader) {
        cluster.failOver();
        cluster.run(1);
      }
      List<String> farRacks = new ArrayList<>();
      for (String head : List.of("r1w1", "r1w1", "r1w3", "r1w2", "r1w2", "r1w3")) {
        farRacks.add(rack(cluster.write(head).getHolders(2)));
      }

      assertThat(farRacks).contains("r2", "r3", "r4");
    }
  }

  @Test
  void headsThatAskAtTheSameMomentSpreadOut() throws IOException {
    TestCluster cluster = new TestCluster(4, 3, 1);
    Map<String, Integer> places = new TreeMap<>();
    for (String head : cluster.workers.keySet()) {
      for (int i = 0; i < 8; i++) {
        OpenBlock chosen = cluster.leader.place(cluster.request(head).build()).orElseThrow();
        chosen.getMembersList().forEach(member -> places.merge(member, 1, Integer::sum));
      }
    }

    assertThat(places.values()).allSatisfy(n -> assertThat(n).isBetween(22, 26));
  }

  @Test
  void groupsOfAStartingClusterGiveWay() throws IOException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    cluster.writeEverywhere(8);
    Map<String, Long> early = blocksByWorker(cluster);
    for (String late : List.of("r3w1", "r3w2", "r3w3", "r4w1", "r4w2", "r4w3")) {
      cluster.start(late);
    }

    cluster.writeEverywhere(16);

    blocksByWorker(cluster)
        .forEach((name, n) -> assertThat(n - early.getOrDefault(name, 0L)).isBetween(44L, 52L));
  }

  @Test
  void aNewLeaderWaitsForHeartbeatsAndUsesTheSameGroups() throws IOException {
    TestCluster cluster = new TestCluster(4, 3, 1);
    cluster.writeEverywhere(8);
    cluster.failOver();
    OpenBlock request = cluster.request("r1w1").build();
    for (String name : List.of("r1w1", "r1w2", "r1w3")) {
      cluster.beat(cluster.workers.get(name));
    }

    assertThat(cluster.leader.isReadyToPlace()).isFalse();
    assertThat(cluster.leader.place(request)).as("one rack is not enough yet").isEmpty();
    cluster.run(1);
    assertThat(cluster.leader.isReadyToPlace()).isTrue();
    cluster.writeEverywhere(8);
    assertThat(cluster.groups()).hasSize(96).allMatch(group -> group.getLiveBlocks() == 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void repeatedOutagesDoNotPileUpGroups(int secondsInService) throws IOException {
    TestCluster cluster = new TestCluster(4, 3, 1);
    cluster.writeEverywhere(8);
    List<Integer> counts = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      cluster.stop("r2w2");
      cluster.run(4);
      cluster.writeEverywhere(8);
      cluster.start("r2w2");
      for (int round = 0; round < 8; round++) {
        for (String head : cluster.workers.keySet()) {
          writeAsAClient(cluster, head, "r2w1");
        }
      }
      cluster.run(secondsInService);
      counts.add(cluster.groups().size());
    }

    assertThat(counts.getLast()).isLessThanOrEqualTo(counts.getFirst() + 8);
  }

  private static void writeAsAClient(TestCluster cluster, String head, String rackMate)
      throws IOException {
    try {
      cluster.write(head);
    } catch (RoostException refusal) {
      assertThat(refusal).hasMessageContaining("r2w2 keeps coming and going");
      cluster.write(rackMate);
    }
  }

  @Test
  void workersThatComeAndGoTakeAWriteThatNeedsThem() throws IOException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    for (int i = 0; i < 8; i++) {
      cluster.stop("r1w1", "r1w2");
      cluster.run(4);
      cluster.start("r1w1");
      cluster.start("r1w2");
    }

    assertThat(cluster.leader.peers(0).getWorkersList())
        .extracting(WorkerState::getUnsteady)
        .containsExactly(true, true, false);
    assertThat(cluster.write("r1w3").getHoldersList()).hasSize(3);
    assertThat(cluster.write(cluster.request("r1w1").addAvoid("r1w3")).getHoldersList()).hasSize(3);
  }

  @Test
  void skipsSilentFullAndAvoidedWorkers() throws IOException {
    TestCluster cluster = new TestCluster(3, 3, 1);
    cluster.writeEverywhere(8);
    cluster.stop("r1w2");
    cluster.workers.get("r2w1").freeBytes = 1 << 20;
    cluster.run(4);

    for (int i = 0; i < 20; i++) {
      GroupRecord group = cluster.write(cluster.request("r1w1").setPreferGroup(i).addAvoid("r1w3"));
      assertThat(group.getHoldersList()).doesNotContain("r1w2", "r2w1", "r1w3");
      assertThat(rack(group.getHolders(1))).isEqualTo(rack(group.getHolders(2)));
    }
  }

  @Test
  void usesAnAvoidedWorkerRatherThanRefuse() throws IOException {
    TestCluster cluster = new TestCluster(1, 3, 1);

    assertThat(cluster.write(cluster.request("r1w1").addAvoid("r1w2")).getHoldersList())
        .containsExactlyInAnyOrder("r1w1", "r1w2", "r1w3");
  }

  @Test
  void spansTwoRacksAsSoonAsTwoAreLive() throws IOException {
    TestCluster cluster = new TestCluster(1, 30, 1);
    cluster.writeEverywhere(2);
    cluster.start("r2w1");

    for (int group = 0; group < 10; group++) {
      GroupRecord chosen = cluster.write(cluster.request("r1w1").setPreferGroup(group));
      assertThat(racks(chosen.getHoldersList())).isEqualTo(2);
    }
  }

  @Test
  void refusesWithTheNumbers() throws IOException {
    TestCluster cluster = new TestCluster(1, 2, 1);
    cluster.start("r1w3", "r1w2");
    assertRefused(UNAVAILABLE, "needs 3 machines. Live machines: 2", () -> cluster.write("r1w1"));

    cluster.start("r2w1");
    cluster.workers.get("r2w1").freeBytes = 5;
    cluster.run(1);
    assertRefused(
        NO_SPACE,
        "3. With the 2097152 bytes free that a write needs: 2",
        () -> cluster.write("r1w1"));

    cluster.start("r1w4");
    assertRefused(NO_SPACE, "second rack", () -> cluster.write("r1w1"));
    assertRefused(NO_SPACE, "only 5 bytes free", () -> cluster.write("r2w1"));
  }

  private static Map<String, Long> blocksByWorker(TestCluster cluster) {
    Map<String, Long> blocks = new TreeMap<>();
    for (String worker : cluster.workers.keySet()) {
      blocks.put(
          worker, cluster.groupsOf(worker).stream().mapToLong(GroupRecord::getLiveBlocks).sum());
    }
    return blocks;
  }
}

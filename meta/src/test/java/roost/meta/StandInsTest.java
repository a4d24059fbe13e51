package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.REPAIR_SECONDS;
import static roost.meta.TestCluster.racks;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import roost.meta.blocks.Catalog;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.Assignment;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.GroupStep;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/**
 * One group of five parts' size. Stand-ins fetch at once, and others only when a test lets them.
 */
class StandInsTest {
  private static final int BLOCKS = 60;

  private TestCluster cluster;
  private int id;
  private List<String> holders;

  private void load(int racks, int each, int format) throws RoostException {
    load(new TestCluster(racks, each, 1, format));
  }

  private void load(TestCluster empty) throws RoostException {
    cluster = empty;
    GroupRecord group = cluster.write("r1w1");
    id = group.getId();
    holders = group.getHoldersList();
    for (int block = 1; block < BLOCKS; block++) {
      cluster.write(cluster.request("r1w1").setPreferGroup(id));
    }
    cluster.run(REPAIR_SECONDS);
    cluster.copying = false;
    cluster.fillingParts = true;
  }

  private void loadAndLose(String... dead) throws RoostException {
    load(3, 5, Versions.format());
    cluster.stop(dead);
    cluster.run(REPAIR_SECONDS + 5);
  }

  @Test
  void aDeadHoldersGroupIsCopiedInPartsAndThenGathered() throws RoostException {
    loadAndLose("r1w1");

    assertThat(standIns()).hasSize(5).doesNotHaveDuplicates();
    assertThat(standIns().stream().map(TestCluster::rack).distinct()).hasSize(2);
    assertThat(cluster.health().getBlocks()).isEqualTo(BLOCKS);
    assertThat(cluster.isHealthy()).isTrue();
    assertThat(cluster.beat(cluster.workers.get(group().getJoining())))
        .allMatch(Assignment::getCovered);

    cluster.copying = true;
    cluster.run(3);

    assertThat(Topology.members(group())).hasSize(3).doesNotContain("r1w1");
    assertThat(racks(group().getHoldersList())).isEqualTo(2);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void theJoinerLeavesTheSourcesToTheStandInsAndEachBlockCountsAtOnce() throws RoostException {
    load(3, 5, Versions.format());
    cluster.fillingParts = false;
    cluster.stop("r1w1");
    cluster.run(2 * REPAIR_SECONDS);
    StandIn first = group().getStandIns(0);
    cluster.blocksOf(id).stream()
        .filter(block -> GroupParts.of(block, group().getParts()) == first.getPart())
        .limit(5)
        .forEach(cluster.workers.get(first.getWorker()).stoodIn::add);
    cluster.run(1);

    assertThat(group().getJoining()).isEmpty();
    assertThat(cluster.health().getUnderReplicated()).isEqualTo(BLOCKS - 5);
    assertThat(cluster.status().getRepairing()).isOne();
  }

  @Test
  void anEmptiedHolderIsCoveredWithoutDelayAndKeepsItsPlace() throws RoostException {
    load(3, 5, Versions.format());
    TestCluster.Worker emptied = cluster.workers.get("r1w1");
    emptied.copies.clear();
    emptied.isEmptied = true;
    cluster.start("r1w1");
    cluster.run(4);

    assertThat(standIns()).hasSize(5).doesNotHaveDuplicates();
    assertThat(cluster.isHealthy()).isTrue();
    assertThat(objections(holders.get(1))).isEmpty();
    assertThat(objections(standIns().get(0), standIns().get(1))).isEmpty();
    assertThat(objections(holders.get(1), standIns().get(0))).isNotEmpty();

    cluster.copying = true;
    cluster.run(3);

    assertThat(Topology.members(group())).isEqualTo(holders);
  }

  @Test
  void aStandInOnTheMachineOfAHolderThatComesBackGetsAnotherBesideIt() throws RoostException {
    TestCluster three = new TestCluster(1, 2, 1);
    three.start("r2w1");
    load(three);
    cluster.start("r1w3", "r1w2");
    cluster.start("r1w4", "r1w2");
    cluster.stop("r2w1", "r1w2");
    cluster.run(REPAIR_SECONDS + 5);
    assertThat(standIns()).containsAnyOf("r1w3", "r1w4");

    cluster.start("r1w2");
    cluster.start("r1w5");
    cluster.start("r1w6");
    cluster.run(REPAIR_SECONDS + 5);

    assertThat(cluster.health().getUnderReplicated()).isZero();
  }

  @Test
  void blocksThatAStandInLeavesInOneRackAreCounted() throws RoostException {
    TestCluster three = new TestCluster(1, 2, 1);
    three.start("r2w1");
    load(three);
    cluster.start("r1w3");
    cluster.start("r1w4");
    cluster.stop("r2w1");
    cluster.run(REPAIR_SECONDS + 5);
    cluster.workers.get("r2w1").damaged.addAll(cluster.blocksOf(id).subList(0, BLOCKS / 2));
    cluster.start("r2w1");
    cluster.run(5);

    assertThat(cluster.health().getUnderReplicated()).isZero();
    assertThat(cluster.health().getInOneRack()).isEqualTo(BLOCKS / 2);
  }

  @Test
  void theStandInsAloneBringTheGroupBackUnderANewLeader() throws RoostException {
    loadAndLose("r1w1");
    List<String> firstStandIns = standIns();
    assertThat(placesForMaps()).isEmpty();
    cluster.stop(holders.get(1), holders.get(2));
    cluster.failOver();
    cluster.run(5);
    assertThat(cluster.health().getMissing()).isZero();
    assertThat(placesForMaps()).containsExactlyInAnyOrderElementsOf(firstStandIns);

    cluster.run(3 * REPAIR_SECONDS);
    assertThat(cluster.isHealthy()).isTrue();
    cluster.copying = true;
    cluster.run(REPAIR_SECONDS);

    assertThat(Topology.members(group())).hasSize(3).doesNotContainAnyElementsOf(holders);
    assertThat(racks(group().getHoldersList())).isEqualTo(2);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aSilentStandInStaysOnRecordUntilItsPartHasThreeCopiesWithoutIt() throws RoostException {
    loadAndLose("r1w1");
    String silent =
        standIns().stream()
            .filter(name -> !name.equals(group().getJoining()))
            .findAny()
            .orElseThrow();
    cluster.fillingParts = false;
    cluster.stop(silent);
    cluster.run(REPAIR_SECONDS);
    assertThat(standIns()).hasSize(6).contains(silent);
    assertThat(cluster.health().getUnderReplicated()).isEqualTo(BLOCKS / 5);

    cluster.fillingParts = true;
    cluster.run(3);

    assertThat(standIns()).hasSize(5).doesNotContain(silent);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void onlyThePartOfALostStandInIsMissingOnceAllHoldersAreDead() throws RoostException {
    loadAndLose("r1w1");
    cluster.fillingParts = false;
    cluster.stop(holders.get(1), holders.get(2), standIns().getFirst());
    cluster.run(5);

    assertThat(cluster.health().getMissing()).isEqualTo(BLOCKS / 5);
    assertThat(cluster.health().getUnheldGroupsList()).isEmpty();
    assertThat(placesForMaps()).isEmpty();
    assertThat(cluster.health().getUncheckedGroupsList()).containsExactly(id);
  }

  @Test
  void aStandInThatGetsNowhereIsReplaced() throws RoostException {
    load(3, 5, Versions.format());
    cluster.fillingParts = false;
    cluster.stop("r1w1");
    cluster.run(REPAIR_SECONDS + 5);
    String failing = standIns().getFirst();
    cluster.workers.get(failing).failing = true;
    cluster.fillingParts = true;
    cluster.run(REPAIR_SECONDS + 10);

    assertThat(standIns()).hasSize(5).doesNotContain(failing);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aReaderOfAnEarlierReleaseIsToldOfStandInsAsHolders() throws RoostException {
    loadAndLose("r1w1");
    GroupLocation location = new Catalog(cluster.log.store).locate(id);
    List<String> all = new ArrayList<>(holders);
    all.addAll(standIns());

    assertThat(GroupParts.sourcesOf(cluster.blocksOf(id).getFirst(), location)).hasSize(4);
    assertThat(GroupParts.asHolders(location).getHoldersList())
        .extracting(WorkerInfo::getName)
        .isEqualTo(all);
  }

  @Test
  void untilTheUpgradeIsFinishedAGroupMovesWhole() throws RoostException {
    load(3, 5, Versions.OLDEST_ACTIVE_FORMAT);
    cluster.stop("r1w1");
    cluster.run(5);
    assertThat(cluster.leader.secure(Set.of(cluster.blocksOf(id).getFirst()))).isFalse();
    cluster.copying = true;
    cluster.run(3);

    assertThat(cluster.steps).hasSize(2).noneMatch(GroupStep::hasStandIns);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void theOnlyOtherWorkerCopiesTheGroupOnce() throws RoostException {
    load(2, 2, Versions.format());
    cluster.stop("r1w1");
    cluster.copying = true;
    cluster.run(REPAIR_SECONDS + 5);

    assertThat(cluster.steps).hasSize(2).noneMatch(GroupStep::hasStandIns);
  }

  @Test
  void manyDeathsCutEachGroupIntoFewerParts() throws RoostException {
    cluster = new TestCluster(6, 20, 1);
    cluster.percentOfABlock = 100 * 1024;
    cluster.writeEverywhere(8);
    cluster.run(2);
    cluster.copying = false;
    cluster.stop("r1w1", "r2w1", "r3w1", "r4w1");
    cluster.run(REPAIR_SECONDS + 1);

    assertThat(cluster.groups().stream().mapToInt(GroupRecord::getStandInsCount).sum())
        .isBetween(1024, 2400);
  }

  private List<String> placesForMaps() throws RoostException {
    return GroupParts.inPlaceOfHolders(
        cluster.leader.withHints(new Catalog(cluster.log.store).locate(id)));
  }

  private List<String> objections(String... stopping) throws RoostException {
    return cluster.leader.objectionsToStopping(List.of(stopping)).getReasonsList();
  }

  private GroupRecord group() {
    return cluster.group(id);
  }

  private List<String> standIns() {
    return group().getStandInsList().stream().map(StandIn::getWorker).toList();
  }
}

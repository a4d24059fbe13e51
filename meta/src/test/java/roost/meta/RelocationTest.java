package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.meta.blocks.CopyRanking;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Relocation;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Assignment;
import roost.wire.proto.Command;
import roost.wire.proto.Inventory;
import roost.wire.proto.Relocate;
import roost.wire.proto.StoredGroup;
import roost.wire.proto.Upkeep;

class RelocationTest {
  @Test
  void aGroupGoesToThoseWhoHaveItAndKeepsAnAbsentHolderOverAnEmptyOne() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    List<String> others = new ArrayList<>(cluster.workers.keySet());
    others.removeAll(group.getHoldersList());

    apply(
        cluster,
        Relocate.newBuilder()
            .addInventories(has(others.get(0), group.getId(), 1, 100))
            .addInventories(has(others.get(1), group.getId(), 1, 0))
            .addInventories(has(others.get(2), group.getId(), 1, 100)),
        0);

    assertThat(cluster.group(group.getId()).getHoldersList())
        .containsExactly("r1w1", others.get(0), others.get(2));
    assertThat(cluster.group(group.getId()).getOpenList()).isEmpty();
  }

  @Test
  void newIdsPassAllThatAWorkerHasAndDifferBetweenRestores() throws RoostException {
    List<Integer> nextBlocks = new ArrayList<>();
    List<Integer> lastGroups = new ArrayList<>();
    for (long stampMillis : List.of(0L, 90_000L)) {
      TestCluster cluster = new TestCluster(2, 3, 1);
      int id = cluster.write("r1w1").getId();
      apply(
          cluster,
          Relocate.newBuilder()
              .setResume(true)
              .addInventories(has("r1w1", id, 5_000_000, 100))
              .addInventories(has("r1w2", 7_000_000, 1, 0)),
          stampMillis);
      nextBlocks.add(cluster.group(id).getNextBlock());
      lastGroups.add(cluster.log.state.topology().lastGroupId());
    }

    assertThat(nextBlocks).doesNotHaveDuplicates().allMatch(number -> number > 5_000_000);
    assertThat(lastGroups).doesNotHaveDuplicates().allMatch(id -> id > 7_000_000);
  }

  @Test
  void largeStaleCopiesDoNotDisplaceTheOnlyHoldersOfNewerBlocks() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    Relocate.Builder relocate = Relocate.newBuilder();
    for (String worker : cluster.workers.keySet()) {
      boolean holds = group.getHoldersList().contains(worker);
      relocate.addInventories(
          holds ? hasBlock(worker, group, 2, 10) : hasBlock(worker, group, 1, 999));
    }

    CopyRanking.rank(relocate);
    apply(cluster, relocate, 0);

    assertThat(cluster.group(group.getId()).getHoldersList())
        .containsAll(group.getHoldersList().subList(0, 2));
  }

  @Test
  void threePartsWithTheNewestBlockDoNotDisplaceEveryCopyOfTheOthers() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    Relocate.Builder relocate = Relocate.newBuilder();
    for (String worker : cluster.workers.keySet()) {
      boolean holds = group.getHoldersList().contains(worker);
      relocate.addInventories(
          holds ? hasBlock(worker, group, 1, 10) : hasBlock(worker, group, 2, 999));
    }

    CopyRanking.rank(relocate);
    apply(cluster, relocate, 0);

    assertThat(cluster.group(group.getId()).getHoldersList())
        .containsAnyElementsOf(group.getHoldersList());
  }

  @Test
  void whileWritesGoOnAGroupStaysWithHoldersThatHaveAnyOfIt() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    Relocate.Builder relocate = Relocate.newBuilder();
    for (String worker : cluster.workers.keySet()) {
      relocate.addInventories(
          has(worker, group.getId(), 1, group.getHoldersList().contains(worker) ? 10 : 999));
    }
    Topology topology = cluster.log.state.topology();
    Groups groups = new Groups(topology, 1000);

    new Relocation(topology, groups).apply(relocate.build(), false, 0);
    groups.publish();

    assertThat(cluster.group(group.getId()).getHoldersList()).isEqualTo(group.getHoldersList());
  }

  @Test
  void workersThatTheGroupMovedToStandByThoughItsHoldersHaveNewerBlocks() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    Relocate.Builder relocate = Relocate.newBuilder().setResume(true);
    for (String worker : cluster.workers.keySet()) {
      relocate.addInventories(
          hasBlock(worker, group, group.getHoldersList().contains(worker) ? 2 : 1, 10));
    }

    resumeAfterLostChanges(cluster, relocate);

    assertThat(Topology.sources(cluster.group(group.getId())))
        .containsExactlyInAnyOrderElementsOf(cluster.workers.keySet());
  }

  @Test
  void soDoSilentHoldersThatStaleCopiesDisplace() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    Relocate.Builder relocate = Relocate.newBuilder().setResume(true);
    cluster.workers.keySet().stream()
        .filter(worker -> !group.getHoldersList().contains(worker))
        .forEach(worker -> relocate.addInventories(hasBlock(worker, group, 1, 10)));

    resumeAfterLostChanges(cluster, relocate);

    assertThat(cluster.group(group.getId()).getStandbysList())
        .containsExactlyInAnyOrderElementsOf(group.getHoldersList());
  }

  @Test
  void soDoHoldersThatWereEmptyWhenAskedSinceWritesGoOn() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    Relocate.Builder relocate = Relocate.newBuilder().setResume(true);
    for (String worker : cluster.workers.keySet()) {
      relocate.addInventories(
          group.getHoldersList().contains(worker)
              ? Inventory.newBuilder().setWorker(worker)
              : hasBlock(worker, group, 1, 10));
    }

    resumeAfterLostChanges(cluster, relocate);

    assertThat(cluster.group(group.getId()).getStandbysList())
        .containsExactlyInAnyOrderElementsOf(group.getHoldersList());
  }

  @Test
  void aGroupWhoseOnlyLiveCopyIsAStandbysIsRepaired() throws RoostException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    List<String> holders = group.getHoldersList();
    String standby =
        cluster.workers.keySet().stream().filter(name -> !holders.contains(name)).toList().get(0);
    cluster.workers.get(standby).copies.put(group.getId(), group.getEpoch());
    resumeAfterLostChanges(
        cluster,
        Relocate.newBuilder()
            .setResume(true)
            .addInventories(hasBlock(holders.getFirst(), group, 1, 10))
            .addInventories(hasBlock(standby, group, 1, 10)));
    cluster.stop(holders.toArray(String[]::new));

    cluster.run(3 * TestCluster.REPAIR_SECONDS);

    assertThat(cluster.group(group.getId()).getHoldersList()).doesNotContainAnyElementsOf(holders);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aStandbyOnAThirdMachineStaysUntilTheHoldersAreOnThree() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    cluster.start("r1w4", "r1w1");
    cluster.start("r1w5");
    Relocate.Builder relocate = Relocate.newBuilder().setResume(true);
    for (String worker : List.of("r1w1", "r1w2", "r1w4", "r1w5")) {
      cluster.workers.get(worker).copies.put(group.getId(), group.getEpoch());
      relocate.addInventories(hasBlock(worker, group, 1, 10));
    }
    cluster.workers.get("r1w3").copies.clear();
    cluster.workers.get("r1w3").freeBytes = 0;
    cluster.copying = false;

    resumeAfterLostChanges(cluster, relocate);
    cluster.run(10);

    assertThat(cluster.steps.getFirst().getReleaseStandbys()).isFalse();
    assertThat(cluster.group(group.getId()).getStandbysList()).isEmpty();
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aStandbyInTheSecondRackStaysUntilAHolderIsThere() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    cluster.start("r2w1");
    cluster.workers.get("r2w1").freeBytes = 0;
    cluster.workers.get("r2w1").copies.put(group.getId(), group.getEpoch());
    Relocate.Builder relocate = Relocate.newBuilder().setResume(true);
    cluster.workers.keySet().forEach(name -> relocate.addInventories(hasBlock(name, group, 1, 10)));
    resumeAfterLostChanges(cluster, relocate);
    cluster.run(10);
    assertThat(cluster.group(group.getId()).getStandbysList()).containsExactly("r2w1");
    assertThat(cluster.beat(cluster.workers.get("r1w1"))).allMatch(Assignment::getCovered);

    cluster.workers.get("r2w1").freeBytes = 1L << 40;
    cluster.run(10);
    assertThat(cluster.group(group.getId()).getHoldersList()).contains("r2w1");
    assertThat(cluster.group(group.getId()).getStandbysList()).isEmpty();
  }

  @Test
  void outsidersKeepABlockUntilThreeServeIt() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    long block = Frames.blockId(group.getId(), 1);
    cluster.stop("r1w2", "r1w3");
    cluster.run(5);
    assertThat(isScarce(cluster, block)).as("before the resume").isTrue();

    resumeAfterLostChanges(
        cluster,
        Relocate.newBuilder().setResume(true).addInventories(hasBlock("r1w1", group, 1, 10)));
    assertThat(isScarce(cluster, block)).as("one copy").isTrue();
    cluster.start("r1w2");
    assertThat(isScarce(cluster, block)).as("two").isTrue();
    cluster.start("r1w3");
    assertThat(isScarce(cluster, block)).as("three").isFalse();

    cluster.workers.get("r1w3").damaged.add(block);
    cluster.run(1);
    assertThat(isScarce(cluster, block)).as("one of three is damaged").isTrue();
    assertThat(isScarce(cluster, block + 1)).isFalse();
  }

  @Test
  void aLateWorkerIsNotLetGoUntilThreeOthersServeWhatItKeeps() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    cluster.start("r1w4");
    cluster.stop("r1w2", "r1w3");
    cluster.setDraining(true, "r1w4");
    cluster.run(6);
    resumeAfterLostChanges(
        cluster,
        Relocate.newBuilder().setResume(true).addInventories(hasBlock("r1w1", group, 1, 10)));
    assertThat(isDrained(cluster, "r1w4")).as("it keeps nothing").isTrue();

    cluster.workers.get("r1w4").hasListed = false;
    cluster.start("r1w4");
    assertThat(isDrained(cluster, "r1w4")).as("it has yet to look at its disks").isFalse();
    cluster.workers.get("r1w4").hasListed = true;
    cluster.workers.get("r1w4").strays.add(Frames.blockId(group.getId(), 1));
    cluster.run(6);
    assertThat(isDrained(cluster, "r1w4")).as("it has the second copy").isFalse();
    assertThat(cluster.leader.objectionsToStopping(List.of("r1w4")).getReasonsList()).isNotEmpty();
    cluster.failOver();
    assertThat(isDrained(cluster, "r1w4")).as("this leader has yet to hear it").isFalse();
    cluster.run(1);
    cluster.stop("r1w4");
    cluster.start("r1w2");
    cluster.run(2 * TestCluster.REPAIR_SECONDS);
    assertThat(isDrained(cluster, "r1w4")).as("it is silent, with the third").isFalse();
    cluster.failOver();
    cluster.run(12);
    assertThat(isDrained(cluster, "r1w4")).as("this leader has never heard it").isFalse();
    assertThat(cluster.log.state.topology().findWorker("r1w4")).as("nor forgotten").isNotNull();

    cluster.start("r1w3");
    assertThat(isDrained(cluster, "r1w4")).isTrue();
  }

  @Test
  void onlyAListingOfAllItsDisksEndsTheDrainOfALateWorker() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    cluster.stop("r1w2", "r1w3");
    resumeAfterLostChanges(
        cluster,
        Relocate.newBuilder().setResume(true).addInventories(hasBlock("r1w1", group, 1, 10)));
    TestCluster.Worker late = cluster.workers.computeIfAbsent("r1w4", TestCluster.Worker::new);
    late.hasListed = false;
    cluster.start("r1w4");
    cluster.setDraining(true, "r1w4");

    cluster.run(TestCluster.REPAIR_SECONDS);
    assertThat(isDrained(cluster, "r1w4")).as("its disks are slow").isFalse();
    late.up = false;
    cluster.run(2 * TestCluster.REPAIR_SECONDS);
    assertThat(isDrained(cluster, "r1w4")).as("it is paused after its first reports").isFalse();
    assertThat(cluster.log.state.topology().findWorker("r1w4")).as("nor forgotten").isNotNull();
    late.up = true;
    late.hasListed = true;
    late.lostDisks.add("/disk2: not mounted");
    cluster.run(TestCluster.REPAIR_SECONDS);
    assertThat(isDrained(cluster, "r1w4")).as("one disk is not in its listing").isFalse();

    late.lostDisks.clear();
    cluster.start("r1w4");
    assertThat(isDrained(cluster, "r1w4")).isTrue();
  }

  @Test
  void aRepairNeedsNoRoomForWhatItsTargetKeeps() throws RoostException {
    TestCluster cluster = new TestCluster(1, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    List<Long> blocks = new ArrayList<>(List.of(cluster.log.block));
    for (int i = 0; i < 9; i++) {
      cluster.write(cluster.request("r1w1").setPreferGroup(group.getId()));
      blocks.add(cluster.log.block);
    }
    cluster.start("r1w4");
    TestCluster.Worker former = cluster.workers.get("r1w4");
    former.freeBytes = 4L * TestCluster.BLOCK_BYTES;
    former.strays.addAll(blocks.subList(0, 5));
    cluster.stop("r1w3");
    cluster.run(2 * TestCluster.REPAIR_SECONDS);
    assertThat(cluster.steps).as("the other five don't fit").isEmpty();

    former.strays.addAll(blocks.subList(5, 8));
    cluster.run(5);

    assertThat(cluster.isHealthy()).isTrue();
  }

  private static boolean isDrained(TestCluster cluster, String name) {
    return cluster.status().getWorkersList().stream()
        .anyMatch(state -> state.getWorker().getName().equals(name) && state.getDrain().getDone());
  }

  private static boolean isScarce(TestCluster cluster, long block) {
    return !cluster.leader.copiesOf(Frames.group(block)).keepersOf(block).canSpare(List.of());
  }

  private static void resumeAfterLostChanges(TestCluster cluster, Relocate.Builder relocate)
      throws RoostException {
    CopyRanking.rank(relocate);
    cluster.log.upkeep(Upkeep.newBuilder().setChangesLost(true));
    cluster.log.run(Command.newBuilder().setRelocate(relocate.setBlockHorizon(1)));
  }

  private static Inventory.Builder hasBlock(
      String worker, GroupRecord group, int number, long bytes) {
    Inventory.Builder inventory = has(worker, group.getId(), number, bytes);
    inventory
        .getGroupsBuilder(0)
        .addBlocks(Frames.blockId(group.getId(), number))
        .addBlockBytes(bytes);
    return inventory;
  }

  private static Inventory.Builder has(String worker, int group, int lastNumber, long bytes) {
    return Inventory.newBuilder()
        .setWorker(worker)
        .addGroups(
            StoredGroup.newBuilder()
                .setGroup(group)
                .setLastBlock(Frames.blockId(group, lastNumber))
                .setBytes(bytes));
  }

  private static void apply(TestCluster cluster, Relocate.Builder relocate, long stampMillis) {
    Topology topology = cluster.log.state.topology();
    Groups groups = new Groups(topology, 1000);
    new Relocation(topology, groups).apply(relocate.build(), true, stampMillis);
    groups.publish();
  }
}

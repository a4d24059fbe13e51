package roost.meta;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.REPAIR_SECONDS;
import static roost.meta.TestCluster.rack;
import static roost.meta.TestCluster.racks;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.meta.TestCluster.Worker;
import roost.meta.repair.Repair;
import roost.meta.stored.GroupRecord;
import roost.wire.health.RackOutages;
import roost.wire.proto.Assignment;
import roost.wire.proto.GroupStep;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.WorkerInfo;

class RepairTest {
  private static TestCluster loaded(int racks, int each, int blocksEach) throws IOException {
    TestCluster cluster = new TestCluster(racks, each, 1);
    cluster.writeEverywhere(blocksEach);
    cluster.run(REPAIR_SECONDS);
    assertThat(cluster.steps).isEmpty();
    return cluster;
  }

  @Test
  void aDeadWorkersGroupsMoveAfterTheDelayWidelyAndInsideRacks() throws IOException {
    TestCluster cluster = loaded(4, 3, 8);
    List<GroupRecord> lost = cluster.groupsOf("r1w1");
    cluster.stop("r1w1");
    cluster.run(REPAIR_SECONDS - 2);
    assertThat(cluster.steps).isEmpty();
    assertThat(cluster.health().getUnderReplicated()).isEqualTo(lost.size());

    cluster.run(5);

    assertThat(cluster.isHealthy()).isTrue();
    assertThat(cluster.groups()).allMatch(group -> racks(group.getHoldersList()) == 2);
    assertThat(cluster.steps).hasSize(2 * lost.size());
    assertThat(cluster.steps.stream().map(GroupStep::getJoining).distinct()).hasSize(11);
  }

  @Test
  void copiesInsideRacksComeFromDifferentSources() throws IOException {
    TestCluster cluster = loaded(6, 20, 8);
    cluster.copying = false;
    List<String> dead = List.of("r1w1", "r3w7", "r5w13");
    dead.forEach(cluster::stop);
    cluster.run(2 * REPAIR_SECONDS);

    List<String> sources = new ArrayList<>();
    for (GroupRecord group : cluster.groups()) {
      group.getHoldersList().stream()
          .filter(holder -> !group.getJoining().isEmpty() && !dead.contains(holder))
          .filter(holder -> racks(List.of(holder, group.getJoining())) == 1)
          .forEach(sources::add);
    }
    assertThat(sources).hasSizeGreaterThan(40);
    assertThat(sources.stream().distinct()).hasSizeGreaterThan(sources.size() * 9 / 10);
  }

  @Test
  void aTargetCopiesOnlyAFewGroupsAtOnce() throws IOException {
    TestCluster cluster = loaded(2, 3, 8);
    cluster.copying = false;
    cluster.stop("r1w1");
    cluster.run(2 * REPAIR_SECONDS);

    assertThat(
            cluster.steps.stream().collect(groupingBy(GroupStep::getJoining, counting())).values())
        .contains((long) Repair.MOVES_PER_TARGET)
        .allMatch(moves -> moves <= Repair.MOVES_PER_TARGET);
    cluster.copying = true;
    cluster.run(10);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aLastCopyIsUrgentAndMovesAtOnce() throws IOException {
    TestCluster cluster = loaded(4, 3, 1);
    GroupRecord group = cluster.group(1);
    cluster.copying = false;
    cluster.stop(group.getHolders(0), group.getHolders(1));
    cluster.run(3);

    String joiner = cluster.group(1).getJoining();
    assertThat(rack(joiner)).isEqualTo(rack(group.getHolders(2)));
    assertThat(cluster.beat(cluster.workers.get(joiner)))
        .filteredOn(assignment -> assignment.getGroup() == 1)
        .singleElement()
        .matches(Assignment::getUrgent);
  }

  @Test
  void aDeadJoinerIsReplacedAndAReturningHolderCancelsTheMove() throws IOException {
    TestCluster cluster = loaded(4, 3, 0);
    GroupRecord group = cluster.write("r1w1");
    cluster.copying = false;
    cluster.stop("r1w1");
    cluster.run(REPAIR_SECONDS + 1);
    String first = cluster.group(1).getJoining();

    cluster.stop(first);
    cluster.run(4);
    assertThat(cluster.group(1).getJoining()).isNotEmpty().isNotEqualTo(first);
    cluster.start("r1w1");
    cluster.run(1);

    assertThat(cluster.group(1).getJoining()).isEmpty();
    assertThat(cluster.group(1).getHoldersList()).isEqualTo(group.getHoldersList());
  }

  @Test
  void aSilentHolderThatMayHaveTheOnlyGoodCopyStays() throws IOException {
    TestCluster cluster = loaded(4, 3, 0);
    GroupRecord group = cluster.write("r1w1");
    cluster.stop("r1w1");
    group.getHoldersList().stream()
        .skip(1)
        .forEach(name -> cluster.workers.get(name).damaged.add(cluster.log.block));
    cluster.run(4);
    Worker joiner = cluster.workers.get(cluster.group(1).getJoining());
    joiner.copies.put(1, cluster.group(1).getEpoch());
    joiner.damaged.add(cluster.log.block);

    cluster.run(10 * REPAIR_SECONDS);

    assertThat(cluster.log.manifest(1).getLocation().getHoldersList())
        .extracting(WorkerInfo::getName)
        .containsAll(group.getHoldersList());
    assertThat(cluster.health().getMissing()).isEqualTo(1);

    cluster.start("r1w1");
    cluster.run(10 * REPAIR_SECONDS);
    assertThat(cluster.health().getMissing()).isZero();
    assertThat(cluster.group(1).getStandbysList()).containsExactly("r1w1");

    cluster.workers.values().forEach(worker -> worker.damaged.clear());
    cluster.run(2);
    assertThat(cluster.group(1).getStandbysList()).isEmpty();
  }

  @Test
  void theOtherBlocksOfItsGroupGetTheirThirdCopy() throws IOException {
    TestCluster cluster = loaded(4, 3, 0);
    GroupRecord group = cluster.write("r1w1");
    long missing = cluster.log.block;
    cluster.log.openBlock(
        OpenBlock.newBuilder()
            .setHead("r1w1")
            .setIncarnation(cluster.log.incarnation("r1w1"))
            .addAllMembers(group.getHoldersList())
            .build());
    cluster.log.put("/sound");
    cluster.stop("r1w1");
    cluster.workers.values().forEach(worker -> worker.damaged.add(missing));
    cluster.run(4);
    cluster.workers.get(cluster.group(1).getJoining()).copies.put(1, cluster.group(1).getEpoch());

    cluster.run(10 * REPAIR_SECONDS);

    assertThat(cluster.health().getUnderReplicated()).isZero();
  }

  @Test
  void aVanishedRackHoldsBackAllForAMinuteAndThenAllButLastCopies() throws IOException {
    TestCluster cluster = loaded(4, 3, 8);
    cluster.stop("r1w1", "r1w2", "r1w3");
    cluster.run(60);
    assertThat(cluster.steps).isEmpty();
    cluster.run(15);

    for (GroupRecord group : cluster.groups()) {
      assertThat(group.getHoldersList().stream().filter(name -> rack(name).equals("r1")))
          .hasSizeLessThan(2);
    }
    assertThat(cluster.steps.stream().filter(step -> !step.getLeaving().isEmpty())).hasSize(24);
    cluster.run(RackOutages.DELAYS * REPAIR_SECONDS);
    assertThat(cluster.isHealthy()).isTrue();
    assertThat(cluster.groups()).allMatch(group -> racks(group.getHoldersList()) > 1);
  }

  @Test
  void theSpreadReturnsWithASecondRack() throws IOException {
    TestCluster cluster = loaded(1, 4, 8);
    List<String> heads = cluster.groups().stream().map(group -> group.getHolders(0)).toList();
    cluster.start("r2w1");
    cluster.run(10);

    assertThat(cluster.groups()).allMatch(group -> racks(group.getHoldersList()) == 2);
    assertThat(cluster.groups().stream().map(group -> group.getHolders(0))).isEqualTo(heads);
  }

  @Test
  void blocksInOneRackAreCountedWhileAnotherIsLive() throws IOException {
    TestCluster cluster = loaded(1, 4, 1);
    assertThat(cluster.health().getInOneRack()).isZero();

    cluster.start("r2w1");
    assertThat(cluster.health().getInOneRack()).isEqualTo(4);

    cluster.run(10);
    assertThat(cluster.health().getInOneRack()).isZero();
  }

  @Test
  void holdersThatTurnOutToShareAMachineAreParted() throws IOException {
    TestCluster cluster = loaded(2, 3, 0);
    GroupRecord group = cluster.write("r1w1");
    cluster.start(group.getHolders(1), "r1w1");
    assertThat(cluster.health().getUnderReplicated()).isEqualTo(1);

    cluster.run(4);

    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void anEmptiedHolderWithoutSpaceIsReplaced() throws IOException {
    TestCluster cluster = loaded(4, 3, 2);
    cluster.workers.get("r1w1").copies.clear();
    cluster.workers.get("r1w1").freeBytes = 0;
    cluster.run(5);

    assertThat(cluster.groupsOf("r1w1")).isEmpty();
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aSlowStartOrTheLeadersOwnPauseMovesNothing() throws IOException {
    TestCluster cluster = loaded(4, 3, 8);
    cluster.nowMillis += 600_000;
    assertThat(cluster.status().getWorkersList()).noneMatch(state -> state.getWorker().getSilent());
    cluster.stop(cluster.workers.keySet().toArray(String[]::new));
    cluster.failOver();
    for (String worker : cluster.workers.keySet()) {
      cluster.start(worker);
      cluster.run(1);
    }

    assertThat(cluster.steps).isEmpty();
  }

  @Test
  void workersThatComeBackOverMinutesStartNoMoveAndNothingIsUrgent() throws IOException {
    TestCluster cluster = loaded(4, 5, 8);
    cluster.stop(cluster.workers.keySet().toArray(String[]::new));
    cluster.failOver();
    cluster.run(10 * REPAIR_SECONDS);
    for (Worker worker : cluster.workers.values()) {
      cluster.start(worker.name);
      cluster.run(REPAIR_SECONDS - 2);
      assertThat(cluster.beat(worker)).noneMatch(Assignment::getUrgent);
    }

    assertThat(cluster.steps).isEmpty();
  }

  @Test
  void aLeaderThatHearsFewWorkersForAMomentStartsNoMove() throws IOException {
    TestCluster cluster = loaded(4, 10, 8);
    cluster.run(2 * REPAIR_SECONDS);
    // Some of each rack, since whole racks would be excused for longer.
    cluster.stop(
        cluster.workers.keySet().stream()
            .filter(name -> !name.matches(".*w[12]"))
            .toArray(String[]::new));
    cluster.run(REPAIR_SECONDS - 2);
    assertThat(cluster.steps).isEmpty();

    cluster.run(REPAIR_SECONDS);
    assertThat(cluster.steps).as("if they stay away").isNotEmpty();
  }

  @Test
  void mostRacksThatStayAwayAreRepairedAfterTheirExcuse() throws IOException {
    TestCluster cluster = loaded(4, 10, 8);
    cluster.run(2 * REPAIR_SECONDS);
    cluster.stop(cluster.workers.keySet().stream().skip(10).toArray(String[]::new));
    cluster.run(REPAIR_SECONDS - 2);
    assertThat(cluster.steps).isEmpty();

    cluster.run(RackOutages.DELAYS * REPAIR_SECONDS);
    assertThat(cluster.steps).isNotEmpty();
  }

  @Test
  void thoseThatNeverComeBackAreReplacedThoughAnotherKeepsRestarting() throws IOException {
    TestCluster cluster = loaded(4, 5, 8);
    cluster.stop("r1w1", "r2w1", "r3w1");
    cluster.run(4);
    for (int i = 0; i < 4; i++) {
      cluster.start("r4w1");
      cluster.run(REPAIR_SECONDS / 2);
    }

    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aNewLeaderCallsNothingUrgentBeforeTheHoldersHaveReported() throws IOException {
    TestCluster cluster = loaded(4, 3, 8);
    cluster.failOver();

    assertThat(cluster.beat(cluster.workers.get("r1w1"))).noneMatch(Assignment::getUrgent);
  }

  static LongStream seeds() {
    return LongStream.range(0, 20);
  }

  /** At most two disks are gone or away at a time, counted until the cluster is healthy again. */
  @ParameterizedTest
  @MethodSource("seeds")
  void randomFaultsNeverLeaveAGroupWithoutACopyAndAlwaysHeal(long seed) throws IOException {
    TestCluster cluster = new TestCluster(3, 3, seed);
    List<Worker> workers = List.copyOf(cluster.workers.values());
    cluster.writeEverywhere(4);
    int wipes = 0;
    for (int second = 0; second < 300; second++) {
      Worker worker = workers.get(cluster.random.nextInt(workers.size()));
      switch (cluster.random.nextInt(12)) {
        case 0, 1 -> worker.up = false;
        case 2, 3, 4 -> cluster.start(worker.name);
        case 5 -> cluster.failOver();
        case 6 -> cluster.copying = !cluster.copying;
        case 7 -> {
          if (wipes++ < 2) {
            worker.copies.clear();
            cluster.start(worker.name);
          }
        }
        default -> {}
      }
      cluster.run(1);
      assertThat(cluster.groups()).allMatch(group -> cluster.copiesOnDisk(group) > 0);
      if (cluster.groups().stream().allMatch(group -> cluster.copiesOnDisk(group) == 3)) {
        wipes = 0;
      }
    }
    cluster.copying = true;
    for (Worker worker : workers) {
      cluster.start(worker.name);
    }
    cluster.run(20);

    assertThat(cluster.isHealthy()).isTrue();
    assertThat(cluster.groups())
        .allMatch(group -> cluster.copiesOnDisk(group) == 3 && group.getJoining().isEmpty())
        .allMatch(group -> racks(group.getHoldersList()) > 1);
  }
}

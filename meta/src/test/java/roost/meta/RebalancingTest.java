package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;
import static roost.meta.TestCluster.REPAIR_SECONDS;
import static roost.meta.TestCluster.rack;

import java.io.IOException;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.GroupStep;

class RebalancingTest {
  private static final long DISK_BYTES = 1L << 40;
  private static final int ENOUGH_SECONDS = REPAIR_SECONDS + 40;

  private static TestCluster loaded(int racks, int each) throws IOException {
    TestCluster cluster = new TestCluster(racks, each, 1);
    cluster.workers.values().forEach(worker -> worker.capacityBytes = DISK_BYTES);
    cluster.writeEverywhere(16);
    cluster.run(2);
    return cluster;
  }

  private static TestCluster beingLoaded() throws IOException {
    TestCluster cluster = loaded(4, 3);
    Set<Long> open = cluster.workers.get("r1w1").open;
    cluster.log.state.topology().groups().stream()
        .filter(group -> group.getId() % 2 == 0)
        .forEach(group -> open.addAll(group.getOpenList()));
    return cluster;
  }

  private static List<String> add(TestCluster cluster, int rack, int first, int count)
      throws IOException {
    List<String> names =
        IntStream.range(first, first + count).mapToObj(i -> "r" + rack + "w" + i).toList();
    for (String name : names) {
      cluster.start(name);
      cluster.workers.get(name).capacityBytes = DISK_BYTES;
    }
    return names;
  }

  @Test
  void noMoveForBalanceSealsABlockThatIsBeingWritten() throws IOException {
    TestCluster cluster = loaded(4, 3);
    Set<Long> open = cluster.workers.get("r1w1").open;
    cluster.log.state.topology().groups().forEach(group -> open.addAll(group.getOpenList()));
    add(cluster, 5, 1, 3);
    cluster.run(3 * REPAIR_SECONDS);
    assertThat(cluster.steps).isEmpty();

    open.clear();
    cluster.run(3 * REPAIR_SECONDS);
    assertThat(cluster.steps).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "4, 3, 5, 1, 3, 10",
    "4, 3, 1, 4, 1, 9",
    "2, 3, 3, 1, 6, 6",
    "2, 4, 1, 5, 4, 7",
    "6, 20, 7, 1, 20, 30",
    "6, 20, 3, 21, 1, 30"
  })
  void newWorkersGetTheirSharesWithFewMovesAndThenNothingMoves(
      int racks, int each, int newRack, int first, int count, int leastPartners)
      throws IOException {
    TestCluster cluster = loaded(racks, each);
    List<String> added = add(cluster, newRack, first, count);
    cluster.run(REPAIR_SECONDS - 2);
    assertThat(cluster.steps).isEmpty();
    assertThat(cluster.status().getUnevenBytes()).isPositive();

    long overfull =
        cluster.workers.keySet().stream().filter(name -> cluster.blocksOn(name) > 3 * 16).count();

    cluster.runWhole(ENOUGH_SECONDS);

    LongSummaryStatistics blocks =
        cluster.workers.keySet().stream().mapToLong(cluster::blocksOn).summaryStatistics();
    // Within 5%, or one group of two blocks, which no move can improve on.
    double slack = Math.max(2, 0.05 * blocks.getAverage());
    assertThat((double) blocks.getMin()).isCloseTo(blocks.getAverage(), within(slack));
    assertThat((double) blocks.getMax()).isCloseTo(blocks.getAverage(), within(slack));
    assertThat(cluster.workers.keySet())
        .allMatch(name -> cluster.partnersOf(name) >= leastPartners);
    long needed = added.stream().mapToLong(name -> cluster.groupsOf(name).size()).sum();
    assertThat(swaps(cluster)).hasSizeLessThanOrEqualTo((int) (needed + Math.max(2, overfull)));
    assertThat(cluster.status().getUnevenBytes()).isZero();
    cluster.steps.clear();
    cluster.failOver();
    cluster.run(3 * REPAIR_SECONDS);
    assertThat(cluster.steps).isEmpty();
  }

  @Test
  void aNewRackHoldsAThirdOfItsCopiesAloneSoThatItsRepairsStayInRacks() throws IOException {
    TestCluster cluster = loaded(6, 10);
    List<String> added = add(cluster, 7, 1, 10);
    cluster.runWhole(ENOUGH_SECONDS);

    List<GroupRecord> copies =
        added.stream().flatMap(name -> cluster.groupsOf(name).stream()).toList();
    long lone =
        copies.stream()
            .filter(group -> group.getHoldersList().stream().filter(added::contains).count() == 1)
            .count();
    assertThat((double) lone / copies.size()).isLessThan(0.4);
  }

  @Test
  void aNewWorkerGetsItsPartOfOldAndNewData() throws IOException {
    TestCluster cluster = loaded(4, 5);
    int lastOldGroup = cluster.log.state.topology().lastGroupId();
    add(cluster, 5, 1, 5);
    cluster.writeEverywhere(16);
    cluster.runWhole(ENOUGH_SECONDS);
    List<String> added = add(cluster, 6, 1, 5);
    cluster.runWhole(ENOUGH_SECONDS);

    // A scan reads one copy in three, so a third of an even part keeps a worker busy.
    double evenPart = 3.0 * lastOldGroup / cluster.workers.size();
    for (String name : added) {
      List<GroupRecord> groups = cluster.groupsOf(name);
      long old = groups.stream().filter(group -> group.getId() <= lastOldGroup).count();
      assertThat((double) Math.min(old, groups.size() - old)).isGreaterThan(evenPart / 3);
    }
  }

  @Test
  void whatAFewLargeFilesLeaveUnevenIsLeftAlone() throws IOException {
    TestCluster cluster = loaded(4, 3);
    cluster.workers.get("r1w1").capacityBytes = DISK_BYTES * 5 / 6;
    cluster.run(3 * REPAIR_SECONDS);

    assertThat(cluster.steps).isEmpty();
    assertThat(cluster.status().getUnevenBytes()).isZero();
  }

  @Test
  void whileManyGroupsAreWrittenToRebalancingWaitsTenMinutes() throws IOException {
    TestCluster cluster = beingLoaded();
    cluster.workers.get("r2w1").capacityBytes = DISK_BYTES * 7 / 10;

    cluster.run(590);
    assertThat(cluster.steps).isEmpty();

    cluster.run(20);
    assertThat(cluster.steps).isNotEmpty();
  }

  @Test
  void earlyInALoadOnlyANewWorkerStartsMovesAndOldSizesDoNot() throws IOException {
    TestCluster cluster = beingLoaded();
    cluster.groupsOf("r2w1").forEach(group -> cluster.unmeasured.add(group.getId()));
    cluster.run(3 * REPAIR_SECONDS);
    assertThat(cluster.steps).isEmpty();

    add(cluster, 5, 1, 1);
    cluster.run(3 * REPAIR_SECONDS);
    assertThat(cluster.blocksOn("r5w1")).isPositive();
  }

  @Test
  void sharesFollowCapacity() throws IOException {
    TestCluster cluster = loaded(4, 3);
    cluster.workers.get("r1w1").capacityBytes = 2 * DISK_BYTES;
    cluster.workers.get("r2w1").capacityBytes = DISK_BYTES / 2;
    cluster.runWhole(ENOUGH_SECONDS);

    double share = 12 * 16 * 3 / 12.5;
    assertThat((double) cluster.blocksOn("r1w1")).isCloseTo(2 * share, withinPercentage(10));
    assertThat((double) cluster.blocksOn("r2w1")).isCloseTo(share / 2, withinPercentage(10));
  }

  @Test
  void aHugeWorkerDoesNotKeepANewcomerFromItsShare() throws IOException {
    TestCluster cluster = loaded(4, 3);
    cluster.workers.get("r1w1").capacityBytes = 100 * DISK_BYTES;
    add(cluster, 2, 4, 1);
    cluster.runWhole(3 * ENOUGH_SECONDS);

    long rest = 12 * 16 * 3 - cluster.blocksOn("r1w1");
    assertThat((double) cluster.blocksOn("r2w4")).isCloseTo(rest / 12.0, withinPercentage(15));
  }

  @Test
  void aWorkerIsNotFilledBeyondItsFreeSpace() throws IOException {
    TestCluster cluster = loaded(4, 3);
    add(cluster, 1, 4, 1);
    cluster.workers.get("r1w4").freeBytes = 7 * TestCluster.BLOCK_BYTES;
    cluster.copying = false;
    cluster.run(ENOUGH_SECONDS);

    assertThat(cluster.blocksOn("r1w4")).isEqualTo(4);
  }

  @Test
  void aRackThatMustHoldACopyOfEverythingIsLeftAlone() throws IOException {
    TestCluster cluster = new TestCluster(1, 6, 1);
    cluster.workers.values().forEach(worker -> worker.capacityBytes = DISK_BYTES);
    add(cluster, 2, 1, 1);
    cluster.writeEverywhere(16);
    cluster.runWhole(ENOUGH_SECONDS);
    cluster.steps.clear();

    cluster.runWhole(3 * REPAIR_SECONDS + 5);

    assertThat(cluster.steps).isEmpty();
    assertThat(cluster.status().getUnevenBytes()).isZero();
  }

  @Test
  void repairTakesOverAndRebalancingGoesOnAfterIt() throws IOException {
    TestCluster cluster = loaded(4, 3);
    add(cluster, 5, 1, 3);
    cluster.copying = false;
    cluster.run(REPAIR_SECONDS + 2);
    assertThat(cluster.status().getRebalancing()).isEqualTo(12);

    cluster.stop("r1w1");
    cluster.run(REPAIR_SECONDS + 2);
    assertThat(cluster.status().getRebalancing()).isZero();
    assertThat(cluster.groupsOf("r1w1")).allMatch(group -> !group.getJoining().isEmpty());

    cluster.copying = true;
    cluster.run(ENOUGH_SECONDS);
    assertThat(cluster.isHealthy()).isTrue();
    assertThat((double) cluster.blocksOn("r5w1")).isCloseTo(12 * 48 / 14.0, withinPercentage(10));
  }

  @Test
  void noHolderLeavesWhileAnotherIsAwayAndARestartLosesNoMove() throws IOException {
    TestCluster cluster = loaded(4, 3);
    add(cluster, 5, 1, 1);
    cluster.copying = false;
    cluster.run(REPAIR_SECONDS + 2);
    GroupRecord moving = cluster.groupsOf("r5w1").getFirst();
    String staying = moving.getHolders(0);
    assertThat(rack(moving.getRelieving())).isNotEqualTo(rack(staying));

    cluster.stop("r5w1", staying);
    cluster.failOver();
    cluster.run(6);
    cluster.start("r5w1");
    cluster.copying = true;
    cluster.run(4);
    assertThat(cluster.group(moving.getId()).getEpoch()).isEqualTo(moving.getEpoch());
    cluster.start(staying);
    cluster.run(2);

    assertThat(cluster.group(moving.getId()).getHoldersList())
        .contains("r5w1", staying)
        .doesNotContain(moving.getRelieving());
  }

  private static List<GroupStep> swaps(TestCluster cluster) {
    return cluster.steps.stream().filter(step -> !step.getLeaving().isEmpty()).toList();
  }
}

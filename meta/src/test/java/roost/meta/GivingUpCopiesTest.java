package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.proto.Assignment;
import roost.wire.proto.BlockState;
import roost.wire.proto.StandIn;

/**
 * One group of five parts' size, whose first two holders share a rack. Stand-ins fetch at once, and
 * others only when a test lets them.
 */
class GivingUpCopiesTest {
  private TestCluster cluster;
  private int id;
  private List<String> holders;
  private List<Long> blocks;

  @BeforeEach
  void load() throws RoostException {
    cluster = new TestCluster(2, 4, 1);
    id = cluster.write("r1w1").getId();
    holders = group().getHoldersList();
    for (int block = 1; block < 60; block++) {
      cluster.write(cluster.request("r1w1").setPreferGroup(id));
    }
    blocks = cluster.blocksOf(id);
    cluster.run(REPAIR_SECONDS);
    cluster.copying = false;
    cluster.fillingParts = true;
  }

  @Test
  void aRestartedStandInStaysWhileItVerifiesTheOnlyCopy() throws RoostException {
    loseDisk(holders.get(0), blocks);
    List<StandIn> standIns = group().getStandInsList();
    for (StandIn standIn : standIns) {
      worker(standIn.getWorker()).unverified.addAll(blocks);
      cluster.start(standIn.getWorker());
    }
    holders.forEach(holder -> worker(holder).damaged.addAll(blocks));
    cluster.failOver();
    cluster.run(3 * REPAIR_SECONDS);

    assertThat(group().getStandInsList()).hasSize(5).isEqualTo(standIns);
    cluster.workers.values().forEach(worker -> worker.unverified.clear());
    cluster.run(1);
    assertThat(cluster.health().getMissing()).isZero();
  }

  @Test
  void aLeaverStandsByIfTheJoinerWasAlreadyTheThirdCopy() throws RoostException {
    cluster.stop(holders.get(0));
    loseDisk(holders.get(1), blocks.subList(0, 30));
    cluster.run(REPAIR_SECONDS + 5);
    String joiner = group().getJoining();
    loseDisk(holders.get(0), blocks.subList(30, 60));
    cluster.run(5);
    assertThat(Topology.partsOf(joiner, group())).isNotEmpty();
    assertThat(cluster.isHealthy()).isTrue();

    cluster.fillingParts = false;
    worker(joiner).copies.put(id, group().getEpoch());
    cluster.run(2);

    assertThat(group().getHoldersList()).contains(joiner);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aSilentLeaverStandsByUntilThereAreThreeCopiesWithoutIt() throws RoostException {
    cluster.percentOfABlock = 1;
    cluster.run(1);
    cluster.stop(holders.get(0), holders.get(1));
    cluster.run(5);
    worker(group().getJoining()).copies.put(id, group().getEpoch());
    cluster.run(2);
    assertThat(Topology.sources(group())).hasSize(4).containsAll(holders);

    cluster.copying = true;
    cluster.run(REPAIR_SECONDS + 5);
    assertThat(Topology.members(group())).hasSize(3);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aMissingRackIsRepairedLikeAMissingCopy() throws RoostException {
    loseDisk(holders.get(1), blocks.subList(0, 30));
    cluster.fillingParts = false;
    loseDisk(holders.get(2), blocks.subList(30, 60));
    for (StandIn standIn : group().getStandInsList()) {
      if (standIn.getWorker().startsWith("r1")) {
        worker(standIn.getWorker()).stoodIn.addAll(blocks);
      }
    }
    cluster.run(1);
    assertThat(cluster.health().getInOneRack()).isPositive();
    assertThat(cluster.beat(worker(holders.get(2)))).noneMatch(Assignment::getCovered);

    cluster.fillingParts = true;
    cluster.run(5);
    assertThat(cluster.isHealthy()).isTrue();
    assertThat(cluster.health().getInOneRack()).isZero();
  }

  @Test
  void aStandInIsNeitherReplacedNorDismissedInItsMaintenance() throws RoostException {
    loseDisk(holders.get(2), blocks);
    List<StandIn> standIns = group().getStandInsList();
    String resting = standIns.getFirst().getWorker();
    assertThat(cluster.maintain(900, List.of(resting))).isEmpty();
    cluster.stop(resting);
    cluster.run(3 * REPAIR_SECONDS);

    assertThat(group().getStandInsList()).isEqualTo(standIns);
  }

  @Test
  void aFormerMemberKeepsABlockThatHasTwoCopies() throws RoostException {
    String outsider = outsider();
    assertThat(cluster.manifestFor(outsider, id).getBlocksList()).noneMatch(BlockState::getScarce);
    cluster.stop(holders.get(0));
    cluster.run(4);
    assertThat(cluster.manifestFor(outsider, id).getBlocksList()).allMatch(BlockState::getScarce);
  }

  @Test
  void aFormerMemberWithAMissingBlockIsBroughtBack() throws RoostException {
    long lost = blocks.get(7);
    String outsider = outsider();
    worker(outsider).strays.add(lost);
    worker(outsider).stoodIn.add(lost);
    holders.forEach(holder -> worker(holder).damaged.add(lost));
    cluster.run(3);

    assertThat(cluster.health().getMissing()).isZero();
    assertThat(Topology.partsOf(outsider, group()))
        .containsExactly(GroupParts.of(lost, group().getParts()));

    holders.forEach(holder -> worker(holder).damaged.clear());
    cluster.run(3);
    assertThat(Topology.members(group())).isEqualTo(holders);
  }

  @Test
  void soIsOneThatIsDrainingAndItsDrainThenEnds() throws RoostException {
    long lost = blocks.get(7);
    String outsider = outsider();
    worker(outsider).strays.add(lost);
    worker(outsider).stoodIn.add(lost);
    cluster.setDraining(true, outsider);
    holders.forEach(holder -> worker(holder).damaged.add(lost));
    cluster.run(3);
    assertThat(cluster.health().getMissing()).isZero();
    assertThat(isDrained(outsider)).isFalse();

    holders.forEach(holder -> worker(holder).damaged.clear());
    cluster.run(3);
    assertThat(isDrained(outsider)).isTrue();
  }

  @Test
  void anAwaitedBlockGetsACopyInPlaceOfOneThatIsCutOff() throws RoostException {
    cluster.write(cluster.request("r1w1").setPreferGroup(id));
    long open = cluster.log.block;
    worker("r1w1").open.add(open);
    String isolated = holders.get(1);
    cluster.cut = (one, other) -> one.equals(isolated) != other.equals(isolated);
    worker(isolated).lost.addAll(holders);
    cluster.workers.values().forEach(worker -> worker.lost.add(isolated));
    cluster.run(15);
    assertThat(cluster.leader.cutOff()).containsExactly(isolated);

    assertThat(cluster.leader.unsafeAmong(Set.of(open))).contains(List.of(open));
    Set<Long> awaited = Set.of(blocks.getFirst());
    assertThat(cluster.leader.secure(awaited)).isFalse();
    cluster.run(3);
    assertThat(cluster.leader.secure(awaited)).isTrue();
    assertThat(cluster.health().getUnderReplicated()).isEqualTo(blocks.size());
  }

  @Test
  void aHolderThatHasLostOnlyAnOutsiderTakesCommits() throws RoostException {
    cluster.write(cluster.request("r1w1").setPreferGroup(id));
    long open = cluster.log.block;
    worker("r1w1").open.add(open);
    cutFromAnOutsider(holders.get(2));

    assertThat(cluster.leader.unsafeAmong(Set.of(open))).contains(List.of());
    assertThat(cluster.leader.secure(Set.of(blocks.getFirst()))).isTrue();
  }

  @Test
  void aDeadStandInIsReplacedThoughOtherPartsCanGetNoSecondRack() throws RoostException {
    cluster.workers.keySet().stream()
        .filter(name -> name.startsWith("r2") && !holders.contains(name))
        .forEach(cluster::stop);
    cluster.start("r1w5");
    cluster.run(REPAIR_SECONDS + 5);
    loseDisk(holders.get(2), blocks);
    assertThat(cluster.health().getUnderReplicated()).isZero();

    cluster.stop(group().getStandInsList().getFirst().getWorker());
    cluster.run(2 * REPAIR_SECONDS);
    assertThat(cluster.health().getUnderReplicated()).isZero();
  }

  @Test
  void aHolderThatIsCutOffIsDrainedWhileAnotherStandsByForIt() throws RoostException {
    cutFromAnOutsider(holders.get(0));
    cluster.setDraining(true, holders.get(1));
    cluster.run(5);
    worker(group().getJoining()).copies.put(id, group().getEpoch());
    cluster.run(10);
    assertThat(group().getStandbysList()).containsExactly(holders.get(1));

    cluster.setDraining(true, holders.get(0));
    cluster.copying = true;
    cluster.run(10);
    assertThat(Topology.members(group())).doesNotContain(holders.get(0), holders.get(1));
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aDrainEndsThoughAnotherHolderStaysCutOff() throws RoostException {
    cluster.copying = true;
    cutFromAnOutsider(holders.get(0));
    cluster.run(2 * REPAIR_SECONDS);
    assertThat(Topology.members(group())).isEqualTo(holders);

    cluster.setDraining(true, holders.get(1));
    cluster.run(15);

    assertThat(isDrained(holders.get(1))).isTrue();
    assertThat(cluster.leader.cutOff()).containsExactly(holders.get(0));
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void soDoesOneThatHasOnlyOldCopiesOfThatHoldersData() throws RoostException {
    cluster.copying = true;
    cutFromAnOutsider(holders.get(0));
    String former = outsider();
    worker(former).copies.put(id, group().getEpoch());
    worker(former).strays.addAll(blocks);
    cluster.run(1);
    cluster.setDraining(true, former);
    assertThat(isDrained(former)).isFalse();

    cluster.run(15);

    assertThat(isDrained(former)).isTrue();
  }

  @Test
  void aRackThatReturnsNeedsNoRoomForTheCopiesThatItKept() throws RoostException {
    cluster.copying = true;
    cluster.stop("r2w1", "r2w2", "r2w3", "r2w4");
    cluster.run(20 * REPAIR_SECONDS);
    assertThat(Topology.members(group())).hasSize(3).allMatch(name -> name.startsWith("r1"));

    String returned = holders.get(2);
    worker(returned).strays.addAll(blocks);
    worker(returned).freeBytes = 20L * TestCluster.BLOCK_BYTES;
    cluster.start(returned);
    cluster.run(3 * REPAIR_SECONDS);
    assertThat(group().getHoldersList()).contains(returned);
  }

  private boolean isDrained(String worker) {
    return cluster.status().getWorkersList().stream()
        .anyMatch(each -> each.getWorker().getName().equals(worker) && each.getDrain().getDone());
  }

  private void cutFromAnOutsider(String holder) throws RoostException {
    String outsider = outsider();
    cluster.cut = (from, to) -> from.equals(outsider) && to.equals(holder);
    worker(outsider).lost.add(holder);
    cluster.run(3);
    assertThat(cluster.leader.cutOff()).containsExactly(holder);
  }

  private void loseDisk(String holder, List<Long> lost) throws RoostException {
    worker(holder).damaged.addAll(lost);
    worker(holder).reportsBacklog = true;
    cluster.start(holder);
    cluster.run(4);
  }

  private String outsider() {
    return cluster.workers.keySet().stream()
        .filter(name -> !holders.contains(name))
        .findFirst()
        .orElseThrow();
  }

  private TestCluster.Worker worker(String name) {
    return cluster.workers.get(name);
  }

  private GroupRecord group() {
    return cluster.group(id);
  }
}

package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.BLOCK_BYTES;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.leader.RepairPurges;
import roost.meta.repair.RoomNeeds;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.proto.JobSpec;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.RemovedPart;
import roost.wire.proto.Upkeep;

/** A group of ten blocks loses r1w1, and only r1w4 can take it. That lacks 3.5 blocks of room. */
class RepairPurgesTest {
  private static final List<String> STUCK = List.of("r1w1", "r1w2", "r1w3");
  private static final List<String> AT_THE_TARGET = List.of("r1w2", "r1w3", "r1w4");
  private static final int LONG_SECONDS = 10 * REPAIR_SECONDS;

  private final TestCluster cluster = new TestCluster(1, 4, 1);
  private final TestLog log = cluster.log;
  private final TestCluster.Worker target = cluster.workers.get("r1w4");
  private final RepairPurges purges = new RepairPurges(cluster.leader.timeToSettle());

  RepairPurgesTest() throws IOException {
    target.freeBytes = 15L * BLOCK_BYTES / 2;
  }

  @Test
  void theOldestRemovalsGoThatTheRepairCannotDoWithout() throws IOException {
    save("/live", 10, STUCK);
    discard("/too-small", 1, AT_THE_TARGET);
    discard("/enough", 4, AT_THE_TARGET);
    discard("/younger", 4, AT_THE_TARGET);
    loseHolder();
    assertThat(chosenWithin(REPAIR_SECONDS + 10)).as("room may be on its way").isEmpty();

    assertThat(chosenWithin(LONG_SECONDS)).containsExactly("/enough");
  }

  @Test
  void aPurgeThatShrinksTheGroupLetsItsRepairStart() throws IOException {
    save("/live", 5, STUCK);
    discard("/a", 2, STUCK);
    discard("/b", 2, STUCK);
    discard("/c", 1, STUCK);
    loseHolder();
    assertThat(chosenWithin(LONG_SECONDS)).containsExactlyInAnyOrder("/a", "/b");

    log.run(TestLog.purge("/a"));
    log.run(TestLog.purge("/b"));
    log.reap(100);
    cluster.run(5);

    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void oneChoiceProvidesForEveryStuckGroup() throws IOException {
    save("/live", 10, STUCK);
    save("/more", 10, List.of("r1w2", "r1w1", "r1w3"));
    discard("/a", 4, AT_THE_TARGET);
    discard("/b", 10, AT_THE_TARGET);
    discard("/c", 10, AT_THE_TARGET);
    loseHolder();

    assertThat(chosenWithin(LONG_SECONDS)).containsExactlyInAnyOrder("/a", "/b");
  }

  @Test
  void theRoomMayLieOnSeveralWorkers() throws IOException {
    cluster.start("r1w5");
    cluster.workers.get("r1w5").freeBytes = 0;
    save("/live", 10, STUCK);
    discard("/a", 2, AT_THE_TARGET);
    discard("/b", 4, List.of("r1w2", "r1w3", "r1w5"));
    loseHolder();

    assertThat(chosenWithin(LONG_SECONDS)).containsExactlyInAnyOrder("/a", "/b");
  }

  @Test
  void nothingGoesIfAllOfItWouldNotDo() throws IOException {
    save("/live", 10, STUCK);
    discard("/too-small", 3, AT_THE_TARGET);
    discard("/elsewhere", 20, List.of("r1w2", "r1w3", "r1w1"));
    loseHolder();

    assertThat(chosenWithin(LONG_SECONDS)).isEmpty();
    assertThat(cluster.health().getRepairObstacle()).contains("r1w4 has too little room");
  }

  @Test
  void norIfTheTargetIsAboutToFreeEnoughOrCannotTellYet() throws IOException {
    save("/live", 10, STUCK);
    discard("/enough", 4, AT_THE_TARGET);
    target.hasListed = false;
    loseHolder();
    assertThat(chosenWithin(LONG_SECONDS)).isEmpty();
    target.hasListed = true;
    target.garbageBytes = 4L * BLOCK_BYTES;
    assertThat(chosenWithin(LONG_SECONDS)).isEmpty();

    target.garbageBytes = 3L * BLOCK_BYTES;

    assertThat(chosenWithin(LONG_SECONDS)).containsExactly("/enough");
  }

  @Test
  void norWhileWorkersDeleteNothing() throws IOException {
    save("/live", 10, STUCK);
    discard("/enough", 4, AT_THE_TARGET);
    log.upkeep(Upkeep.newBuilder().setChangesLost(true));
    loseHolder();

    assertThat(chosenWithin(LONG_SECONDS)).isEmpty();
  }

  @Test
  void aJobThatMayHoldTheRoomIsAwaitedButNoLaterOne() throws IOException {
    save("/live", 10, STUCK);
    discard("/enough", 4, AT_THE_TARGET);
    long first = log.submit(JobSpec.newBuilder().setInput("/live")).getId();
    loseHolder();
    assertThat(chosenWithin(LONG_SECONDS)).isEmpty();

    log.submit(JobSpec.newBuilder().setInput("/live").setOutput("/later"));
    log.cancel(first);

    assertThat(chosenWithin(LONG_SECONDS)).containsExactly("/enough");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void theTrashGivesWayToACopyInASecondRack(int freeBlocks) throws IOException {
    cluster.start("r2w1");
    cluster.workers.get("r2w1").freeBytes = (long) freeBlocks * BLOCK_BYTES;
    save("/live", 10, STUCK);
    discard("/in-the-first-rack", 12, AT_THE_TARGET);
    discard("/enough", 12, List.of("r1w2", "r1w3", "r2w1"));

    assertThat(chosenWithin(LONG_SECONDS)).containsExactly("/enough");
    assertThat(cluster.health().getRepairObstacle()).contains("r2w1 has too little room");
  }

  @Test
  void aSmallGroupGoesToASecondRackThatIsTooFullForNewFiles() throws IOException {
    cluster.start("r2w1");
    cluster.workers.get("r2w1").freeBytes = 2L * BLOCK_BYTES - 1;
    cluster.percentOfABlock = 25;
    save("/live", 1, STUCK);

    cluster.run(LONG_SECONDS);

    assertThat(cluster.health().getInOneRack()).isZero();
  }

  private void loseHolder() throws IOException {
    cluster.run(2);
    cluster.stop("r1w1");
  }

  /** Runs until something is chosen, or the time is up. */
  private List<String> chosenWithin(int seconds) throws IOException {
    List<RemovedPart> chosen = List.of();
    for (int i = 0; i < seconds && chosen.isEmpty(); i++) {
      cluster.run(1);
      log.reap(100);
      long now = cluster.leader.nowMillis();
      Optional<RoomNeeds> needs = cluster.leader.roomNeeds();
      if (purges.isLookDue(cluster.logFacts(), now) && needs.isPresent()) {
        chosen = purges.look(log.store, needs.get(), now);
      }
    }
    return chosen.stream().map(RemovedPart::getPath).toList();
  }

  private void discard(String folder, int blocks, List<String> holders) throws IOException {
    save(folder, blocks, holders);
    log.run(TestLog.toTrash(folder));
  }

  private void save(String folder, int blocks, List<String> holders) throws IOException {
    for (int i = 0; i < blocks; i++) {
      OpenBlock.Builder request = cluster.request(holders.getFirst()).addAllMembers(holders);
      GroupRecord group = cluster.group(Frames.group(log.openBlock(request.build())));
      log.run(TestLog.createFiles(log.file(folder + "/" + i, BLOCK_BYTES)));
      holders.forEach(
          name -> cluster.workers.get(name).copies.put(group.getId(), group.getEpoch()));
    }
  }
}

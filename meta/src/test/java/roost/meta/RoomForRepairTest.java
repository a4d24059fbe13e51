package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestCluster.BLOCK_BYTES;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.meta.leader.RoomForRepair;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.proto.JobSpec;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.RemovedPart;

/**
 * A group of ten blocks has lost r1w1, and only r1w4 can take it. That lacks 3.5 blocks of room.
 */
class RoomForRepairTest {
  private static final List<String> STUCK = List.of("r1w1", "r1w2", "r1w3");
  private static final List<String> AT_THE_TARGET = List.of("r1w2", "r1w3", "r1w4");

  /** For garbage to go, in this cluster. */
  private static final int PATIENCE_SECONDS = 60;

  private final TestCluster cluster = new TestCluster(1, 4, 1);
  private final TestLog log = cluster.log;

  RoomForRepairTest() throws IOException {}

  @BeforeEach
  void fill() {
    cluster.workers.get("r1w4").freeBytes = 17L * BLOCK_BYTES / 2;
  }

  @Test
  void theOldestRemovalsGoThatTheRepairCannotDoWithout() throws IOException {
    save("/live", 10, STUCK);
    discard("/too-small", 1, AT_THE_TARGET);
    discard("/enough", 4, AT_THE_TARGET);
    discard("/younger", 4, AT_THE_TARGET);
    loseHolder();
    assertThat(chosen()).as("room may be on its way").isEmpty();

    cluster.run(PATIENCE_SECONDS);

    assertThat(chosen()).containsExactly("/enough");
  }

  @Test
  void aPurgeThatShrinksTheGroupLetsItsRepairStart() throws IOException {
    save("/live", 5, STUCK);
    discard("/a", 2, STUCK);
    discard("/b", 2, STUCK);
    discard("/c", 1, STUCK);
    loseHolder();
    cluster.run(PATIENCE_SECONDS);
    assertThat(chosen()).containsExactly("/a", "/b");

    log.run(TestLog.purge("/a"));
    log.run(TestLog.purge("/b"));
    log.reap(100);
    cluster.run(5);

    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void nothingGoesIfAllOfItWouldNotDo() throws IOException {
    save("/live", 10, STUCK);
    discard("/too-small", 3, AT_THE_TARGET);
    discard("/elsewhere", 20, List.of("r1w2", "r1w3", "r1w1"));
    loseHolder();
    cluster.run(PATIENCE_SECONDS);

    assertThat(cluster.leader.roomNeeds()).isNotEmpty();
    assertThat(chosen()).isEmpty();
  }

  @Test
  void norForAGroupOfNothingButTrash() throws IOException {
    discard("/a", 5, STUCK);
    discard("/b", 5, STUCK);
    loseHolder();
    cluster.run(PATIENCE_SECONDS);

    assertThat(cluster.leader.roomNeeds()).isNotEmpty();
    assertThat(chosen()).isEmpty();
  }

  @Test
  void norWhileAWorkerOrAnotherPurgeMayBringRoom() throws IOException {
    save("/live", 10, STUCK);
    save("/other", 1, AT_THE_TARGET);
    discard("/enough", 4, AT_THE_TARGET);
    loseHolder();
    cluster.run(PATIENCE_SECONDS);
    assertThat(chosen()).isNotEmpty();

    log.run(TestLog.purge("/other"));
    assertThat(RoomForRepair.isLastResort(log.store, 0)).isFalse();
    log.reap(100);
    cluster.run(PATIENCE_SECONDS - 5);
    assertThat(chosen()).isEmpty();
    cluster.run(10);
    assertThat(chosen()).isNotEmpty();

    cluster.stop("r1w4");
    cluster.run(5);
    cluster.start("r1w4");
    cluster.run(5);
    assertThat(chosen()).isEmpty();
  }

  @Test
  void norWhileAJobRunsOrWorkersDeleteNothing() throws IOException {
    save("/live", 1, STUCK);
    assertThat(RoomForRepair.isLastResort(log.store, 0)).isTrue();
    assertThat(RoomForRepair.isLastResort(log.store, 7)).isFalse();

    log.submit(JobSpec.newBuilder().setInput("/live"));

    assertThat(RoomForRepair.isLastResort(log.store, 0)).isFalse();
  }

  private void loseHolder() throws IOException {
    cluster.run(2);
    cluster.stop("r1w1");
    cluster.run(REPAIR_SECONDS + 5);
  }

  private List<String> chosen() throws IOException {
    RoomForRepair.Choice choice = RoomForRepair.choose(log.store, cluster.leader.roomNeeds());
    return choice == null
        ? List.of()
        : choice.removals().stream().map(RemovedPart::getPath).toList();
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

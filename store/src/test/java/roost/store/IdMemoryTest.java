package roost.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.store.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.store.disk.Disk;
import roost.wire.proto.Era;
import roost.wire.proto.Heartbeat;

class IdMemoryTest {
  private static final Era LOST = era(11, 1, 300);

  @TempDir Path root;
  private TestCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(root, "a1", "a2", "b1", "b2");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aWriteIsAcknowledgedOnlyOnceEachMemberHasItsEraOnDisk() throws IOException {
    cluster.meta.enter(LOST, false);
    cluster.write(100);

    for (String holder : List.of("a1", "a2", "b1")) {
      assertThat(storedHorizon(holder)).isEqualTo(LOST.getEnd());
    }
  }

  @Test
  void aWorkerThatOnlyHeardOfAnEraReportsItAfterARestart() throws Exception {
    cluster.meta.enter(LOST, true);
    await("b2 has saved it", () -> storedHorizon("b2") == LOST.getEnd());
    cluster.meta.enter(Era.getDefaultInstance(), true);

    cluster.start("b2");

    assertThat(cluster.meta.lastBeat("b2").getHorizon().getBlock()).isEqualTo(LOST.getEnd());
  }

  @Test
  void aWorkerWhoseIdsWereGivenOutAgainStopsOrDoesNotStart() throws Exception {
    cluster.meta.enter(LOST, true);
    long block = cluster.write(100).getBlock();
    cluster.stop("b1");

    cluster.meta.enter(era(12, 299, 600), true);

    await("a1 stops", cluster.node("a1").store().fenced()::isDone);
    assertThatThrownBy(() -> cluster.start("b1")).hasMessageContaining("299 to 299 again");
    assertThat(cluster.folder("b1").block(block)).exists();
  }

  @Test
  void anEraMayGrowOrBeToldLateButNotIntoAnothersRange() throws IOException {
    IdMemory ids = new IdMemory(List.of(root), new Disk());
    ids.note(LOST);
    ids.note(era(11, 1, 400));
    ids.note(era(12, 400, 500));
    ids.note(era(13, 900, 1000));
    ids.note(LOST);

    assertThat(ids.eraOf(399)).isEqualTo(era(11, 1, 400));
    assertThatThrownBy(() -> ids.note(era(12, 400, 901))).hasMessageContaining("900 to 900");
    assertThatThrownBy(() -> ids.note(era(14, 1, 400))).hasMessageContaining("1 to 399");
  }

  @Test
  void aDamagedFileIsNamed() throws IOException {
    Path file = Files.write(root.resolve(IdMemory.FILE), new byte[] {10, 99});
    assertThatThrownBy(() -> new IdMemory(List.of(root), new Disk()))
        .hasMessageContaining(file + " is damaged");
  }

  private int storedHorizon(String worker) throws IOException {
    Heartbeat.Builder beat = Heartbeat.newBuilder();
    new IdMemory(cluster.folder(worker).disks(), new Disk()).report(beat);
    return beat.getHorizon().getBlock();
  }

  private static Era era(long leader, int first, int end) {
    return Era.newBuilder().setLeader(leader).setFirst(first).setEnd(end).build();
  }
}

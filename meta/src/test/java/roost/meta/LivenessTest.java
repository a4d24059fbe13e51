package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.meta.Refusals.assertRefused;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import roost.meta.blocks.Catalog;
import roost.wire.proto.BlockState;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Health;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

class LivenessTest {
  private final TestCluster cluster = new TestCluster(1, 3, 1);

  LivenessTest() throws IOException {
    cluster.run(5);
    cluster.write("r1w1");
    cluster.copying = false;
  }

  @Test
  void noRackSuppliesAllWitnesses() throws IOException {
    TestCluster wide = new TestCluster(2, 6, 1);

    for (int i = 0; i < 100; i++) {
      wide.failOver();
      wide.run(1);
      List<String> witnesses = wide.leader.witnesses(Set.of());
      assertThat(witnesses).hasSize(3).doesNotHaveDuplicates();
      assertThat(TestCluster.racks(witnesses)).isEqualTo(2);
    }
  }

  @Test
  void aWitnessStaysUntilItIsSlowOrSilent() throws IOException {
    TestCluster wide = new TestCluster(4, 6, 1);
    List<String> first = wide.leader.witnesses(Set.of());
    wide.run(5);
    assertThat(wide.leader.witnesses(Set.of())).containsExactlyInAnyOrderElementsOf(first);

    assertThat(wide.leader.witnesses(Set.of(first.get(0))))
        .doesNotContain(first.get(0))
        .contains(first.get(1), first.get(2));
    wide.stop(first.get(1));
    wide.run(4);

    assertThat(wide.leader.witnesses(Set.of()))
        .hasSize(3)
        .doesNotContain(first.get(1))
        .contains(first.get(2));
  }

  @Test
  void aBrandNewGroupIsHealthyBeforeAnyReport() {
    assertThat(cluster.health()).isEqualTo(health(1, 0, 0));
  }

  @Test
  void aHolderThatWithdrawsItsCopyOrRestartsIsNotTrusted() throws IOException {
    cluster.workers.get("r1w2").copies.clear();
    cluster.start("r1w2");
    assertThat(cluster.health()).isEqualTo(health(1, 1, 0));
    assertThat(cluster.status().getWorkersList())
        .extracting(WorkerState::getCaughtUp)
        .containsExactly(true, false, true);

    cluster.run(1);
    cluster.workers.values().forEach(worker -> worker.copies.clear());
    cluster.run(1);
    assertThat(cluster.health())
        .isEqualTo(health(1, 0, 1).toBuilder().setUnchecked(1).addUncheckedGroups(1).build());
  }

  @Test
  void aGroupIsUnheldOnceEachHolderHasWithdrawnItsCopy() throws IOException {
    cluster.run(1);
    cluster.workers.values().forEach(worker -> worker.copies.clear());
    cluster.run(1);
    assertThat(cluster.health()).isEqualTo(health(1, 0, 1).toBuilder().addUnheldGroups(1).build());
  }

  @Test
  void watchersHearOfAFullClusterWhenWritersDo() throws IOException {
    assertThat(cluster.status().getWriteObstacle()).isEmpty();
    cluster.workers.get("r1w3").freeBytes = TestCluster.BLOCK_BYTES * 3 / 2;
    cluster.run(1);
    assertThatThrownBy(() -> cluster.write("r1w1"))
        .hasMessageContaining("it needs 3 machines")
        .hasMessage(cluster.status().getWriteObstacle());
    assertThat(cluster.leader.peers(0).getWorkersList())
        .extracting(WorkerState::getFull)
        .containsExactly(false, false, true);
  }

  @Test
  void watchersHearOfAFullSecondRack() throws IOException {
    cluster.start("r2w1");
    cluster.workers.get("r2w1").freeBytes = 0;
    cluster.run(1);
    assertThatThrownBy(() -> cluster.write("r1w1"))
        .hasMessageContaining("a second rack")
        .hasMessage(cluster.status().getWriteObstacle());
  }

  @Test
  void aNewLeaderGivesNoVerdictWithoutEvidence() throws IOException {
    cluster.failOver();
    assertThat(cluster.leader.health(_ -> true)).isEmpty();
    cluster.run(1);
    assertThat(cluster.health()).isEqualTo(health(1, 0, 0));

    cluster.stop("r1w1", "r1w2", "r1w3");
    cluster.failOver();
    cluster.run(5);
    assertThat(cluster.health()).isEqualTo(health(1, 0, 1).toBuilder().addUnheldGroups(1).build());
  }

  @Test
  void aVerdictWaitsUntilAWorkerThatJustDiedIsSilent() throws IOException {
    cluster.stop("r1w2");
    long asked = cluster.leader.nowMillis();
    cluster.run(1);
    assertThat(cluster.leader.hasHeardSince(asked)).isFalse();

    cluster.run(1);

    assertThat(cluster.leader.hasHeardSince(asked)).isTrue();
    assertThat(cluster.health()).isEqualTo(health(1, 1, 0));
  }

  @Test
  void damageCountsBlockByBlockAndOnlyWithLiveBytes() throws IOException {
    long first = cluster.log.block;
    cluster.write(cluster.request("r1w1").setPreferGroup(1));
    long second = cluster.log.block;
    cluster.write(cluster.request("r1w1").setPreferGroup(1));
    cluster.workers.values().forEach(worker -> worker.damaged.add(first));
    cluster.workers.get("r1w2").damaged.addAll(List.of(second, second + 99));
    cluster.run(1);

    assertThat(cluster.health())
        .isEqualTo(health(3, 1, 1).toBuilder().addDamagedEverywhere(first).build());
  }

  @Test
  void locationsMarkSilentAndIncompleteHolders() throws IOException {
    cluster.stop("r1w2");
    cluster.workers.get("r1w3").damaged.add(cluster.log.block);
    cluster.run(3);

    GroupLocation location = cluster.leader.withHints(new Catalog(cluster.log.store).locate(1));

    assertThat(location.getHoldersList())
        .filteredOn(WorkerInfo::getSilent)
        .extracting(WorkerInfo::getName)
        .containsExactly("r1w2");
    assertThat(location.getIncompleteList()).containsExactly("r1w3");
  }

  @Test
  void anOldIncarnationIsFenced() throws IOException {
    Heartbeat old =
        Heartbeat.newBuilder()
            .setWorker("r1w1")
            .setIncarnation(cluster.log.incarnation("r1w1"))
            .build();
    cluster.start("r1w1");

    assertRefused(ErrorCode.FENCED, "r1w1", () -> cluster.leader.heartbeat(old));
  }

  @Test
  void aBlockStaysOpenWhileItsHeadOrAWriterKeepsIt() throws IOException {
    cluster.workers.get("r1w1").open.add(cluster.log.block);
    cluster.run(60);
    cluster.workers.get("r1w1").open.clear();
    for (int i = 0; i < 30; i++) {
      cluster.leader.keep(KeepBlocks.newBuilder().addBlocks(cluster.log.block).build());
      cluster.run(2);
    }
    cluster.run(7);
    cluster.failOver();
    cluster.run(9);
    assertThat(block().getSealed()).isFalse();

    cluster.run(2);
    assertThat(block()).matches(block -> block.getSealed() && !block.getCollectable());
    cluster.run(10);
    assertThat(block().getCollectable()).isTrue();
  }

  @Test
  void aSealedBlocksUncommittedBytesStayWhileAWriterKeepsThem() throws IOException {
    cluster.start("r1w2");
    for (int i = 0; i < 30; i++) {
      cluster.leader.keep(KeepBlocks.newBuilder().addBlocks(cluster.log.block).build());
      cluster.run(2);
    }

    assertThat(block()).matches(block -> block.getSealed() && !block.getCollectable());
  }

  @Test
  void aHeadIsToldOfABlockWhoseLeaseRanOutWhileItWasAway() throws IOException {
    Heartbeat beat =
        Heartbeat.newBuilder()
            .setWorker("r1w1")
            .setIncarnation(cluster.log.incarnation("r1w1"))
            .addOpenBlocks(cluster.log.block)
            .build();
    assertThat(cluster.leader.heartbeat(beat).getSealedBlocksList()).isEmpty();

    cluster.stop("r1w1");
    cluster.run(12);

    assertThat(cluster.leader.heartbeat(beat).getSealedBlocksList())
        .containsExactly(cluster.log.block);
  }

  private BlockState block() throws IOException {
    return cluster.log.manifest(1).getBlocks(0);
  }

  private static Health health(long blocks, long underReplicated, long missing) {
    return Health.newBuilder()
        .setBlocks(blocks)
        .setUnderReplicated(underReplicated)
        .setMissing(missing)
        .build();
  }
}

package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.meta.TestCluster.REPAIR_SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import roost.meta.stored.GroupRecord;
import roost.wire.Versions;
import roost.wire.proto.Command;
import roost.wire.proto.GroupStep;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.WorkerState;

class MaintenanceTest {
  private static final int SECONDS = 10 * REPAIR_SECONDS;
  private static final List<String> ONE = List.of("r1w1");

  private TestCluster cluster = new TestCluster(4, 3, 1);

  MaintenanceTest() throws IOException {
    cluster.writeEverywhere(8);
    cluster.run(REPAIR_SECONDS);
  }

  @Test
  void nothingIsRepairedUntilTheDeadlineWhichOutlastsALeader() throws IOException {
    assertThat(cluster.maintain(SECONDS, ONE)).isEmpty();
    cluster.stop("r1w1");
    cluster.run(SECONDS / 2);
    cluster.failOver();
    cluster.run(SECONDS - 1);
    assertThat(cluster.steps).isEmpty();

    cluster.run(10);
    assertThat(cluster.isHealthy()).isTrue();
    cluster.failOver();
    assertThat(cluster.status().getWorkersList()).noneMatch(WorkerState::getInMaintenance);
  }

  @Test
  void aReservationThatIsNotLoggedHoldsAsLong() throws IOException {
    cluster.leader.reserve(
        SetMaintenance.newBuilder().addWorkers("r1w1").setMillis(1000L * SECONDS).build());
    cluster.stop("r1w1");
    cluster.run(SECONDS - 1);
    assertThat(cluster.steps).isEmpty();
    cluster.run(10);
    assertThat(cluster.isHealthy()).isTrue();
  }

  @Test
  void aPartnerIsRefusedThoughTheFirstIsStillRunning() throws IOException {
    assertThat(cluster.maintain(SECONDS, ONE)).isEmpty();

    assertThat(cluster.maintain(SECONDS, List.of("r1w2")))
        .containsExactly("r1w1 and r1w2 hold copies of the same data");
    cluster.maintain(0, ONE);
    assertThat(cluster.maintain(SECONDS, List.of("r1w2"))).isEmpty();
  }

  @Test
  void aJoinerIsRefusedBesideAHolderThatStays() throws IOException {
    GroupRecord moving = drainingGroup();
    assertThat(cluster.maintain(SECONDS, List.of(stayerIn(moving)))).isEmpty();

    assertThat(cluster.maintain(SECONDS, List.of(moving.getJoining())))
        .contains(
            stayerIn(moving) + " and " + moving.getJoining() + " hold copies of the same data");
  }

  @Test
  void aMoveThatWasLoggedAfterTheCheckPutsNoTwoInOneGroup() throws IOException {
    GroupRecord moving = drainingGroup();
    cluster.log.run(
        Command.newBuilder()
            .setSetMaintenance(
                SetMaintenance.newBuilder()
                    .addWorkers(stayerIn(moving))
                    .addWorkers(moving.getJoining())
                    .setMillis(1000L * SECONDS)));
    cluster.copying = true;
    cluster.run(REPAIR_SECONDS);

    assertThat(cluster.group(moving.getId()).getHoldersList())
        .contains(stayerIn(moving))
        .doesNotContain(moving.getJoining(), moving.getRelieving());
  }

  /** Its joiner shares no other group with the holder that {@link #stayerIn} names. */
  private GroupRecord drainingGroup() throws IOException {
    cluster = new TestCluster(3, 2, 1);
    int id = cluster.write("r1w1").getId();
    cluster.run(REPAIR_SECONDS);
    cluster.copying = false;
    cluster.setDraining(true, "r1w1");
    cluster.run(2);
    return cluster.group(id);
  }

  private static String stayerIn(GroupRecord group) {
    return group.getHolders(1);
  }

  @Test
  void withoutStandInsAJobWaitsOnlyForTheRepairDelay() throws IOException {
    cluster = new TestCluster(3, 2, 1, Versions.OLDEST_ACTIVE_FORMAT);
    cluster.write("r1w1");
    Set<Long> output = Set.of(cluster.log.block);
    cluster.run(REPAIR_SECONDS);
    cluster.leader.reserve(
        SetMaintenance.newBuilder().addWorkers("r1w1").setMillis(1000L * SECONDS).build());
    cluster.stop("r1w1");
    cluster.run(5);
    for (int second = 5; second < REPAIR_SECONDS - 2; second++) {
      assertThat(cluster.leader.secure(output)).isFalse();
      cluster.run(1);
    }
    assertThat(cluster.steps).isEmpty();

    cluster.run(8);
    assertThat(cluster.leader.secure(output)).isTrue();
  }

  @Test
  void noBlockGoesToItNotEvenOneThatWasPlacedBefore() throws IOException {
    OpenBlock early = cluster.leader.place(cluster.request("r1w1").build()).orElseThrow();
    cluster.maintain(SECONDS, ONE);

    assertThatThrownBy(() -> cluster.log.openBlock(early)).hasMessageContaining("in service");
    assertThatThrownBy(() -> cluster.write("r1w1")).hasMessageContaining("is in maintenance");
    for (int block = 0; block < 30; block++) {
      assertThat(cluster.write("r1w2").getHoldersList()).doesNotContain("r1w1");
    }
  }

  @Test
  void aDeathMeanwhileIsRepairedAtOnceAndHoldsUpTheNextWave() throws IOException {
    cluster.maintain(SECONDS, ONE);
    cluster.stop("r1w1");
    cluster.run(30);
    cluster.stop("r1w2");
    cluster.run(8);

    assertThat(cluster.groups()).allMatch(group -> liveCopies(cluster, group) >= 2);
    assertThat(cluster.steps.stream().map(GroupStep::getLeaving).filter(name -> !name.isEmpty()))
        .containsOnly("r1w2");
    cluster.start("r1w1");
    cluster.maintain(0, ONE);
    assertThat(cluster.maintain(SECONDS, List.of("r3w1"))).contains("r1w2 is silent");
  }

  @Test
  void aJobsOutputGetsItsThirdCopyWithoutTheWorkerBeingReplaced() throws IOException {
    cluster.write("r1w1");
    Set<Long> output = Set.of(cluster.log.block);
    cluster.run(REPAIR_SECONDS);
    cluster.maintain(SECONDS, ONE);
    cluster.stop("r1w1");
    cluster.run(5);

    assertThat(cluster.leader.secure(output)).isFalse();
    cluster.run(5);
    assertThat(cluster.leader.secure(output)).isTrue();
    assertThat(cluster.steps).allMatch(step -> step.getJoining().isEmpty());
  }

  @Test
  void manyRebootsDoNotMakeItUnsteady() throws IOException {
    cluster.maintain(SECONDS, ONE);
    for (int reboot = 0; reboot < 10; reboot++) {
      cluster.stop("r1w1");
      cluster.run(10);
      cluster.start("r1w1");
      cluster.run(2);
    }
    cluster.maintain(0, ONE);
    cluster.run(SECONDS);

    assertThat(cluster.steps).isEmpty();
  }

  @Test
  void twoHundredMachinesRebootInTwentyWavesWhileFilesAreWritten() throws IOException {
    TestCluster large = new TestCluster(8, 25, 1);
    large.writeEverywhere(8);
    List<String> left = new ArrayList<>(large.workers.keySet());
    int waves = 0;
    for (; !left.isEmpty(); waves++) {
      large.run(1);
      List<String> wave = large.leader.waves(left).getWaves(0).getNamesList();
      assertThat(large.maintain(SECONDS, wave)).isEmpty();
      for (String head : large.workers.keySet()) {
        if (!wave.contains(head)) {
          large.write(head);
        }
      }
      large.stop(wave.toArray(String[]::new));
      large.run(REPAIR_SECONDS + 5);
      assertThat(large.groups()).allMatch(group -> liveCopies(large, group) >= 2);
      for (String name : wave) {
        large.start(name);
      }
      large.maintain(0, wave);
      left.removeAll(wave);
    }

    assertThat(waves).isLessThanOrEqualTo(20);
    assertThat(large.steps).isEmpty();
  }

  private static long liveCopies(TestCluster of, GroupRecord group) {
    return group.getHoldersList().stream()
        .map(of.workers::get)
        .filter(worker -> worker.up && worker.copies.containsKey(group.getId()))
        .count();
  }

  @Test
  void noWaveHasAWorkerAndTheNextInItsRackWhichHasItsMirror() throws Exception {
    TestCluster idle = new TestCluster(10, 9, 1);

    assertThat(idle.leader.waves(List.copyOf(idle.workers.keySet())).getWavesList())
        .allSatisfy(
            wave ->
                assertThat(wave.getNamesList())
                    .noneMatch(
                        name ->
                            wave.getNamesList()
                                .contains(
                                    TestCluster.rack(name)
                                        + "w"
                                        + (Integer.parseInt(name.split("w", -1)[1]) % 9 + 1))));
  }
}

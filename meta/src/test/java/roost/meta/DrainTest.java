package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;
import static roost.meta.TestCluster.REPAIR_SECONDS;
import static roost.wire.proto.ErrorCode.FENCED;
import static roost.wire.proto.ErrorCode.NOT_FOUND;
import static roost.wire.proto.ErrorCode.UNAVAILABLE;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.liveness.Forgetting;
import roost.meta.stored.GroupRecord;
import roost.testing.KnownBug;
import roost.wire.Versions;
import roost.wire.proto.Command;
import roost.wire.proto.Drain;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Manifest;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.RaiseFormat;
import roost.wire.proto.Upkeep;
import roost.wire.proto.WorkerState;

/** Taking workers out of a cluster, for a moment or for good. */
class DrainTest {
  private static final List<String> STAYING = List.of("r1w2", "r2w1", "r2w2");

  // Seconds of silence, and what a retired worker is after them.
  private static final int ON_RECORD = 10;
  private static final int FORGOTTEN = 2 * REPAIR_SECONDS;

  private static TestCluster loaded(int racks, int each) throws IOException {
    TestCluster cluster = new TestCluster(racks, each, 1);
    cluster.writeEverywhere(8);
    cluster.run(2);
    return cluster;
  }

  @Test
  void aWholeRackIsEmptiedWithThreeCopiesThroughoutAndGetsNothingNew() throws IOException {
    TestCluster cluster = loaded(4, 3);
    List<String> rack = List.of("r1w1", "r1w2", "r1w3");
    cluster.setDraining(true, rack.toArray(String[]::new));
    int groups = cluster.groupsOf("r1w1").size();
    assertThat(drain(cluster, "r1w1"))
        .returns(groups, Drain::getGroupsLeft)
        .returns((long) groups * TestCluster.BLOCK_BYTES, Drain::getBytesLeft)
        .returns(false, Drain::getDone);
    assertRefused(UNAVAILABLE, "r1w1, is draining", () -> cluster.write("r1w1"));
    for (int group = 0; group < 40; group++) {
      assertThat(cluster.write(cluster.request("r2w1").setPreferGroup(group)).getHoldersList())
          .doesNotContainAnyElementsOf(rack);
    }

    cluster.runWhole(2);
    cluster.failOver();
    cluster.start("r1w1");
    cluster.runWhole(20);

    assertThat(rack).allMatch(name -> drain(cluster, name).getDone());
    assertThat(rack).allMatch(name -> cluster.groupsOf(name).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noWorkerIsLetGoBetweenLostChangesAndTheResume(boolean silent) throws IOException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    cluster.setDraining(true, "r1w1");
    cluster.workers.get("r1w1").up = !silent;
    cluster.run(6);
    assertThat(drain(cluster, "r1w1").getDone()).isTrue();

    cluster.log.upkeep(Upkeep.newBuilder().setChangesLost(true));

    assertThat(drain(cluster, "r1w1").getDone()).isFalse();
    assertThat(drain(cluster, "r1w1").getBlocker()).contains("meta resume");
  }

  @Test
  void theResumeIsNamedBeforeAnyOtherWaitOfAnEmptyWorker() throws IOException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    cluster.workers.get("r1w1").hasListed = false;
    cluster.start("r1w1");
    cluster.setDraining(true, "r1w1");
    assertThat(drain(cluster, "r1w1").getBlocker()).contains("list its disks");

    cluster.log.upkeep(Upkeep.newBuilder().setChangesLost(true));

    assertThat(drain(cluster, "r1w1").getBlocker()).contains("meta resume");
    assertThat(cluster.status().getWorkers(1).hasDrain()).isFalse();
  }

  @Test
  void aBlockThatWasPlacedBeforeTheDrainIsNotOpenedAfterIt() throws IOException {
    TestCluster cluster = loaded(4, 3);
    OpenBlock placed = cluster.leader.place(cluster.request("r1w1").build()).orElseThrow();
    cluster.setDraining(true, placed.getMembers(2));

    assertRefused(UNAVAILABLE, "no longer in service", () -> cluster.log.openBlock(placed));
    assertThat(cluster.groupsOf(placed.getMembers(2))).allMatch(group -> group.getOpenCount() == 0);
  }

  @Test
  void undoingCancelsItsMovesAndTheWorkerTakesDataAgain() throws IOException {
    TestCluster cluster = loaded(4, 3);
    cluster.copying = false;
    cluster.setDraining(true, "r1w1");
    cluster.run(2);
    assertThat(cluster.status().getDraining()).isPositive();

    cluster.setDraining(false, "r1w1");
    cluster.run(2);

    assertThat(cluster.groups()).allMatch(group -> group.getJoining().isEmpty());
    assertThat(cluster.write("r1w1").getHolders(0)).isEqualTo("r1w1");
  }

  @Test
  void itSaysWhatBlocksIt() throws IOException {
    TestCluster cluster = loaded(2, 2);
    cluster.workers.values().forEach(worker -> worker.freeBytes = 2 * TestCluster.BLOCK_BYTES);
    cluster.setDraining(true, "r1w1");
    cluster.run(2);
    assertThat(drain(cluster, "r1w1").getBlocker()).contains("needs a live worker", "MiB free");

    cluster.stop("r1w2");
    cluster.run(5);
    assertThat(drain(cluster, "r1w1").getBlocker()).contains("waits for r1w2, which is silent");

    cluster.workers.values().forEach(worker -> worker.freeBytes = 1L << 40);
    cluster.start("r1w2");
    cluster.runWhole(10);
    assertThat(drain(cluster, "r1w1")).returns("", Drain::getBlocker).returns(true, Drain::getDone);
  }

  @Test
  void aDrainThatCannotWorkIsRefusedWhole() throws IOException {
    TestCluster cluster = loaded(2, 2);

    assertRefused(UNAVAILABLE, "2 would stay", () -> cluster.setDraining(true, "r1w1", "r2w1"));
    assertRefused(NOT_FOUND, "'r9w9'", () -> cluster.setDraining(true, "r1w1", "r9w9"));
    assertThat(cluster.log.state.topology().draining()).isEmpty();
  }

  @Test
  void aDeadWorkerIsNotAmongTheThreeThatMustStay() throws IOException {
    TestCluster cluster = loaded(2, 2);
    cluster.stop("r1w1");
    cluster.run(4);

    assertRefused(UNAVAILABLE, "2 would stay", () -> cluster.setDraining(true, "r2w1"));
    cluster.stop("r1w2");
    cluster.run(4);
    cluster.setDraining(true, "r1w1");
    cluster.start("r1w1");
    cluster.setDraining(true, "r1w1");
  }

  @Test
  void norIsAHungOne() throws IOException {
    TestCluster cluster = loaded(2, 2);
    cluster.workers.get("r1w1").hung = true;
    cluster.run(1);

    assertRefused(UNAVAILABLE, "2 would stay", () -> cluster.setDraining(true, "r2w1"));
    cluster.setDraining(true, "r1w1");
  }

  @Test
  void aDeadWorkerThatIsDrainedIsReplacedAtOnceAndThenForgotten() throws IOException {
    TestCluster cluster = loaded(4, 3);
    cluster.stop("r1w1");
    cluster.setDraining(true, "r1w1");
    cluster.run(6);
    assertThat(drain(cluster, "r1w1").getDone()).isTrue();
    Heartbeat late =
        Heartbeat.newBuilder()
            .setWorker("r1w1")
            .setIncarnation(cluster.log.incarnation("r1w1"))
            .build();

    cluster.run(REPAIR_SECONDS);

    assertThat(names(cluster)).hasSize(11).doesNotContain("r1w1");
    assertRefused(FENCED, "forgotten", () -> cluster.leader.heartbeat(late));
    cluster.writeEverywhere(8);
    cluster.setDraining(false, "r1w1");
    cluster.start("r1w1");
    assertThat(cluster.write("r1w1").getHolders(0)).isEqualTo("r1w1");
  }

  @Test
  void aDrainOutlastsASlowReboot() throws IOException {
    TestCluster cluster = withDepartedWorker();
    cluster.failOver();

    cluster.start("r1w1");

    assertThat(cluster.log.state.topology().draining()).containsExactly("r1w1");
  }

  @Test
  void aDrainCanBeRepeatedOnceItsWorkerIsGone() throws IOException {
    TestCluster cluster = withDepartedWorker();

    cluster.setDraining(true, "r1w1");

    assertThat(names(cluster)).isEqualTo(STAYING);
  }

  @Test
  @KnownBug("A new leader counts every worker's silence from its own start")
  void aNewLeaderDoesNotWaitAnewForARetiredWorker() throws IOException {
    TestCluster cluster = withRetired(Versions.format(), REPAIR_SECONDS - 2, "r1w1");

    cluster.failOver();
    cluster.run(6);

    assertThat(names(cluster)).doesNotContain("r1w1");
  }

  @Test
  void itListsThatWorkerAsDrainedAndForgetsItAfterOneDelay() throws IOException {
    TestCluster cluster = withRetired(Versions.format(), REPAIR_SECONDS - 2, "r1w1");

    cluster.failOver();
    cluster.run(6);

    assertThat(drain(cluster, "r1w1").getDone()).isTrue();
    assertThat(objections(cluster)).isEmpty();
    assertThat(cluster.write("r1w2").getHoldersList()).hasSameElementsAs(STAYING);
    cluster.run(REPAIR_SECONDS);
    assertThat(names(cluster)).isEqualTo(STAYING);
  }

  @ParameterizedTest
  @ValueSource(ints = {ON_RECORD, FORGOTTEN})
  void retiredWorkersDoNotMakeADeathARacksOutage(int silentSeconds) throws IOException {
    TestCluster cluster = withRetired(Versions.format(), silentSeconds, "r3w2", "r3w3");
    cluster.start("r3w1");
    cluster.write("r3w1");
    cluster.run(2);

    cluster.stop("r3w1");
    cluster.run(2 * REPAIR_SECONDS);

    assertThat(cluster.isHealthy()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {ON_RECORD, FORGOTTEN})
  void retiredWorkersDoNotMakeThreeDeathsAMassSilence(int silentSeconds) throws IOException {
    TestCluster cluster =
        withRetired(Versions.format(), silentSeconds, "r3w1", "r3w2", "r4w1", "r4w2", "r5w1");
    String[] dying = {"r1w1", "r1w3", "r2w3"};
    for (String name : dying) {
      cluster.start(name);
      cluster.write(name);
    }
    cluster.run(2);

    cluster.stop(dying);
    cluster.run(5);
    cluster.setDraining(true, "r1w1");

    assertThat(drain(cluster, "r1w1").getBlocker()).doesNotContain("many workers");
  }

  @Test
  void aDrainedWorkerThatIsGoneHoldsUpNoUpgradeAndStaysDrained() throws IOException {
    TestCluster cluster = withRetired(6, ON_RECORD, "r1w1");
    assertThat(cluster.log.state.topology().worker("r1w1").getSoftware().getFormat()).isLessThan(7);
    for (String name : STAYING) {
      Command.Builder upgraded = Command.newBuilder();
      upgraded
          .getRegisterWorkerBuilder()
          .setWorker(cluster.log.state.topology().info(name))
          .getSoftwareBuilder()
          .setFormat(7);
      cluster.log.run(upgraded);
    }

    cluster.log.run(Command.newBuilder().setRaiseFormat(RaiseFormat.newBuilder().setFormat(7)));
    cluster.run(FORGOTTEN);
    assertThat(cluster.log.state.topology().findWorker("r1w1")).isNull();
    cluster.start("r1w1");

    assertThat(cluster.log.state.topology().draining()).containsExactly("r1w1");
  }

  private static TestCluster withDepartedWorker() throws IOException {
    TestCluster cluster = withRetired(Versions.format(), FORGOTTEN, "r1w1");
    assertThat(names(cluster)).isEqualTo(STAYING);
    return cluster;
  }

  private static TestCluster withRetired(int format, int silentSeconds, String... retired)
      throws IOException {
    TestCluster cluster = new TestCluster(0, 0, 1, format);
    for (String name : Stream.concat(Stream.of(retired), STAYING.stream()).toList()) {
      cluster.start(name);
    }
    cluster.setDraining(true, retired);
    cluster.stop(retired);
    cluster.run(silentSeconds);
    assertThat(retired)
        .allMatch(
            name ->
                (cluster.log.state.topology().findWorker(name) == null)
                    == (silentSeconds == FORGOTTEN));
    return cluster;
  }

  @Test
  void noWorkerIsForgottenBetweenLostChangesAndTheResume() throws IOException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    cluster.log.upkeep(Upkeep.newBuilder().setChangesLost(true));
    cluster.setDraining(true, "r1w1");
    cluster.stop("r1w1");

    cluster.run(2 * REPAIR_SECONDS);

    assertThat(names(cluster)).contains("r1w1");
  }

  @Test
  void theLongDeadAreForgottenUnlessDataStillCountsOnThem() throws IOException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    List<String> holders = cluster.write("r1w1").getHoldersList();
    cluster.stop(cluster.workers.keySet().toArray(String[]::new));
    cluster.run(Forgetting.DELAYS_FOR_THE_DEAD * REPAIR_SECONDS - 1);
    assertThat(names(cluster)).hasSize(6);

    cluster.run(2);
    cluster.failOver();

    assertThat(names(cluster)).containsExactlyInAnyOrderElementsOf(holders);
  }

  @Test
  void anEmptyGroupIsForgottenItsCopiesAreGarbageAndItsIdIsNotUsedAgain() throws IOException {
    TestCluster cluster = new TestCluster(2, 3, 1);
    GroupRecord group = cluster.write("r1w1");
    cluster.log.upkeep(Upkeep.newBuilder().addForgetGroups(group.getId()));
    assertThat(cluster.groups()).hasSize(1);
    cluster.log.run(TestLog.remove("/1", false));
    cluster.log.upkeep(Upkeep.newBuilder().setReap(100));
    cluster.run(25);
    cluster.failOver();
    cluster.run(1);

    assertThat(cluster.groups()).isEmpty();
    Manifest manifest = cluster.log.manifest(group.getId());
    assertThat(manifest.getLocation().getHoldersList()).isEmpty();
    assertThat(manifest.getEpoch()).isGreaterThan(group.getEpoch());
    assertRefused(NOT_FOUND, "no placement group", () -> cluster.log.manifest(group.getId() + 1));
    assertThat(cluster.write("r1w1").getId()).isEqualTo(group.getId() + 1);
  }

  @Test
  void aWorkerMayStopOnlyWhileAllOthersHaveTheirData() throws IOException {
    TestCluster cluster = loaded(4, 3);
    assertThat(objections(cluster, "r1w1")).isEmpty();
    assertThat(objections(cluster, "r1w2", "r1w1"))
        .containsExactly("r1w1 and r1w2 hold copies of the same data");
    assertRefused(NOT_FOUND, "'r9w9'", () -> objections(cluster, "r9w9"));

    cluster.stop("r1w1");
    cluster.run(4);
    assertThat(objections(cluster, "r1w1")).isEmpty();
    assertThat(objections(cluster, "r4w1")).containsExactly("r1w1 is silent");
    cluster.workers.get("r1w1").copies.clear();
    cluster.start("r1w1");
    assertThat(objections(cluster)).containsExactly("r1w1 is catching up");
    cluster.run(1);
    assertThat(objections(cluster, "r4w1")).isEmpty();
  }

  @Test
  void aWorkerMayNotStopIfTheOtherCopiesShareAMachine() throws IOException {
    TestCluster cluster = loaded(1, 3);
    cluster.start("r1w2", "r1w1");
    cluster.run(2);

    assertThat(objections(cluster, "r1w3")).anyMatch(reason -> reason.contains("share a machine"));
    assertThat(objections(cluster, "r1w2")).isEmpty();
  }

  @Test
  void aHolderMayNotStopWithAWorkerThatIsAboutToReplaceAnother() throws IOException {
    TestCluster cluster = new TestCluster(1, 4, 1);
    GroupRecord group = cluster.write("r1w1");
    cluster.copying = false;
    cluster.setDraining(true, "r1w1");
    cluster.run(2);
    String joiner = cluster.group(group.getId()).getJoining();

    assertThat(objections(cluster, joiner)).isEmpty();
    assertThat(objections(cluster, joiner, "r1w1")).isEmpty();
    assertThat(objections(cluster, joiner, group.getHolders(1)))
        .anyMatch(reason -> reason.contains("copies of the same data"));
  }

  @Test
  void aWorkerMayNotStopWhileAnotherIsCutOff() throws IOException {
    TestCluster cluster = loaded(2, 3);
    cluster.cut = (one, other) -> one.equals("r1w1") || other.equals("r1w1");
    cluster.workers.get("r1w1").lost.addAll(List.of("r1w2", "r1w3", "r2w1", "r2w2", "r2w3"));
    cluster.run(10);

    assertThat(objections(cluster, "r2w1")).containsExactly("r1w1 is cut off");
    assertThat(objections(cluster, "r1w1")).isEmpty();
  }

  private static List<String> objections(TestCluster cluster, String... names) throws IOException {
    return cluster.leader.objectionsToStopping(List.of(names)).getReasonsList();
  }

  private static List<String> names(TestCluster cluster) {
    return cluster.status().getWorkersList().stream()
        .map(state -> state.getWorker().getName())
        .toList();
  }

  private static Drain drain(TestCluster cluster, String name) {
    return cluster.status().getWorkersList().stream()
        .filter(state -> state.getWorker().getName().equals(name))
        .map(WorkerState::getDrain)
        .findAny()
        .orElseThrow();
  }
}

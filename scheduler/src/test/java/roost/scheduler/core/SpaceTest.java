package roost.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.Inputs;
import roost.scheduler.core.Room.Trash;
import roost.scheduler.core.Script.Run;
import roost.testing.KnownBug;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.ShuffleOutOfSpace;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;

class SpaceTest {
  private static final long SMALL_BYTES = DISK_BYTES / 8;

  private final Script script = new Script("a1", "a2", "b1");

  @Test
  void aJobWhoseOutputFillsTheDisksFailsSoonAndSaysWhy() {
    script.submit(spec().setMaps(6).setReduces(0));

    eachSecond(15, () -> failMaps(DISK_BYTES / 4));

    JobReport report = script.proposed.remove().getEndJob().getReport();
    assertThat(report.getErrorCode()).isEqualTo(ErrorCode.NO_SPACE);
    assertThat(report.getError()).contains("ran out of space", "no room");
    assertThat(script.runs).isEmpty();
  }

  @Test
  void onDisksThatOthersHaveFilledItWaitsSaysSoAndGoesOnLater() {
    script.submit(spec().setMaps(1).setReduces(0));

    script.usage = Usage.newBuilder().setShuffleBytes(1 << 20).build();
    eachSecond(1800, () -> failMaps(1 << 20));
    assertThat(script.proposed).isEmpty();
    assertThat(script.core.report(JOB).getWaiting(0)).startsWith("The disks are full");

    script.pass(Duration.ofSeconds(7));
    script.finishAll(MAP);
    script.commitResults();
    assertThat(proposedEnd()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aJobThatHoldsALittleDoesNotWaitForEver() {
    script.submit(spec().setMaps(1).setReduces(0));
    Runnable failAll = () -> failMaps(DISK_BYTES / 290);

    eachSecond(25, failAll);
    assertThat(script.proposed).isEmpty();
    eachSecond(20, failAll);
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  @KnownBug("workers on one host count as having the same disks")
  void aSmallJobWaitsOnWorkersOfOneHostThatHaveDisksOfTheirOwn() {
    int port = 7100;
    for (String name : List.of("a1", "a2", "b1")) {
      var hello = Script.hello(name);
      hello.getWorkerBuilder().setAddress("host:" + port++);
      script.attach(hello);
    }
    script.submit(spec().setMaps(1).setReduces(0));

    eachSecond(120, () -> failMaps(DISK_BYTES / 400));

    assertThat(script.proposed).isEmpty();
  }

  @Test
  void theMoreAJobHoldsTheSoonerItFails() {
    script.submit(spec().setMaps(1).setReduces(0));
    Runnable failAll = () -> failMaps(DISK_BYTES / 100);

    eachSecond(8, failAll);
    assertThat(script.proposed).isEmpty();
    eachSecond(10, failAll);
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void theTimeThatAnAttemptSpendsWaitingForRoomCounts() {
    script.submit(spec().setMaps(1).setReduces(0));

    failMaps(DISK_BYTES / 50);
    script.pass(Duration.ofSeconds(20));
    assertThat(script.proposed).isEmpty();
    failMaps(DISK_BYTES / 50);
    script.pass(Duration.ofSeconds(1));

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void twoRefusalsFarApartAreNoLongWait() {
    script.submit(spec().setMaps(1).setReduces(0));

    failMaps(DISK_BYTES / 50);
    script.pass(Duration.ofMinutes(2));
    failMaps(DISK_BYTES / 50);
    script.pass(Duration.ofSeconds(2));

    assertThat(script.proposed).isEmpty();
    assertThat(script.running(MAP)).isNotEmpty();
  }

  @Test
  void ofTwoJobsOnlyTheOneThatHoldsMoreFails() {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();

    eachSecond(
        60,
        () ->
            script
                .running(MAP)
                .forEach(r -> script.failForSpace(r, r.id().getJob() * DISK_BYTES / 8)));

    assertThat(script.proposed)
        .extracting(command -> command.getEndJob().getJob())
        .containsExactly(2L);
  }

  @Test
  @KnownBug("no job can be made to give its bytes back and wait for another")
  void twoJobsThatFitOnlyOneAtATimeBothGoOn() {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();

    eachSecond(
        60,
        () -> {
          List<Run> running = script.running(MAP);
          if (running.size() > 1) {
            running.forEach(run -> script.failForSpace(run, DISK_BYTES / 6));
          }
        });

    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aShuffleThatFillsEveryHomeFailsItsJob() {
    script.submit(spec().setMaps(6).setReduces(3));

    eachSecond(15, () -> List.of("a1", "a2", "b1").forEach(this::isFull));

    assertThat(script.proposed.remove().getEndJob().getReport().getError())
        .contains("no room for the job's shuffle");
  }

  @Test
  void oneFullHomeOnlyLosesItsPartitions() {
    script.submit(spec().setMaps(3).setReduces(3));

    eachSecond(15, () -> isFull("a2"));
    script.finishAll(MAP);

    assertThat(script.proposed).isEmpty();
    assertThat(script.running(REDUCE)).extracting(Run::worker).containsOnly("a1", "b1");
  }

  @Test
  void aPartitionThatFillsASecondHomeIsNotPassedOnAgain() {
    script.submit(spec().setMaps(3).setReduces(1));

    eachSecond(20, () -> isFull(home()));

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aPartitionPassesAnyNumberOfHomesThatOthersHaveFilled() {
    script.submit(spec().setMaps(3).setReduces(1));
    Set<String> full = new HashSet<>();

    eachSecond(
        40,
        () -> {
          if (full.size() < 2) {
            full.add(home());
          }
          if (full.contains(home())) {
            isFull(home(), 0);
          }
        });

    assertThat(full).hasSize(2).doesNotContain(home());
    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aJobWhoseTasksStillFindRoomSomewhereGoesOn() {
    script.submit(spec().setMaps(200).setReduces(0));

    eachSecond(
        25,
        () -> {
          for (Run run : script.running(MAP)) {
            if (run.worker().equals("b1")) {
              script.finish(run);
            } else {
              script.failForSpace(run, DISK_BYTES / 50);
            }
          }
          script.commitResults();
        });

    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aStuckJobAsksTheTrashAndFailsOnlyOnceThatHasNothingToGive() {
    script.submit(spec().setMaps(6).setReduces(3));
    Runnable allFull = () -> List.of("a1", "a2", "b1").forEach(this::isFull);

    measure(Trash.MAY_GIVE, 0, 0, 0);
    eachSecond(15, allFull);
    assertThat(script.roomWantedFor).isNotEmpty().containsOnly(3 * DISK_BYTES / 2);
    measure(Trash.GIVING, 0, 0, 0);
    eachSecond(200, allFull);
    assertThat(script.proposed).isEmpty();

    measure(Trash.NOTHING, 0, 0, 0);
    eachSecond(3, allFull);
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @ParameterizedTest
  @EnumSource(names = {"MAY_GIVE", "NOTHING"})
  void refusalsFromBeforeTheTrashGaveCountForNothing(Trash afterwards) {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.GIVING, 0, 0, 0);
    eachSecond(15, () -> failMaps(DISK_BYTES / 4));
    script.pass(Duration.ofSeconds(2));

    measure(afterwards, 0, 0, 0);
    script.pass(Duration.ofSeconds(30));

    assertThat(script.proposed).isEmpty();
    assertThat(script.roomWantedFor).isEmpty();
  }

  @Test
  void aSmallJobAsksTheTrashOnlyAfterAWhile() {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.MAY_GIVE, 0, 0, 0);

    eachSecond(25, () -> failMaps(1));
    assertThat(script.roomWantedFor).isEmpty();
    eachSecond(20, () -> failMaps(1));
    assertThat(script.roomWantedFor).isNotEmpty();
  }

  @Test
  void aJobWhoseRoomOthersHaveTakenWaits() {
    waitForRoomThatOthersTook();
  }

  private void waitForRoomThatOthersTook() {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.NOTHING, DISK_BYTES, DISK_BYTES, DISK_BYTES);
    script.pass(Duration.ofSeconds(3));

    measure(Trash.NOTHING, 0, 0, 0);
    eachSecond(600, () -> failMaps(DISK_BYTES / 100));

    assertThat(script.proposed).isEmpty();
    assertThat(script.core.report(JOB).getWaiting(0)).startsWith("The disks are full");
  }

  @Test
  void aJobThatHasUsedTheLittleRoomThatItHadFailsWhateverWasMeasuredBeforeIt() {
    measure(Trash.NOTHING, DISK_BYTES, DISK_BYTES, DISK_BYTES);
    script.submit(spec().setMaps(1).setReduces(0));
    script.pass(Duration.ofSeconds(1));
    measure(Trash.NOTHING, DISK_BYTES / 50, DISK_BYTES / 50, DISK_BYTES / 50);
    script.pass(Duration.ofSeconds(3));

    measure(Trash.NOTHING, 0, 0, 0);
    eachSecond(20, () -> failMaps(DISK_BYTES / 100));

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aStuckJobWaitsForTheSpaceOfOneThatGetsOn() {
    waitBesideAJobThatGetsOn();
  }

  private void waitBesideAJobThatGetsOn() {
    script.submit(spec().setMaps(2).setReduces(1));
    script.usage = Usage.newBuilder().setShuffleBytes(DISK_BYTES / 10).build();
    script.finish(script.running(MAP).getFirst());
    submitSecondJob();

    eachSecond(
        60,
        () ->
            script.running(MAP).stream()
                .filter(run -> run.id().getJob() == 2)
                .forEach(run -> script.failForSpace(run, DISK_BYTES / 4)));

    assertThat(script.core.report(2).getWaiting(0)).startsWith("The disks are full");
    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aPartitionThatOutgrowsTwoNearlyFullHomesGoesToOneWithRoom() {
    script.submit(spec().setMaps(3).setReduces(1));
    Set<String> full = new HashSet<>();

    eachSecond(
        40,
        () -> {
          if (full.size() < 2) {
            full.add(home());
          }
          measure(
              Trash.NOTHING,
              Stream.of("a1", "a2", "b1")
                  .mapToLong(name -> full.contains(name) ? 0 : DISK_BYTES / 2)
                  .toArray());
          if (full.contains(home())) {
            isFull(home(), DISK_BYTES / 10);
          }
        });

    assertThat(full).hasSize(2).doesNotContain(home());
    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aJobThatHasWaitedForItsRoomGetsANewStartWhenThatReturns() {
    waitForRoomThatOthersTook();

    measure(Trash.NOTHING, DISK_BYTES, DISK_BYTES, DISK_BYTES);
    script.pass(Duration.ofSeconds(7));
    assertThat(script.proposed).isEmpty();
    failMaps(DISK_BYTES / 100);
    script.pass(Duration.ofSeconds(2));
    assertThat(script.proposed).isEmpty();

    eachSecond(30, () -> failMaps(DISK_BYTES / 4));
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aJobThatHasWaitedForAnotherOutlivesItsShuffle() {
    waitBesideAJobThatGetsOn();

    script.running(MAP).stream()
        .filter(run -> run.id().getJob() == JOB)
        .forEach(run -> script.fail(run, Blame.INPUT, "bad line"));
    script.pass(Duration.ofSeconds(20));

    assertThat(script.proposed)
        .extracting(command -> command.getEndJob().getJob())
        .containsExactly(JOB);
  }

  @Test
  void aSmallJobThatGrowsOnceRoomIsBackIsNotFailedForOldRefusals() {
    script.submit(spec().setMaps(3).setReduces(1));
    eachSecond(120, () -> failMaps(1));
    script.pass(Duration.ofSeconds(7));

    script.usage = Usage.newBuilder().setShuffleBytes(DISK_BYTES / 10).build();
    script.finish(script.running(MAP).getFirst());
    script.pass(Duration.ofSeconds(5));

    assertThat(script.proposed).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"MAY_GIVE", "NOTHING"})
  void aMapThatOutgrowsItsHoldersGoesToAWorkerWithMoreRoom(Trash trash) {
    Stream.of("b2", "b3").forEach(name -> script.attach(Script.hello(name)));
    long small = DISK_BYTES / 8;
    Map<String, Long> free =
        Map.of("a1", small, "a2", small, "b1", small, "b2", small, "b3", DISK_BYTES);
    script.on(new Event.Measured(Room.of(free, Duration.ZERO, trash)));
    script.submit(spec().setMaps(1).setReduces(0));

    failMapsTwice(small);
    assertThat(script.running(MAP)).extracting(Run::worker).containsExactly("b3");
    assertThat(script.proposed).isEmpty();
    assertThat(script.roomWantedFor).isEmpty();

    failMaps(DISK_BYTES);
    script.pass(Duration.ofSeconds(1));
    assertThat(trash == Trash.NOTHING ? script.proposed.size() : script.roomWantedFor.size())
        .isPositive();
  }

  @Test
  void aRefusedTaskGetsTheRoomiestDiskEvenOfTheWorkerThatRefusedIt() {
    script.attach(Script.hello("a1").setDisks(2));
    long small = DISK_BYTES / 8;
    measure(Trash.NOTHING, DISK_BYTES, small, small);
    script.submit(spec().setMaps(1).setReduces(0));
    assertThat(script.only(MAP).worker()).isEqualTo("a1");
    assertThat(script.only(MAP).launch().getRoomiestDisk()).isFalse();

    failMapsTwice(small);

    assertThat(script.proposed).isEmpty();
    assertThat(script.only(MAP).worker()).isEqualTo("a1");
    assertThat(script.only(MAP).launch().getRoomiestDisk()).isTrue();
  }

  @Test
  void oneLargeDiskIsRoomierThanThreeSmallOnes() {
    long small = DISK_BYTES / 4;
    Stream.of("a1", "a2", "b1").forEach(name -> script.attach(Script.hello(name).setDisks(3)));
    script.attach(Script.hello("b2"));
    Map<String, Long> free =
        Map.of("a1", 3 * small, "a2", 3 * small, "b1", 3 * small, "b2", 3 * small);
    script.on(new Event.Measured(Room.of(free, Duration.ZERO, Trash.NOTHING)));
    script.submit(spec().setMaps(1).setReduces(0));

    failMapsTwice(small);

    assertThat(script.proposed).isEmpty();
    assertThat(script.only(MAP).worker()).isEqualTo("b2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobOutlastsTheRestartOfTheOnlyWorkerWithRoomButNotItsLoss(boolean returns) {
    long small = DISK_BYTES / 8;
    script.attach(Script.hello("b2"));
    Room all =
        Room.of(
            Map.of("a1", small, "a2", small, "b1", small, "b2", DISK_BYTES),
            Duration.ZERO,
            Trash.NOTHING);
    script.on(new Event.Measured(all));
    script.submit(spec().setMaps(1).setReduces(0));
    failMapsTwice(small);

    script.kill("b2");
    eachSecond(10, () -> failMaps(small));
    Room rest =
        Room.of(Map.of("a1", small, "a2", small, "b1", small), Duration.ZERO, Trash.NOTHING);
    script.on(new Event.Measured(rest.awaitingWorker(true)));
    eachSecond(100, () -> failMaps(small));
    assertThat(script.proposed).isEmpty();

    if (returns) {
      script.attach(Script.hello("b2"));
    }
    script.on(new Event.Measured(returns ? all : rest));
    eachSecond(
        60,
        () ->
            script.running(MAP).stream()
                .filter(run -> !run.worker().equals("b2"))
                .forEach(run -> script.failForSpace(run, small)));
    assertThat(script.proposed).hasSize(returns ? 0 : 1);
    assertThat(script.running(MAP)).hasSize(returns ? 1 : 0);
  }

  @Test
  void aRoomyWorkerThatOnceRefusedOneTaskStillGetsAnother() {
    script.attach(Script.hello("b2"));
    script.on(new Event.Measured(onlyB2IsRoomy(Trash.GIVING)));
    script.submit(spec().setMaps(2).setReduces(0));
    eachSecond(20, () -> failOnHolders(0, SMALL_BYTES));
    assertThat(runOf(0).worker()).isEqualTo("b2");
    script.failForSpace(runOf(0), 1);
    script.pass(Duration.ofSeconds(8));
    script.finish(runOf(0));
    script.commitResults();
    script.on(new Event.Measured(onlyB2IsRoomy(Trash.NOTHING)));

    eachSecond(40, () -> failOnHolders(1, SMALL_BYTES));

    assertThat(script.proposed).isEmpty();
    assertThat(runOf(1).worker()).isEqualTo("b2");
  }

  private Run runOf(int map) {
    return script.running(MAP).stream()
        .filter(run -> run.id().getTask() == map)
        .findFirst()
        .orElseThrow();
  }

  private void failOnHolders(int map, long writtenBytes) {
    script.running(MAP).stream()
        .filter(run -> run.id().getTask() == map && !run.worker().equals("b2"))
        .forEach(run -> script.failForSpace(run, writtenBytes));
  }

  @Test
  void theTrashIsNotAskedForAWorkerThatRestarts() {
    moveAMapToTheOnlyRoomyWorker(Trash.MAY_GIVE);

    script.kill("b2");
    eachSecond(20, () -> failOnHolders(0, SMALL_BYTES));
    script.attach(Script.hello("b2"));
    eachSecond(40, () -> failOnHolders(0, SMALL_BYTES));

    assertThat(script.roomWantedFor).isEmpty();
    assertThat(script.only(MAP).worker()).isEqualTo("b2");
  }

  @ParameterizedTest
  @EnumSource(names = {"MAY_GIVE", "NOTHING"})
  void aJobOutlastsAShortCutOfTheOnlyWorkerWithRoom(Trash trash) {
    moveAMapToTheOnlyRoomyWorker(trash);

    cutOffTheRoomyWorker();
    eachSecond(60, () -> failOnHolders(0, SMALL_BYTES));
    script.on(new Event.CutOff(Set.of()));
    eachSecond(120, () -> failOnHolders(0, SMALL_BYTES));

    assertThat(script.proposed).isEmpty();
    assertThat(script.roomWantedFor).isEmpty();
    assertThat(script.only(MAP).worker()).isEqualTo("b2");
  }

  @Test
  void aJobDoesNotKeepTheDisksFullThroughALastingCut() {
    moveAMapToTheOnlyRoomyWorker(Trash.NOTHING);

    cutOffTheRoomyWorker();
    eachSecond(180, () -> failOnHolders(0, SMALL_BYTES));

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  private void cutOffTheRoomyWorker() {
    script.on(new Event.CutOff(Set.of("b2")));
    script.pass(Duration.ofSeconds(4));
    script.running(MAP).forEach(run -> script.fail(run, Blame.CLUSTER, "unreachable"));
  }

  private void moveAMapToTheOnlyRoomyWorker(Trash trash) {
    script.attach(Script.hello("b2"));
    script.on(new Event.Measured(onlyB2IsRoomy(trash)));
    script.submit(spec().setMaps(1).setReduces(0));
    failMapsTwice(SMALL_BYTES);
    assertThat(script.only(MAP).worker()).isEqualTo("b2");
  }

  private static Room onlyB2IsRoomy(Trash trash) {
    return Room.of(
        Map.of("a1", SMALL_BYTES, "a2", SMALL_BYTES, "b1", SMALL_BYTES, "b2", DISK_BYTES),
        Duration.ZERO,
        trash);
  }

  @ParameterizedTest
  @CsvSource({"6, 6, false", "5, 12, true"})
  void aShuffleThatFitsOnlyOnAllWorkersIsSpreadAgainAfterARestart(
      int fitBesideLogs, int fitOnB2, boolean measured) {
    script.attach(Script.hello("b2"));
    script.submit(spec().setMaps(3).setReduces(24));
    Runnable overfilledHomesSaySo =
        () ->
            script.setupOf("a1").getHomesList().stream()
                .filter(
                    home ->
                        home.getPartitionsList().stream().filter(p -> p < 24).count()
                            > (home.getWorker().getName().equals("b2") ? fitOnB2 : fitBesideLogs))
                .forEach(home -> isFull(home.getWorker().getName()));

    script.kill("b2");
    script.on(new Event.Measured(Room.unknown(Trash.NOTHING).awaitingWorker(true)));
    eachSecond(30, overfilledHomesSaySo);
    script.attach(Script.hello("b2"));
    script.on(
        new Event.Measured(
            Room.of(measured ? Map.of("b2", DISK_BYTES) : Map.of(), Duration.ZERO, Trash.NOTHING)));
    eachSecond(120, overfilledHomesSaySo);

    assertThat(script.proposed).isEmpty();
    script.finishAll(MAP);
    assertThat(script.running(REDUCE)).extracting(Run::worker).contains("a1", "a2", "b1", "b2");
  }

  private void submitSecondJob() {
    script.submit(
        2, spec().setMaps(1).setReduces(0), Inputs.file("/in/b", Inputs.extent(1, 2, 0, 9)));
  }

  private JobState proposedEnd() {
    return script.proposed.remove().getEndJob().getState();
  }

  private void failMapsTwice(long writtenBytes) {
    for (int tries = 0; tries < 2; tries++) {
      script.pass(Duration.ofSeconds(8));
      failMaps(writtenBytes);
    }
    script.pass(Duration.ofSeconds(8));
  }

  private void measure(Trash trash, long... free) {
    Map<String, Long> bytes = Map.of("a1", free[0], "a2", free[1], "b1", free[2]);
    script.on(new Event.Measured(Room.of(bytes, Duration.ZERO, trash)));
  }

  private void failMaps(long writtenBytes) {
    script.running(MAP).forEach(run -> script.failForSpace(run, writtenBytes));
  }

  private String home() {
    return script.setupOf("a1").getHomes(0).getWorker().getName();
  }

  private void isFull(String home) {
    isFull(home, DISK_BYTES / 2);
  }

  private void isFull(String home, long heldBytes) {
    ShuffleOutOfSpace.Builder full = ShuffleOutOfSpace.newBuilder().setJob(JOB);
    script.say(home, WorkerEvent.newBuilder().setOutOfSpace(full.setHeldBytes(heldBytes)));
  }

  private void eachSecond(int seconds, Runnable step) {
    for (int second = 0; second < seconds; second++) {
      step.run();
      script.pass(Duration.ofSeconds(1));
    }
  }
}

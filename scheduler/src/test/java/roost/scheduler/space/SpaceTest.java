package roost.scheduler.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.space.Outlook.Trash;
import roost.testing.KnownBug;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.Priority;
import roost.wire.proto.Reply;
import roost.wire.proto.Usage;

/** Which stuck job fails, and when. */
class SpaceTest extends SpaceScenario {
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSmallJobWaitsOnWorkersOfOneHostIfTheyHaveDisksOfTheirOwn(boolean own) {
    int port = 7100;
    for (String name : List.of("a1", "a2", "b1")) {
      var hello = Script.hello(name).addDevices(own ? port : 1);
      hello.getWorkerBuilder().setAddress("host:" + port++);
      script.attach(hello);
    }
    script.submit(spec().setMaps(1).setReduces(0));

    eachSecond(120, () -> failMaps(DISK_BYTES / 400));

    assertThat(script.proposed).hasSize(own ? 0 : 1);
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
  void refusalsOfBlocksCountTogetherWhicheverTasksMeetThem() {
    script.submit(spec().setMaps(3).setReduces(0));

    for (Run run : script.running(MAP).subList(0, 2)) {
      refuseBlocks(run, DISK_BYTES / 4);
      script.pass(Duration.ofSeconds(6));
    }

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, DISK_BYTES})
  void oneRefusalOfBlocksSpeaksForTheAttemptsThatStillWrite(long roomOnTwoWorkers) {
    refuseOneOfThreeWriters(0);
    measure(Trash.NOTHING, 0, roomOnTwoWorkers, roomOnTwoWorkers);
    script.pass(Duration.ofSeconds(4));
    assertThat(script.proposed).isEmpty();
    script.pass(Duration.ofSeconds(3));
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void theWaitOfAWriterCountsOnceItIsRefused() {
    refuseOneOfThreeWriters(4000);
    measure(Trash.NOTHING, 0, 0, 0);
    script.pass(Duration.ofSeconds(2));
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aRefusalOfBlocksLapsesWhenThereIsRoomForTheTask() {
    refuseOneOfThreeWriters(60_000);
    measure(Trash.NOTHING, SMALL_BYTES, SMALL_BYTES, SMALL_BYTES);
    script.pass(Duration.ofMinutes(1));
    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aJobWhoseWritersWaitForTheTrashSaysSoAndDoesNotFail() {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.GIVING, 0, 0, 0);
    Run writer = script.only(MAP);
    eachSecond(20, () -> writes(writer, DISK_BYTES / 4, 9000));
    expect(Trash.NOTHING);
    eachSecond(3, () -> writes(writer, DISK_BYTES / 4, 9000));
    assertThat(script.proposed).isEmpty();
    assertThat(script.core.report(JOB).getWaitingList()).anyMatch(why -> why.contains("are full"));
    eachSecond(3, () -> writes(writer, DISK_BYTES / 4, 0));
    assertThat(script.core.report(JOB).getWaitingList()).isEmpty();
  }

  @Test
  void writersThatLiveOnCrumbsOfRoomAreRefusedButBriefWaitsDoNotAddUp() {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.NOTHING, 0, 0, 0);
    Run writer = script.only(MAP);
    for (int waits = 0; waits < 5; waits++) {
      eachSecond(3, () -> writes(writer, DISK_BYTES / 4, 500));
      eachSecond(4, () -> writes(writer, DISK_BYTES / 4, 0));
    }
    assertThat(script.proposed).isEmpty();
    eachSecond(7, () -> writes(writer, DISK_BYTES / 4, 500));
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  private void refuseOneOfThreeWriters(long waitedMillis) {
    script.submit(spec().setMaps(3).setReduces(0));
    script.running(MAP).forEach(run -> writes(run, DISK_BYTES / 50, waitedMillis));
    refuseBlocks(script.running(MAP).getFirst(), DISK_BYTES / 50);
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
  void aJobOfLowerPriorityGivesItsSpaceToTheLargestOne() {
    script.submit(spec().setMaps(1).setReduces(0).setPriority(Priority.HIGH));
    submitSecondJob();

    eachSecond(
        60,
        () ->
            script
                .running(MAP)
                .forEach(r -> script.failForSpace(r, DISK_BYTES / 4 / r.id().getJob())));

    assertThat(script.proposed)
        .singleElement()
        .returns(2L, command -> command.getEndJob().getJob());
    assertThat(script.proposed.remove().getEndJob().getYieldsTo()).isEqualTo(JOB);
  }

  @Test
  void theOlderOfTwoJobsWaitsForTheOthersFilesToLeaveTheDisks() {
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
  void aJobWhoseOutputFillsTheDisksGetsOneTryWithTheRoomOfASmallOne() {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();

    bothFillTheDisks(30, 120);
    assertThat(script.proposed).hasSize(1);
    bothFillTheDisks(30, 30);
    assertThat(script.proposed)
        .extracting(Command::getEndJob)
        .extracting(EndJob::getJob, EndJob::getYieldsTo)
        .containsExactly(tuple(2L, JOB), tuple(JOB, 0L));
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 4})
  @KnownBug("A hopeless job is spared for as long as another's files may take to go")
  void itFailsWithinAMinuteAsItDoesAlone(int othersPartOfADisk) {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();
    bothFillTheDisks(othersPartOfADisk, 60);
    assertThat(script.proposed).anyMatch(command -> command.getEndJob().getJob() == JOB);
  }

  @Test
  void besideALargeOneItLeavesTheDisksAloneUntilThatRoomIsBackAndFailsAfterOneTryWithIt() {
    yieldALargeJobsFiles();
    bothFillTheDisks(4, 150);
    assertThat(script.running(MAP)).isEmpty();
    assertThat(script.proposed).hasSize(1);

    measure(Trash.NOTHING, DISK_BYTES, DISK_BYTES, DISK_BYTES);
    script.pass(Duration.ofSeconds(15));
    assertThat(script.running(MAP)).hasSize(1);
    assertThat(script.proposed).hasSize(1);

    measure(Trash.NOTHING, 0, 0, 0);
    bothFillTheDisks(4, 30);
    assertThat(script.proposed.getLast().getEndJob().getJob()).isEqualTo(JOB);
  }

  @Test
  void butItIsSparedWhileSomeOfThatRoomIsStillToCome() {
    yieldALargeJobsFiles();
    measure(Trash.NOTHING, 4 * DISK_BYTES / 5, 4 * DISK_BYTES / 5, 4 * DISK_BYTES / 5);
    bothFillTheDisks(4, 800);
    assertThat(script.proposed).hasSize(1);
  }

  private void yieldALargeJobsFiles() {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();
    measure(Trash.NOTHING, DISK_BYTES, DISK_BYTES, DISK_BYTES);
    script.pass(Duration.ofSeconds(3));
    measure(Trash.NOTHING, 0, 0, 0);
    for (int seconds = 0; seconds < 120 && script.proposed.isEmpty(); seconds++) {
      bothFillTheDisks(4, 1);
    }
    assertThat(script.proposed.element().getEndJob().getYieldsTo()).isEqualTo(JOB);
  }

  private void bothFillTheDisks(int othersPartOfADisk, int seconds) {
    eachSecond(
        seconds,
        () -> {
          for (Run run : script.running(MAP)) {
            script.failForSpace(
                run, DISK_BYTES / (run.id().getJob() == JOB ? 2 : othersPartOfADisk));
          }
        });
  }

  @Test
  void aWaitForRoomIsNoReasonForABackupButALaterStallIs() {
    script.submit(spec().setMaps(2).setReduces(0));
    measure(Trash.GIVING, 0, 0, 0);
    Run waiting = script.running(MAP).getLast();
    script.running(MAP).forEach(run -> writes(run, 0.1f, 1, 0));
    script.pass(Duration.ofSeconds(1));
    script.finish(script.running(MAP).getFirst());
    script.commitResults();

    eachSecond(120, () -> writes(waiting, 0.5f, DISK_BYTES / 4, 1000));
    writes(waiting, 0.6f, DISK_BYTES / 3, 0);
    script.pass(Duration.ofSeconds(1));
    assertThat(script.running(MAP)).containsExactly(waiting);

    script.pass(Duration.ofSeconds(10));
    assertThat(script.running(MAP)).hasSize(2);
  }

  @Test
  void twoJobsThatFitOnlyOneAtATimeBothGoOn() {
    List.of("a1", "a2", "b1").forEach(name -> script.attach(Script.hello(name).setSlots(2)));
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();

    eachSecond(
        60,
        () -> {
          List<Run> running = script.running(MAP);
          if (script.proposed.isEmpty()) {
            running.forEach(run -> script.outgrow(run, DISK_BYTES / 2));
          }
        });

    assertThat(script.proposed)
        .extracting(Command::getEndJob)
        .singleElement()
        .returns(2L, EndJob::getJob)
        .returns(JOB, EndJob::getYieldsTo);
    assertThat(script.running(MAP)).extracting(run -> run.id().getJob()).containsOnly(JOB);
  }

  @Test
  void aJobThatDoesNotFitAloneEitherFailsSoonAfterTheOtherHasYielded() {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();

    eachSecond(60, () -> script.running(MAP).forEach(run -> script.outgrow(run, DISK_BYTES / 2)));

    assertThat(script.proposed)
        .extracting(Command::getEndJob)
        .extracting(EndJob::getJob, EndJob::getYieldsTo)
        .containsExactly(tuple(2L, JOB), tuple(JOB, 0L));
  }

  @Test
  @KnownBug("Only the room itself shows whether a job would fit in it")
  void noJobStartsOverForOneThatThenFails() {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();

    eachSecond(60, () -> script.running(MAP).forEach(run -> script.outgrow(run, DISK_BYTES / 2)));

    assertThat(script.proposed).allMatch(command -> command.getEndJob().getYieldsTo() == 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, DISK_BYTES / 2})
  void aJobGivesWayToOneThatWaitsAtItsEndIfThatHoldsRoom(long heldBytes) {
    script.submit(spec().setMaps(1).setReduces(0));
    holds("a1", JOB, heldBytes);
    script.finishAll(MAP);
    script.commitResults();
    script.reply(
        Reply.newBuilder().setFailure(Failure.newBuilder().setCode(ErrorCode.UNAVAILABLE)));
    submitSecondJob();

    eachSecond(60, () -> script.running(MAP).forEach(run -> script.outgrow(run, DISK_BYTES / 2)));

    assertThat(script.proposed)
        .extracting(Command::getEndJob)
        .extracting(EndJob::getJob, EndJob::getYieldsTo)
        .containsExactly(tuple(JOB, 0L), tuple(2L, heldBytes > 0 ? JOB : 0L));
  }

  @Test
  void aSmallJobLosesNothingToAnOlderOneThatIsTooLarge() {
    script.submit(spec().setMaps(1).setReduces(0));
    submitSecondJob();

    eachSecond(
        60,
        () ->
            script
                .running(MAP)
                .forEach(run -> script.outgrow(run, run.id().getJob() == JOB ? DISK_BYTES : 1000)));

    assertThat(script.proposed)
        .extracting(Command::getEndJob)
        .extracting(EndJob::getJob, EndJob::getYieldsTo)
        .containsExactly(tuple(JOB, 0L));
  }

  @Test
  void aTaskThatTakesMinutesToOutgrowADiskIsNotTriedForEver() {
    script.submit(spec().setMaps(1).setReduces(0));
    for (int tries = 0; tries < 3; tries++) {
      script.pass(Duration.ofMinutes(2));
      script.running(MAP).forEach(run -> script.outgrow(run, DISK_BYTES));
    }
    script.pass(Duration.ofSeconds(1));

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aDiskThatWasFullTooBrieflyToBeMeasuredCostsNoTryButSuchWordsFailAJobInTheEnd() {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.MAY_GIVE);
    for (int tries = 0; tries < 8; tries++) {
      assertThat(script.proposed).isEmpty();
      script.end(
          script.only(MAP),
          AttemptEnded.newBuilder().setFailure(AttemptFailure.newBuilder().setUnprovenBytes(0)));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
    assertThat(script.roomWantedFor).isEmpty();
  }

  @Test
  void aJobWhoseRoomOthersHaveTakenWaits() {
    waitForRoomThatOthersTook();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void aJobWhoseRoomOthersTookAtItsStartWaits(int millis) {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.NOTHING, DISK_BYTES, DISK_BYTES, DISK_BYTES);
    script.pass(Duration.ofMillis(millis));
    measure(Trash.NOTHING, 0, 0, 0);
    eachSecond(60, () -> failMaps(DISK_BYTES / 100));
    assertThat(script.proposed).isEmpty();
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
    holds("a1", JOB, DISK_BYTES / 5);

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

  private void submitSecondJob() {
    script.submit(
        2, spec().setMaps(1).setReduces(0), Inputs.file("/in/b", Inputs.extent(1, 2, 0, 9)));
  }
}

package roost.scheduler.space;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.space.Outlook.Trash;
import roost.testing.KnownBug;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.JobState;

/** When a stuck job waits for what its stopped attempts wrote to leave the disks. */
class StoppedOutputTest extends SpaceScenario {
  @Test
  void aJobThatWouldFitWaitsForItsStoppedAttemptsOutputToGoButNoLonger() {
    stopAWriterOf(3);

    eachSecond(13 * 60, () -> failMaps(DISK_BYTES / 8));
    assertThat(script.proposed).isEmpty();
    eachSecond(3 * 60, () -> failMaps(DISK_BYTES / 8));
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @ParameterizedTest
  @CsvSource({"all its room returns, 1, 2", "the estimate was too high, 4, 180"})
  void itsRefusedTasksDoNotFillThatRoomAsItReturns(String until, int partOfADisk, int seconds) {
    stopAWriterOf(3);
    eachSecond(10, () -> script.running(MAP).forEach(run -> refuseBlocks(run, DISK_BYTES / 8)));

    measure(Trash.NOTHING, DISK_BYTES / 4, DISK_BYTES / 4, DISK_BYTES / 4);
    script.pass(Duration.ofMinutes(1));
    assertThat(script.runs).isEmpty();
    assertThat(script.core.report(JOB).getWaiting(0))
        .startsWith("The output is expected to need more room");

    HOLDERS.forEach(worker -> hasRoom(worker, DISK_BYTES / partOfADisk));
    script.pass(Duration.ofSeconds(seconds));
    assertThat(script.runs).as(until).hasSize(2);
    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aJobThatHasRoomAgainDoesNotSayThatTheDisksAreFull() {
    script.submit(spec().setMaps(1).setReduces(0));
    measure(Trash.GIVING, 0, 0, 0);
    script.outgrow(script.only(MAP), 0);
    script.pass(Duration.ofSeconds(1));
    refuseBlocks(script.only(MAP), DISK_BYTES / 2);
    script.pass(Duration.ofSeconds(10));
    assertThat(script.core.report(JOB).getWaiting(0)).startsWith("The disks are full");

    HOLDERS.forEach(worker -> hasRoom(worker, DISK_BYTES / 3));
    writes(script.only(MAP), DISK_BYTES / 3, 0);
    assertThat(script.core.report(JOB).getWaitingList()).isEmpty();
    writes(script.only(MAP), DISK_BYTES / 3, 1000);
    assertThat(script.core.report(JOB).getWaiting(0)).startsWith("The disks are full");
  }

  @Test
  void meanwhileItStillAsksTheTrashAndInTheEndItFails() {
    stopAWriterOf(3);
    Runnable refuse = () -> script.running(MAP).forEach(run -> refuseBlocks(run, DISK_BYTES / 8));
    eachSecond(60, refuse);
    expect(Trash.MAY_GIVE);
    eachSecond(2, refuse);
    assertThat(script.roomWantedFor).isNotEmpty();

    expect(Trash.NOTHING);
    eachSecond(15 * 60, refuse);
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @ParameterizedTest
  @CsvSource({
    "it would fit, 1, 0.06, 0.12, 0.5, true",
    "too many tasks, 30, 0.06, 0.12, 0.5, false",
    "too large a task, 1, 0.001, 0.002, 0.01, false",
    "it read before it wrote, 1, 0.9, 0.9, 0.9, false",
    "it has stopped reading, 1, 0.45, 0.9, 0.9, false"
  })
  void oneThatHasFinishedNoPartIsJudgedByItsProgress(
      String what, int maps, float first, float second, float last, boolean waits) {
    script.submit(spec().setMaps(maps).setReduces(0));
    Run stopped = script.running(MAP).getFirst();
    writes(stopped, first, DISK_BYTES / 32, 0);
    writes(stopped, second, DISK_BYTES / 16, 0);
    writes(stopped, last, DISK_BYTES / 4, 0);
    script.fail(stopped, Blame.CLUSTER, "stopped");

    eachSecond(60, () -> failMaps(DISK_BYTES / 3));
    assertThat(script.proposed).as(what).hasSize(waits ? 0 : 1);
  }

  @Test
  @KnownBug("Nothing tells it from a job that writes without end, which must fail soon")
  void soDoesOneWhoseProgressSaysNothingOfItsOutput() {
    script.submit(spec().setMaps(1).setReduces(0));
    writes(script.only(MAP), DISK_BYTES / 4, 0);
    script.fail(script.only(MAP), Blame.CLUSTER, "stopped");

    eachSecond(60, () -> failMaps(DISK_BYTES / 3));
    assertThat(script.proposed).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"too many tasks, 30, 8", "a task that runs away, 3, 1"})
  void aJobThatWouldNotFitEitherWayDoesNotWaitForThat(String what, int maps, int partOfADisk) {
    stopAWriterOf(maps);

    eachSecond(15, () -> failMaps(DISK_BYTES / partOfADisk));
    assertThat(proposedEnd()).as(what).isEqualTo(JobState.FAILED);
  }

  private void stopAWriterOf(int maps) {
    script.submit(spec().setMaps(maps).setReduces(0));
    measure(Trash.NOTHING, 0, 0, 0);
    Run done = script.runs.get(0);
    Run stopped = script.runs.get(1);
    var part = Inputs.file("part", Inputs.extent(1, 2, 0, DISK_BYTES / 4));
    script.finish(done, Script.resultOf(done).addFiles(part));
    script.commitResults();
    writes(stopped, DISK_BYTES / 4, 0);
    script.fail(stopped, Blame.CLUSTER, "stopped");
  }

  @Test
  void whatAStoppedAttemptHadWrittenIsStillTheJobs() {
    script.submit(spec().setMaps(1).setReduces(0));
    writes(script.only(MAP), DISK_BYTES / 4, 0);
    script.fail(script.only(MAP), Blame.CLUSTER, "stopped");
    script.pass(Duration.ofSeconds(1));
    eachSecond(15, () -> failMaps(1));
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }
}

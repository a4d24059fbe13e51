package roost.scheduler.space;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import java.util.List;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.Command;
import roost.wire.proto.Priority;

/** A task speaks of a full disk, though none has run low. */
class ReservationsTest extends SpaceScenario {
  @Test
  void aLowerJobThatHoldsMuchGivesWayAndTheTaskGetsTimeToUseThat() {
    submitBeside(Priority.LOW, DISK_BYTES / 2);
    refuseFor(10);
    assertThat(ends()).containsExactly(tuple(2L, JOB));

    refuseFor(30);
    assertThat(ends()).containsExactly(tuple(2L, JOB), tuple(JOB, 0L));
  }

  @Test
  void soDoSeveralThatHoldMuchOnlyTogether() {
    submitBeside(Priority.LOW, DISK_BYTES / 7);
    script.submit(
        3,
        spec().setMaps(1).setReduces(0).setPriority(Priority.LOW),
        Inputs.file("/in/c", Inputs.extent(1, 3, 0, 9)));
    hasRoom("a1", 5 * DISK_BYTES / 7);
    holds("a1", 2, DISK_BYTES / 7);
    holds("a1", 3, DISK_BYTES / 7);

    refuseFor(10);

    assertThat(ends()).containsExactlyInAnyOrder(tuple(2L, JOB), tuple(3L, JOB));
  }

  @ParameterizedTest
  @EnumSource(names = {"LOW", "NORMAL", "HIGH"})
  void aJobThatHoldsLittleLosesNothingAndIsNotWaitedFor(Priority priority) {
    submitBeside(priority, DISK_BYTES / 100);
    refuseFor(10);
    assertThat(ends()).containsExactly(tuple(JOB, 0L));
  }

  @ParameterizedTest
  @EnumSource(names = {"NORMAL", "HIGH"})
  void itWaitsForTheRoomOfAJobOfNoLowerPriorityAndFailsIfThatDoesNotHelp(Priority priority) {
    submitBeside(priority, DISK_BYTES / 2);
    refuseFor(120);
    assertThat(ends()).isEmpty();

    hasRoom("a1", DISK_BYTES);
    holds("a1", 2, 0);
    refuseFor(120);
    assertThat(ends()).containsExactly(tuple(JOB, 0L));
  }

  @Test
  void twoSuchJobsDoNotWaitForEachOther() {
    submitBeside(Priority.NORMAL, DISK_BYTES / 3);
    holds("a1", JOB, DISK_BYTES / 3);
    var failure = AttemptFailure.newBuilder().setUnprovenBytes(0);
    eachSecond(
        120,
        () ->
            script
                .running(MAP)
                .forEach(run -> script.end(run, AttemptEnded.newBuilder().setFailure(failure))));
    assertThat(ends()).contains(tuple(JOB, 0L));
  }

  private void submitBeside(Priority other, long heldBytes) {
    HOLDERS.forEach(worker -> script.attach(Script.hello(worker).setSlots(2)));
    script.submit(spec().setMaps(1).setReduces(0));
    script.submit(
        2,
        spec().setMaps(1).setReduces(0).setPriority(other),
        Inputs.file("/in/b", Inputs.extent(1, 2, 0, 9)));
    hasRoom("a1", DISK_BYTES - heldBytes);
    holds("a1", 2, heldBytes);
  }

  private void refuseFor(int seconds) {
    var failure = AttemptFailure.newBuilder().setUnprovenBytes(0);
    eachSecond(
        seconds,
        () ->
            script.running(MAP).stream()
                .filter(run -> run.id().getJob() == JOB)
                .forEach(run -> script.end(run, AttemptEnded.newBuilder().setFailure(failure))));
  }

  private List<Tuple> ends() {
    return script.proposed.stream()
        .map(Command::getEndJob)
        .map(end -> tuple(end.getJob(), end.getYieldsTo()))
        .toList();
  }
}

package roost.scheduler.space;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.events.Event;
import roost.scheduler.space.Outlook.Trash;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.JobState;

/** A job fits only with a worker that is away or cut off. */
class AbsentRoomTest extends SpaceScenario {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobOutlastsTheRestartOfTheOnlyWorkerWithRoomButNotItsLoss(boolean returns) {
    moveAMapToTheOnlyRoomyWorker(Trash.NOTHING);
    script.kill("b2");
    eachSecond(110, () -> failOnHolders(0, SMALL_BYTES));
    assertThat(script.proposed).isEmpty();

    if (returns) {
      script.attach(Script.hello("b2"));
    } else {
      expect(Trash.NOTHING);
    }
    eachSecond(60, () -> failOnHolders(0, SMALL_BYTES));
    assertThat(script.proposed).hasSize(returns ? 0 : 1);
    assertThat(script.running(MAP)).hasSize(returns ? 1 : 0);
  }

  @Test
  void roomThatWentWithADeadWorkerWasNotFilledBySomethingElse() {
    moveAMapToTheOnlyRoomyWorker(Trash.NOTHING);
    hasRoom("b2", 100 * DISK_BYTES);
    eachSecond(8, () -> {});

    script.kill("b2");
    expect(Trash.NOTHING);
    eachSecond(60, () -> failOnHolders(0, SMALL_BYTES));

    assertThat(script.proposed).hasSize(1);
    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWorkerThatKeepsComingAndGoingDoesNotKeepAnOversizedJobAlive(boolean byCuts) {
    script.attach(Script.hello("b2"));
    script.submit(spec().setMaps(1).setReduces(0));

    for (int round = 0; round < 12; round++) {
      goAndComeBack("b2", byCuts);
    }
    assertThat(script.proposed).isEmpty();
    for (int round = 0; round < 12; round++) {
      goAndComeBack("b2", byCuts);
    }

    assertThat(proposedEnd()).isEqualTo(JobState.FAILED);
  }

  @Test
  void aStuckJobWaitsThroughARollingRestart() {
    List<String> others = IntStream.range(0, 30).mapToObj(each -> "c" + each).toList();
    others.forEach(name -> script.attach(Script.hello(name)));
    script.submit(spec().setMaps(1).setReduces(0));

    others.forEach(name -> goAndComeBack(name, false));

    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aJobThatGetsFurtherWaitsForTheSameWorkerAgain() {
    script.attach(Script.hello("b2"));
    script.submit(spec().setMaps(40).setReduces(0));

    for (int round = 0; round < 30; round++) {
      goAndComeBack("b2", false);
      script.pass(Duration.ofSeconds(8));
      script.finish(script.running(MAP).getFirst());
      script.commitResults();
    }

    assertThat(script.proposed).isEmpty();
  }

  /** It takes 20 s, in which every attempt is refused. */
  private void goAndComeBack(String worker, boolean byCut) {

    if (byCut) {
      script.on(new Event.CutOff(Set.of(worker)));
    } else {
      script.kill(worker);
      expect(Trash.NOTHING, worker);
    }
    eachSecond(17, () -> failMaps(DISK_BYTES));
    if (byCut) {
      script.on(new Event.CutOff(Set.of()));
    } else {
      script.attach(Script.hello(worker));
    }
    eachSecond(3, () -> failMaps(DISK_BYTES));
  }

  private void cutOffTheRoomyWorker() {
    script.on(new Event.CutOff(Set.of("b2")));
    script.pass(Duration.ofSeconds(4));
    script.running(MAP).forEach(run -> script.fail(run, Blame.CLUSTER, "unreachable"));
  }

  private void moveAMapToTheOnlyRoomyWorker(Trash trash) {
    script.attach(Script.hello("b2"));
    onlyB2IsRoomy(trash);
    script.submit(spec().setMaps(1).setReduces(0));
    eachSecond(1, () -> failOnHolders(0, SMALL_BYTES));
    assertThat(script.only(MAP).worker()).isEqualTo("b2");
  }
}

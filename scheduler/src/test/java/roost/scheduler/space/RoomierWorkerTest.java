package roost.scheduler.space;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.space.Outlook.Trash;
import roost.wire.proto.Usage;

/** Where a task goes once it has been refused for space. */
class RoomierWorkerTest extends SpaceScenario {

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

  @ParameterizedTest
  @EnumSource(names = {"MAY_GIVE", "NOTHING"})
  void aMapThatOutgrowsItsHoldersGoesToAWorkerWithMoreRoom(Trash trash) {
    Stream.of("b2", "b3").forEach(name -> script.attach(Script.hello(name)));
    long small = DISK_BYTES / 8;
    Map<String, Long> free =
        Map.of("a1", small, "a2", small, "b1", small, "b2", small, "b3", DISK_BYTES);
    free.forEach(this::hasRoom);
    expect(trash);
    script.submit(spec().setMaps(1).setReduces(0));

    eachSecond(1, () -> failOnHolders(0, small));
    assertThat(script.running(MAP)).extracting(Run::worker).containsExactly("b3");
    assertThat(script.proposed).isEmpty();
    assertThat(script.roomWantedFor).isEmpty();

    failMaps(DISK_BYTES);
    script.pass(Duration.ofNanos(Arbiter.MOMENT_NANOS));
    assertThat(script.proposed).isEmpty();
    assertThat(script.roomWantedFor).isEmpty();
    failMaps(DISK_BYTES);
    script.pass(Duration.ofSeconds(1));
    assertThat(trash == Trash.NOTHING ? script.proposed.size() : script.roomWantedFor.size())
        .isPositive();
  }

  @Test
  void aMapLeavesHoldersThatTheJobsShuffleHasFilledForAnEqualWorkerWithRoom() {
    script.attach(Script.hello("b2"));
    script.submit(spec().setMaps(4).setReduces(4));
    Map<String, Long> free =
        new HashMap<>(
            Map.of("a1", DISK_BYTES, "a2", DISK_BYTES, "b1", DISK_BYTES, "b2", DISK_BYTES));
    free.forEach(this::hasRoom);
    script.pass(Duration.ofSeconds(3));
    script.usage = Usage.newBuilder().setShuffleBytes(DISK_BYTES * 4 / 7).build();
    script.running(MAP).forEach(script::finish);
    free.replaceAll((worker, _) -> worker.equals("b2") ? DISK_BYTES * 4 / 7 : 0);
    free.forEach(this::hasRoom);

    int last = script.only(MAP).id().getTask();
    eachSecond(30, () -> failOnHolders(last, 1 << 20));

    assertThat(script.proposed).isEmpty();
    assertThat(script.only(MAP).worker()).isEqualTo("b2");
  }

  @Test
  void aRefusedTaskGetsTheRoomiestDiskEvenOfTheWorkerThatRefusedIt() {
    script.attach(Script.hello("a1").setDisks(2));
    long small = DISK_BYTES / 8;
    measure(Trash.NOTHING, DISK_BYTES, small, small);
    script.submit(spec().setMaps(1).setReduces(0));
    assertThat(script.only(MAP).worker()).isEqualTo("a1");
    assertThat(script.only(MAP).launch().getRoomiestDisk()).isFalse();

    eachSecond(1, () -> failOnHolders(0, small));

    assertThat(script.proposed).isEmpty();
    assertThat(script.only(MAP).worker()).isEqualTo("a1");
    assertThat(script.only(MAP).launch().getRoomiestDisk()).isTrue();
  }

  @Test
  void oneLargeDiskIsRoomierThanThreeSmallOnes() {
    long small = DISK_BYTES / 4;
    Stream.of("a1", "a2", "b1").forEach(name -> script.attach(Script.hello(name).setDisks(3)));
    script.attach(Script.hello("b2"));
    HOLDERS.forEach(
        name -> state(name, each -> each.setRoomBytes(3 * small).setRoomiestBytes(small)));
    hasRoom("b2", 3 * small);
    script.submit(spec().setMaps(1).setReduces(0));

    eachSecond(1, () -> failOnHolders(0, small));

    assertThat(script.proposed).isEmpty();
    assertThat(script.only(MAP).worker()).isEqualTo("b2");
  }

  @Test
  void aRoomyWorkerThatOnceRefusedOneTaskStillGetsAnother() {
    script.attach(Script.hello("b2"));
    onlyB2IsRoomy(Trash.GIVING);
    script.submit(spec().setMaps(2).setReduces(0));
    eachSecond(20, () -> failOnHolders(0, SMALL_BYTES));
    assertThat(runOf(0).worker()).isEqualTo("b2");
    script.failForSpace(runOf(0), 1);
    script.pass(Duration.ofSeconds(8));
    script.finish(runOf(0));
    script.commitResults();
    onlyB2IsRoomy(Trash.NOTHING);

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
}

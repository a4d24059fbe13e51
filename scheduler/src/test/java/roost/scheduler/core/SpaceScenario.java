package roost.scheduler.core;

import static roost.scheduler.core.Script.DISK_BYTES;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.Map;
import roost.scheduler.core.Room.Trash;
import roost.wire.proto.JobState;
import roost.wire.proto.ShuffleOutOfSpace;
import roost.wire.proto.WorkerEvent;

/** Steps that the tests of full disks share. */
abstract class SpaceScenario {
  static final long SMALL_BYTES = DISK_BYTES / 8;

  final Script script = new Script("a1", "a2", "b1");

  void failOnHolders(int map, long writtenBytes) {
    script.running(MAP).stream()
        .filter(run -> run.id().getTask() == map && !run.worker().equals("b2"))
        .forEach(run -> script.failForSpace(run, writtenBytes));
  }

  static Room onlyB2IsRoomy(Trash trash) {
    return Room.of(
        Map.of("a1", SMALL_BYTES, "a2", SMALL_BYTES, "b1", SMALL_BYTES, "b2", DISK_BYTES),
        Duration.ZERO,
        trash);
  }

  JobState proposedEnd() {
    return script.proposed.remove().getEndJob().getState();
  }

  void failMapsTwice(long writtenBytes) {
    for (int tries = 0; tries < 2; tries++) {
      script.pass(Duration.ofSeconds(8));
      failMaps(writtenBytes);
    }
    script.pass(Duration.ofSeconds(8));
  }

  void measure(Trash trash, long... free) {
    Map<String, Long> bytes = Map.of("a1", free[0], "a2", free[1], "b1", free[2]);
    script.on(new Event.Measured(Room.of(bytes, Duration.ZERO, trash)));
  }

  void failMaps(long writtenBytes) {
    script.running(MAP).forEach(run -> script.failForSpace(run, writtenBytes));
  }

  void isFull(String home) {
    isFull(home, DISK_BYTES / 2);
  }

  void isFull(String home, long heldBytes) {
    ShuffleOutOfSpace.Builder full = ShuffleOutOfSpace.newBuilder().setJob(JOB);
    script.say(home, WorkerEvent.newBuilder().setOutOfSpace(full.setHeldBytes(heldBytes)));
  }

  void eachSecond(int seconds, Runnable step) {
    for (int second = 0; second < seconds; second++) {
      step.run();
      script.pass(Duration.ofSeconds(1));
    }
  }
}

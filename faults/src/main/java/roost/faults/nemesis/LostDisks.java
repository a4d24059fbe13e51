package roost.faults.nemesis;

import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;

/** Faults of workers that have several disks. */
final class LostDisks {
  private LostDisks() {}

  /**
   * Two workers get a second disk. Then each loses one, by I/O errors and by an unmount, and must
   * refill the other. The lost disks come back with old blocks, and at last the second ones go.
   */
  static void loseOne(Stage stage) throws IOException, InterruptedException {
    List<Machine> victims = stage.pick(stage.cluster().workers(), 2);
    each(victims, machine -> machine.restartOn(List.of(machine.disk, machine.spare())));
    stage.tolerate(victims + " with two disks", 5);
    stage.requireWhole(victims + " use two disks");

    Disk broken = either(stage, victims.getFirst());
    Disk detached = either(stage, victims.getLast());
    stage.awaitMoment();
    broken.dropUnsynced();
    detached.detach();
    stage.tolerate(List.of(broken.folder(), detached.folder()) + " lost");
    stage.history().require("fsck names both disks", Stage.HEALING, () -> named(stage, 2));
    stage.requireWhole(victims + " refill the other disk");

    each(victims, Machine::kill);
    each(victims, Machine::start);
    stage.requireWhole(victims + " start without the disk");
    boolean bare = !Files.exists(detached.folder().resolve(DiskFaults.BLOCKS));
    stage
        .history()
        .require("the mount point holds no blocks", Duration.ZERO, () -> verdict(bare, ""));

    each(victims, Machine::kill);
    each(victims, machine -> machine.signal("KILL"));
    broken.remount();
    detached.attach();
    each(victims, Machine::start);
    stage.requireWhole(victims + " take the old disk back");
    stage.history().require("fsck names no disk", Stage.HEALING, () -> named(stage, 0));
    each(victims, machine -> machine.restartOn(List.of(machine.disk)));
    stage.tolerate(victims + " with one disk");
  }

  /**
   * Every worker gets a second disk, and keeps it through restarts and a power cut that takes two
   * machines. Then the second disks go, one by one.
   */
  static void twoEach(Stage stage) throws InterruptedException {
    List<Machine> workers = stage.cluster().workers();
    each(workers, machine -> machine.restartOn(List.of(machine.disk, machine.spare())));
    stage.history().require("all are back", Stage.PROGRESS, stage.cluster()::whole);
    stage.tolerate("all with two disks", 5);
    ProcessFaults.flap(stage);
    stage.command("can-stop", workers.getFirst().name);
    stage.requireWhole("all use two disks");
    PowerFaults.cutLosingTwo(stage);
    each(stage.cluster().all, Machine::start);
    for (Machine worker : workers) {
      stage.command("can-stop", worker.name);
      each(List.of(worker), machine -> machine.restartOn(List.of(machine.disk)));
    }
    stage.tolerate("all with one disk");
  }

  private static Disk either(Stage stage, Machine machine)
      throws IOException, InterruptedException {
    return stage.random().nextBoolean() ? machine.disk : machine.spare();
  }

  private static Result named(Stage stage, int count) throws IOException {
    List<String> lost = stage.cluster().client.health().getLostDisksList();
    return verdict(lost.size() == count, lost.toString());
  }

  private static Result verdict(boolean holds, String detail) {
    return Result.of(holds ? Outcome.OK : Outcome.FAILED, detail);
  }
}

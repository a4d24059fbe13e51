package roost.faults.nemesis;

import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Power cuts. Each strikes every machine at once, and drops whatever was not synced. */
final class PowerFaults {
  private PowerFaults() {}

  /** Amid a job. The clients close files all the time, so it is also just after a close. */
  static void cut(Stage stage) throws InterruptedException {
    stage.awaitMoment();
    cutAndLose(stage, List.of());
  }

  static void cutAfterCommit(Stage stage) throws InterruptedException {
    stage.awaitCommit();
    cutAndLose(stage, stage.random().nextBoolean() ? twoMachines(stage) : List.of());
  }

  /** With two copies gone, the third must have been synced too. */
  static void cutLosingTwo(Stage stage) throws InterruptedException {
    List<Machine> lost = twoMachines(stage);
    stage.awaitMoment();
    cutAndLose(stage, lost);
  }

  /** Strikes once emptied workers have begun to fetch their blocks. */
  static void cutInRepair(Stage stage) throws IOException, InterruptedException {
    List<Machine> emptied = restartEmpty(stage);
    long deadline = System.nanoTime() + Stage.HEALING.toNanos();
    while (emptied.getFirst().disk.files(DiskFaults.BLOCKS).isEmpty()
        && System.nanoTime() < deadline) {
      Thread.sleep(Duration.ofMillis(10));
    }
    cutAndLose(stage, List.of());
  }

  /** Takes two other disks as soon as the repaired copies count, so those must have been synced. */
  static void cutAfterRepair(Stage stage) throws InterruptedException {
    List<Machine> others = new ArrayList<>(stage.cluster().workers());
    others.removeAll(restartEmpty(stage));
    if (stage.requireWhole("emptied workers refill")) {
      cutAndLose(stage, stage.pick(others, 2));
    }
  }

  private static List<Machine> restartEmpty(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.pick(stage.cluster().workers(), 2);
    DiskFaults.wipe(victims);
    each(victims, Machine::start);
    return victims;
  }

  /** Two machines that each ran a worker and a metadata node. */
  private static List<Machine> twoMachines(Stage stage) {
    List<Machine> nodes = new ArrayList<>(stage.rackMates());
    nodes.addAll(stage.pick(stage.cluster().metas(), 2));
    return nodes;
  }

  static void cutAndLose(Stage stage, List<Machine> lost) throws InterruptedException {
    List<Machine> all = stage.cluster().all;
    each(all, machine -> machine.signal("STOP"));
    each(all, machine -> machine.onDisks(Disk::dropUnsynced));
    each(all, machine -> machine.signal("KILL"));
    each(all, Machine::kill);
    each(all, machine -> machine.onDisks(Disk::remount));
    each(lost, machine -> machine.onDisks(Disk::empty));
    stage.endure("all, losing the disks of " + lost, 0);
  }
}

package roost.faults.nemesis;

import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import roost.faults.history.History;
import roost.faults.history.Result;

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

  /**
   * The last changes reach only three members. After the cut one of those stays dead, another has
   * an old or empty folder, and a recovery by the four must lose nothing.
   */
  static void cutLeavingOneDead(Stage stage) throws InterruptedException {
    List<Machine> holders = cutWithChangesOnThree(stage);
    if (stage.random().nextBoolean()) {
      DiskFaults.rollBack(holders.subList(1, 2));
    } else {
      DiskFaults.wipe(holders.subList(1, 2));
    }
    startWithout(stage, holders.subList(0, 1));
  }

  /** The leader and a worker, as if on one machine, don't come back. */
  static void cutKillingTheLeader(Stage stage) throws InterruptedException {
    stage.awaitMoment();
    List<Machine> dead =
        List.of(stage.leader(), stage.pick(stage.cluster().workers(), 1).getFirst());
    cutAndLose(stage, List.of());
    startWithout(stage, dead);
  }

  /** Two of the three have forgotten the last changes, so four must wait for the slow third. */
  static void cutWithoutProof(Stage stage) throws InterruptedException {
    List<Machine> holders = cutWithChangesOnThree(stage);
    DiskFaults.rollBack(holders.subList(1, 3));
    each(stage.allBut(holders.subList(0, 1)), Machine::start);
    History.Action asksForHelp = () -> stage.cluster().awaitsOnly(holders.getFirst());
    stage.history().require("the nodes name the command", Stage.PROGRESS, asksForHelp);
    stage.endure(holders.getFirst() + " alone has the last changes", 15);
    stage.history().require("the nodes still wait", Duration.ZERO, asksForHelp);
  }

  /** Returns the three. The last two have backups from before those changes. */
  private static List<Machine> cutWithChangesOnThree(Stage stage) throws InterruptedException {
    List<Machine> metas = stage.pick(stage.cluster().metas(), 5);
    List<Machine> lagging = metas.subList(3, 5);
    DiskFaults.backUp(metas.subList(1, 3));
    stage.part(lagging);
    stage.tolerate(lagging + " lag", 3);
    stage.awaitMoment();
    cutAndLose(stage, List.of());
    each(stage.cluster().all, Machine::hearAll);
    return metas.subList(0, 3);
  }

  private static void startWithout(Stage stage, List<Machine> dead) throws InterruptedException {
    each(stage.allBut(dead), Machine::start);
    Cluster cluster = stage.cluster();
    stage
        .history()
        .require(
            "the nodes name the command",
            Stage.PROGRESS,
            () -> cluster.awaitsOnly(dead.getFirst()));
    stage
        .history()
        .require("meta recover works", Stage.PROGRESS, () -> cluster.cli.run("meta", "recover"));
    boolean lacksWorker = dead.stream().anyMatch(cluster.workers()::contains);
    stage
        .history()
        .require(
            "meta resume works",
            Stage.PROGRESS,
            () ->
                lacksWorker
                    ? cluster.cli.run("meta", "resume", "--anyway")
                    : cluster.cli.run("meta", "resume"));
    stage
        .history()
        .require(
            "the others go on, and hold no deletion",
            Stage.PROGRESS,
            () -> {
              String obstacle = stage.cluster().workerList().getDeletionObstacle();
              return Result.unless(!obstacle.isEmpty(), obstacle);
            });
    stage.tolerate(dead + " stay dead");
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

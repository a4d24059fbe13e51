package roost.faults.nemesis;

import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import roost.faults.history.Demand;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.faults.nemesis.Stage.Moment;
import roost.faults.workload.JobKind;

/** Faults of processes and clocks. The nemesis restarts, resumes and reconnects afterwards. */
final class ProcessFaults {
  private ProcessFaults() {}

  static void kill(Stage stage) throws InterruptedException {
    kill(stage, stage.victims());
  }

  static void killLeader(Stage stage) throws InterruptedException {
    kill(stage, List.of(stage.leader()));
  }

  static void killRack(Stage stage) throws InterruptedException {
    kill(stage, stage.rack());
  }

  private static void kill(Stage stage, List<Machine> victims) throws InterruptedException {
    stage.awaitMoment();
    if (stage.random().nextBoolean()) {
      stage.unplug(victims);
    }
    each(victims, Machine::kill);
    stage.tolerate(victims);
  }

  /** A worker and its mate have both copies of some map output, which only some reducers read. */
  static void killInShuffle(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.rackMates();
    stage.await(Moment.HALF_REDUCED);
    each(victims, Machine::kill);
    stage.tolerate(victims);
  }

  /**
   * Once a worker has spilled a shuffle, another dies, whose partitions must then come out of those
   * spills. The first follows it.
   */
  static void killInSpill(Stage stage) throws IOException, InterruptedException {
    stage.workload().prepare(JobKind.SKEW);
    Thread job = stage.workload().startJob(JobKind.SKEW);
    List<Machine> spilled = new ArrayList<>();
    while (spilled.isEmpty() && !job.join(Duration.ofMillis(10))) {
      for (Machine worker : stage.cluster().workers()) {
        if (!worker.disk.files(DiskFaults.SHUFFLE).isEmpty()) {
          spilled.add(worker);
        }
      }
    }
    Result seen = spilled.isEmpty() ? Result.of(Outcome.FAILED, "no spill was seen") : Result.OK;
    if (stage.history().require("the fault met a spill", Duration.ZERO, () -> seen)) {
      List<Machine> first = stage.pick(spilled, 1);
      List<Machine> other =
          stage.pick(stage.allBut(first).stream().filter(m -> !m.isMeta()).toList(), 1);
      each(other, Machine::kill);
      stage.endure(other, stage.random().nextInt(4));
      each(first, Machine::kill);
      stage.tolerate(other + " and " + first + ", which had spilled");
    }
  }

  static void killAll(Stage stage) throws InterruptedException {
    stage.awaitMoment();
    each(stage.cluster().all, Machine::kill);
    // Sometimes longer than clients retry, so that they must say what they know.
    stage.endure("all", stage.random().nextInt(4) == 0 ? 40 : 1);
  }

  /** Restarts workers again and again, also while they start or repair. */
  static void flap(Stage stage) throws InterruptedException {
    for (int i = 0; i < 6; i++) {
      List<Machine> victims = stage.pick(stage.cluster().workers(), stage.random().nextInt(1, 5));
      each(victims, Machine::kill);
      each(victims, Machine::start);
      stage.endure(victims, stage.random().nextInt(1, 4));
    }
  }

  static void pause(Stage stage) throws InterruptedException {
    pause(stage, stage.victims(), stage.random().nextInt(1, 10));
  }

  static void pauseLeader(Stage stage) throws InterruptedException {
    pause(stage, List.of(stage.leader()), 4);
  }

  static void pauseLong(Stage stage) throws InterruptedException {
    pause(stage, List.of(stage.leader(), stage.pick(stage.cluster().workers(), 1).getFirst()), 70);
  }

  private static void pause(Stage stage, List<Machine> victims, int seconds)
      throws InterruptedException {
    stage.awaitMoment();
    each(victims, machine -> machine.signal("STOP"));
    stage.tolerate(victims, seconds);
  }

  /** Freezes attempts while their worker lives, and wakes them once their backups have won. */
  static void pauseTasks(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.oneOrTwo(stage.cluster().workers());
    stage.awaitMoment();
    each(victims, machine -> machine.signalTasks("STOP"));
    stage.tolerate(victims);
  }

  /** Lets machines run for a fifth of the time. */
  static void limp(Stage stage) {
    List<Machine> victims = stage.victims();
    int stopMillis = stage.random().nextInt(200, 1600);
    AtomicBoolean over = new AtomicBoolean();
    try (ExecutorService background = Executors.newSingleThreadExecutor()) {
      var _ =
          background.submit(
              () -> {
                while (!over.get()) {
                  each(victims, machine -> machine.signal("STOP"));
                  Thread.sleep(stopMillis);
                  each(victims, machine -> machine.signal("CONT"));
                  Thread.sleep(stopMillis / 4);
                }
                return victims;
              });
      stage.tolerate(victims + " in stops of " + stopMillis + " ms", Demand.SLOWNESS, 8);
      over.set(true);
    }
  }

  /** Steps wall clocks by up to a year either way. They stay wrong for the rest of the run. */
  static void jumpClocks(Stage stage) throws IOException {
    for (int round = 0; round < 2; round++) {
      for (Machine machine : stage.cluster().all) {
        long seconds = (long) Math.pow(365 * 86_400, stage.random().nextDouble());
        machine.setClock(stage.random().nextBoolean() ? seconds : -seconds);
      }
      stage.tolerate("all", 2);
    }
  }

  /** With one member gone and two restarted, only the operator can bring the service back. */
  static void recover(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.pick(stage.cluster().metas(), 3);
    each(victims, Machine::kill);
    each(victims.subList(1, 3), Machine::start);
    stage.endure(victims, 3);
    Cluster cluster = stage.cluster();
    stage
        .history()
        .require("meta recover works", Stage.HEALING, () -> cluster.cli.run("meta", "recover"));
    stage
        .history()
        .require("meta resume works", Stage.HEALING, () -> cluster.cli.run("meta", "resume"));
    stage.tolerate(victims.getFirst());
  }
}

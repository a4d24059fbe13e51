package roost.faults.nemesis;

import static java.util.stream.Collectors.toMap;
import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import roost.faults.history.Result;
import roost.faults.workload.JobKind;
import roost.faults.workload.Nights;

/**
 * Scans of a cohort that changes, with another fault each night. The checker compares every scan
 * with one of the same files that reused nothing.
 */
final class NightFaults {
  /** A source and then a home must sweep, and each pauses a second for every MiB that it keeps. */
  private static final Duration SWEEPS = Duration.ofMinutes(4);

  /** The least that a worker takes, and about a tenth of its share of a night's shuffle. */
  private static final int SHUFFLE_MIB = 1;

  private final Stage stage;
  private final Nights nights;

  private NightFaults(Stage stage) throws IOException, InterruptedException {
    this.stage = stage;
    nights = stage.workload().loadNights();
  }

  static void laterNights(Stage stage) throws IOException, InterruptedException {
    Map<Machine, Integer> before =
        stage.cluster().workers().stream()
            .collect(toMap(worker -> worker, worker -> worker.shuffleMib));
    restartWithMemory(stage, _ -> SHUFFLE_MIB);
    new NightFaults(stage).run();
    restartWithMemory(stage, worker -> Objects.requireNonNull(before.get(worker)));
  }

  private static void restartWithMemory(Stage stage, ToIntFunction<Machine> mebibytes)
      throws InterruptedException {
    each(
        stage.cluster().workers(),
        worker -> {
          worker.kill();
          worker.shuffleMib = mebibytes.applyAsInt(worker);
          worker.start();
        });
    stage.endure("all workers restart", 0);
    stage.requireWhole("whole with other memory");
  }

  private void run() throws IOException, InterruptedException {
    List<Machine> workers = stage.cluster().workers();
    stage.workload().prepareAgain(JobKind.NIGHT);
    stage.workload().startJob(JobKind.NIGHT).join();
    stage.history().require("the marked file is kept", Stage.HEALING, () -> marked(true));
    // An old folder so brings withdrawn records back.
    DiskFaults.backUp(workers);
    nights.purgeMarked();
    List<Night> deck = new ArrayList<>(List.of(Night.values()));
    Collections.shuffle(deck, stage.random());
    for (Night night : deck) {
      if (!survives(night)) {
        return;
      }
    }
    stage.history().require("the marked file has left every disk", SWEEPS, () -> marked(false));
    stage.check("the last night reuses", KeptFaults.reuses(stage, JobKind.NIGHT));
    stage.check("the nights' files can be removed", nights.removeAll());
  }

  private enum Night {
    KILL,
    RESTART,
    PAUSE,
    EMPTY_FOLDER,
    OLD_FOLDER,
    POWER_CUT,
    SPOIL
  }

  private boolean survives(Night night) throws IOException, InterruptedException {
    nights.change();
    List<Thread> scans = stage.workload().startNightScans();
    stage.await(JobKind.NIGHT, stage.random().nextBoolean(), stage.random().nextDouble(0.7));
    List<Machine> victims = stage.oneOrTwo(stage.cluster().workers());
    strike(night, victims);
    stage.endure(night + " " + victims, 0);
    stage.history().require("the scans end after " + night, Stage.HEALING, () -> ended(scans));
    each(victims, machine -> machine.signal("CONT"));
    each(victims, Machine::start);
    if (!stage.requireWhole("whole after " + night)) {
      return false;
    }
    stage.workload().startJob(JobKind.NIGHT).join();
    return true;
  }

  private void strike(Night night, List<Machine> victims) throws IOException, InterruptedException {
    switch (night) {
      case KILL -> each(victims, Machine::kill);
      case PAUSE -> each(victims, machine -> machine.signal("STOP"));
      case RESTART -> {
        each(victims, Machine::kill);
        each(victims, Machine::start);
      }
      case EMPTY_FOLDER -> {
        DiskFaults.wipe(victims);
        each(victims, Machine::start);
      }
      case OLD_FOLDER -> {
        DiskFaults.rollBack(victims);
        each(victims, Machine::start);
      }
      case POWER_CUT -> {
        PowerFaults.cutAndLose(stage, List.of());
        each(stage.cluster().all, Machine::start);
      }
      case SPOIL -> KeptFaults.spoilFilesOn(victims, stage.random());
    }
  }

  private static Result ended(List<Thread> scans) {
    return Result.unless(scans.stream().anyMatch(Thread::isAlive), "one still runs");
  }

  private Result marked(boolean wanted) throws IOException, InterruptedException {
    List<String> files = new ArrayList<>();
    for (Machine worker : stage.cluster().workers()) {
      files.addAll(worker.disk.filesWith(Nights.MARK, DiskFaults.KEPT));
    }
    return Result.unless(files.isEmpty() == wanted, "it is in " + files);
  }
}

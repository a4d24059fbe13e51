package roost.faults.nemesis;

import static roost.faults.nemesis.Cluster.each;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import roost.faults.history.Demand;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.faults.workload.JobKind;

/** Faults of disks. None takes more than two copies of anything. */
final class DiskFaults {
  static final String BLOCKS = "blocks";
  static final String KEPT = "kept";
  static final String SHUFFLE = "scratch/shuffle";
  private static final String CACHE = "scratch/cache";
  private static final String REFERENCES = "scratch/staged";

  private DiskFaults() {}

  /** Two machines are gone with their disks, and the others must make up for them. */
  static void destroy(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.pick(stage.cluster().all, 2);
    stage.awaitMoment();
    stage.unplug(victims);
    destroy(stage, victims);
  }

  /** Two rack mates are cut off for a moment, then destroyed: what only they held is lost. */
  static void destroyPair(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.rackMates();
    stage.cut(victims, stage.allBut(victims).stream().filter(m -> !m.isMeta()).toList());
    stage.endure(victims + " cut off", 2);
    destroy(stage, victims);
  }

  private static void destroy(Stage stage, List<Machine> victims) throws InterruptedException {
    wipe(victims);
    stage.tolerate(victims);
    String condition = "repair makes up for " + victims;
    stage.history().require(condition, Stage.HEALING, stage.cluster()::replicated);
  }

  static void emptyFolder(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.victims();
    stage.awaitMoment();
    wipe(victims);
    each(victims, Machine::start);
    stage.tolerate(victims);
  }

  static void wipe(List<Machine> victims) throws InterruptedException {
    each(victims, Machine::kill);
    each(victims, machine -> machine.signal("KILL"));
    each(victims, machine -> machine.disk.empty());
  }

  /** The copy is from a moment ago, or from the last time that this fault struck the machine. */
  static void oldFolder(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.victims();
    boolean reuse = stage.random().nextBoolean();
    backUp(victims.stream().filter(machine -> !reuse || !machine.disk.hasBackup()).toList());
    Thread.sleep(Duration.ofSeconds(3));
    stage.awaitMoment();
    rollBack(victims);
    each(victims, Machine::start);
    stage.tolerate(victims);
  }

  /**
   * Changes reach only three members. Two of those forget them while the third is down, which
   * leaves four that must not form a majority.
   */
  static void staleMajority(Stage stage) throws InterruptedException {
    List<Machine> metas = stage.pick(stage.cluster().metas(), 5);
    List<Machine> lagging = metas.subList(0, 2);
    List<Machine> forgetful = metas.subList(2, 4);
    backUp(forgetful);
    stage.part(lagging);
    stage.tolerate(lagging + " lag", 3);
    each(metas.subList(2, 5), Machine::kill);
    int emptied = stage.random().nextInt(3);
    wipe(forgetful.subList(0, emptied));
    rollBack(forgetful.subList(emptied, 2));
    each(forgetful, Machine::start);
    each(stage.cluster().all, Machine::hearAll);
    stage.endure(forgetful + " forgot, " + emptied + " of them everything", 10);
  }

  static void backUp(List<Machine> machines) throws InterruptedException {
    each(machines, machine -> machine.signal("STOP"));
    each(machines, machine -> machine.disk.backUp());
    each(machines, machine -> machine.signal("CONT"));
  }

  static void rollBack(List<Machine> machines) throws InterruptedException {
    each(machines, Machine::kill);
    each(machines, machine -> machine.signal("KILL"));
    each(machines, machine -> machine.disk.restoreBackup());
  }

  static void stall(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.victims();
    stage.awaitMoment();
    each(victims, machine -> machine.disk.freeze());
    try {
      stage.tolerate(victims, Demand.SLOWNESS);
    } finally {
      each(victims, machine -> machine.disk.thaw());
    }
  }

  /** Disks fill up, and their nodes crash and start again while they are full. */
  static void fill(Stage stage) throws InterruptedException {
    List<Machine> victims = stage.victims();
    stage.awaitMoment();
    each(victims, machine -> machine.disk.fill());
    stage.tolerate(victims);
    each(victims, Machine::kill);
    each(victims, machine -> machine.disk.fill());
    each(victims, Machine::start);
    stage.tolerate(victims + " restarted");
    each(victims, machine -> machine.disk.unfill());
    // A node may exit when it can't write.
    each(victims, Machine::start);
  }

  static void fillAll(Stage stage) throws InterruptedException {
    List<Machine> workers = stage.cluster().workers();
    stage.awaitMoment();
    for (int i = 0; i < 4; i++) {
      each(workers, machine -> machine.disk.fill());
      stage.endure("all workers", 3);
    }
    each(workers, machine -> machine.disk.unfill());
  }

  /**
   * Damages every block on two workers, and every cached chunk, reference and kept file anywhere.
   */
  static void flipBlocks(Stage stage) throws IOException, InterruptedException {
    List<Machine> victims = stage.pick(stage.cluster().workers(), 2);
    stage.awaitMoment();
    int blocks = flip(stage, victims, BLOCKS, new HashSet<>());
    // No reader could meet the damage in an open write, and so have it mended.
    stage.workload().abandonLongWrites();
    int chunks = flip(stage, stage.cluster().workers(), CACHE, new HashSet<>());
    int references = flip(stage, stage.cluster().workers(), REFERENCES, new HashSet<>());
    int kept = flip(stage, stage.cluster().workers(), KEPT, new HashSet<>());
    stage.tolerate(
        "%s: %d blocks, %d chunks, %d references, %d kept files"
            .formatted(victims, blocks, chunks, references, kept),
        Demand.LOSS);
    // Damage that nobody has met would count as a third failure in a later fault.
    for (Machine victim : victims) {
      for (int pass = 0; pass < 2; pass++) {
        String condition = "every file can be read through " + victim;
        stage
            .history()
            .require(condition, Duration.ZERO, () -> stage.workload().readAllThrough(victim.name));
      }
    }
  }

  /** Damages the first files that a large shuffle spills. */
  static void flipShuffle(Stage stage) throws IOException, InterruptedException {
    stage.workload().prepare(JobKind.SPILL);
    Thread job = stage.workload().startJob(JobKind.SPILL);
    Set<Path> damaged = new HashSet<>();
    while (damaged.isEmpty() && !job.join(Duration.ofMillis(10))) {
      flip(stage, stage.cluster().workers(), SHUFFLE, damaged);
    }
    Result hit = damaged.isEmpty() ? Result.of(Outcome.FAILED, "no spill was seen") : Result.OK;
    stage.history().require("the fault damaged shuffle data", Duration.ZERO, () -> hit);
    stage.tolerate(damaged.size() + " spills");
  }

  private static int flip(Stage stage, List<Machine> machines, String subfolder, Set<Path> damaged)
      throws IOException, InterruptedException {
    for (Machine machine : machines) {
      for (Path file : machine.disk.files(subfolder)) {
        if (!damaged.contains(file) && Disk.flipBit(file, stage.random())) {
          damaged.add(file);
        }
      }
    }
    return damaged.size();
  }
}

package roost.runner;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Phaser;
import roost.folders.Trees;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.Machine;
import roost.runner.attempt.RunningJob;
import roost.runner.attempt.SharedHeap;
import roost.wire.proto.Launch;
import roost.wire.proto.RunnerJob;

/** A job in this runner, with connections and folders of its own. */
final class Guest {
  private final Machine machine;
  private final List<Path> folders;
  private final RunningJob job;

  /** The job itself, and each of its attempts. */
  private final Phaser users = new Phaser(1);

  Guest(
      RunnerJob setup,
      Machine machine,
      List<Path> folders,
      RunningJob.Loader loader,
      SharedHeap heap) {
    this.machine = machine;
    this.folders = folders;
    job = new RunningJob(withFolders(setup), loader, heap);
  }

  void update(RunnerJob setup) {
    job.update(withFolders(setup));
  }

  private RunnerJob withFolders(RunnerJob setup) {
    return setup.toBuilder()
        .addAllScratchFolders(folders.stream().map(Path::toString).toList())
        .build();
  }

  /** Call {@link #attemptEnded} once it has run. */
  Attempt newAttempt(Launch launch) {
    if (!launch.getLeader().isEmpty()) {
      machine.meta().follow(launch.getLeader());
    }
    users.register();
    return new Attempt(machine, job, launch);
  }

  void attemptEnded() {
    users.arriveAndDeregister();
  }

  /** Waits for the attempts to end, and clears up. */
  void leave() {
    users.arriveAndAwaitAdvance();
    machine.close();
    for (Path folder : folders) {
      try {
        Trees.delete(folder);
      } catch (IOException e) {
        System.err.println("What is left in " + folder + " will go with the runner: " + e);
      }
    }
  }
}

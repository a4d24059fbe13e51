package roost.scheduler.core;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Phase;

/**
 * Sends a task away from its data when waiting for a holder would take longer than reading from
 * one. Waits and reads are compared in cost, so no fixed delay has to suit all sizes of task.
 */
final class Spillover {
  /** A wait shorter than this is never worth a read over the network. */
  private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(300).toNanos();

  // How many times its own length a task waits before it moves. The read still takes a holder's
  // disk, and from another rack an uplink too.
  private static final double WAIT_FOR_RACK = 2;
  private static final double WAIT_FOR_REMOTE = 6;
  private static final double WAIT_FOR_REDUCE = 1;

  private final Roster roster;
  private final Launcher launcher;

  Spillover(Roster roster, Launcher launcher) {
    this.roster = roster;
    this.launcher = launcher;
  }

  void spill(Job job, Stage stage, IdleWorkers idle) {
    if (stage.nanosOpen() < SHORTEST_WAIT_NANOS) {
      return;
    }
    for (Site site : List.copyOf(stage.backlog.sites())) {
      while (!site.tasks.isEmpty()) {
        // The shortest task is the one that would wait the longest, and the cheapest to move.
        Task task = site.tasks.last();
        Worker worker = workerFor(job, task, roster.findAll(site.holders), idle);
        if (worker == null) {
          break;
        }
        launcher.launch(job, task, worker, job.laneOf(task));
      }
    }
  }

  private static @Nullable Worker workerFor(
      Job job, Task task, List<Worker> holders, IdleWorkers idle) {
    Stage stage = job.stage(task.phase);
    // On average, a holder's running attempts are half done.
    double wait =
        holders.stream()
            .mapToDouble(each -> (stage.backlog.shareOf(each) + each.load() / 2.0) / each.slots())
            .min()
            .orElse(0);
    double pace = stage.nanosPerCost();
    if (pace > 0 && wait * pace < SHORTEST_WAIT_NANOS) {
      return null;
    }
    double lengths = wait / task.cost / (1 + task.kept.longestDetour());
    boolean reduce = task.phase == Phase.REDUCE;
    Lane lane = job.laneOf(task);
    Worker inRack =
        lengths > (reduce ? WAIT_FOR_REDUCE : WAIT_FOR_RACK)
            ? idle.inRacksOf(holders, task, lane)
            : null;
    // After a death the uplinks are full of repair, and of slices on their way to new homes.
    boolean mayCross = reduce || !task.wasDone || holders.isEmpty();
    return inRack == null && mayCross && lengths > (reduce ? WAIT_FOR_REDUCE : WAIT_FOR_REMOTE)
        ? idle.anywhere(task, lane)
        : inRack;
  }
}

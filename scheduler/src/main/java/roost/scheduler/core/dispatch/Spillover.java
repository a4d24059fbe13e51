package roost.scheduler.core.dispatch;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.jobs.Job;
import roost.scheduler.core.tasks.Division;
import roost.scheduler.core.tasks.HolderQueue;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.tasks.Warmth;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Lane;

/**
 * Sends a task away from its data when waiting for a holder would take longer than reading from
 * one. A map's wait and read are compared in cost, so no fixed delay has to suit all sizes of task.
 */
final class Spillover {
  /** A wait shorter than this is never worth a read over the network. */
  private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(300).toNanos();

  // How many times its own length a map waits before it moves. The read still takes a holder's
  // disk, and from another rack an uplink too.
  private static final double WAIT_FOR_RACK = 2;
  private static final double WAIT_FOR_REMOTE = 6;

  /** Most maps ahead of one that adopts kept output are far shorter than their costs. */
  private static final double PATIENCE_WHILE_ADOPTING = 5;

  private final Context context;
  private final Roster roster;
  private final Workloads workloads;
  private final Launcher launcher;

  private final Streams streams;

  Spillover(
      Context context, Roster roster, Workloads workloads, Launcher launcher, Streams streams) {
    this.streams = streams;
    this.context = context;
    this.roster = roster;
    this.workloads = workloads;
    this.launcher = launcher;
  }

  void spill(Job job, TaskSet taskSet, IdleWorkers idle) {
    if (taskSet.nanosOpen() < SHORTEST_WAIT_NANOS) {
      return;
    }
    // The longest queue gives first, one task at a time, so that no holder feeds all idle workers.
    Queue<HolderQueue> turns = new PriorityQueue<>(Comparator.comparingLong(queue -> -queue.cost));
    turns.addAll(taskSet.backlog.queues());
    while (!turns.isEmpty()) {
      HolderQueue queue = turns.remove();
      // The shortest task is the one that would wait the longest, and the cheapest to move.
      Task task = taskSet.equals(job.tasks.fragments) ? queue.tasks.first() : queue.tasks.last();
      List<Worker> holders = roster.findAll(queue.holders);
      Worker worker =
          task.readsShuffle()
              ? workerForReduce(job, task, holders, idle)
              : workerForMap(job, task, holders, idle);
      if (worker != null) {
        launcher.launch(job, task, worker, Lane.SLOT);
        if (!queue.tasks.isEmpty()) {
          turns.add(queue);
        }
      }
    }
  }

  private static @Nullable Worker workerForMap(
      Job job, Task task, List<Worker> holders, IdleWorkers idle) {
    TaskSet taskSet = job.tasks.of(task);
    double wait = costAhead(taskSet, holders);
    double pace = taskSet.nanosPerCost();
    if (pace > 0 && wait * pace < SHORTEST_WAIT_NANOS) {
      return null;
    }
    double lengths = wait / task.cost / (job.adopts(taskSet) ? PATIENCE_WHILE_ADOPTING : 1);
    Worker inRack = lengths > WAIT_FOR_RACK ? idle.inRacksOf(holders, task) : null;
    // After a death the uplinks are full of repair, and of slices on their way to new homes.
    boolean mayCross = !task.wasDone || holders.isEmpty();
    return inRack == null && mayCross && lengths > WAIT_FOR_REMOTE ? idle.anywhere(task) : inRack;
  }

  /** A reduce's length has little to do with its bytes, so both are reckoned in time. */
  private @Nullable Worker workerForReduce(
      Job job, Task task, List<Worker> homes, IdleWorkers idle) {
    if (task.clusterFailures > 0) {
      // It may have failed for want of a link to its home.
      return null;
    }
    if (task.branch != null) {
      return workerForFragment(job, task, task.branch.division(), homes, idle);
    }
    TaskSet taskSet = job.tasks.of(task);
    long bytes = job.shuffle.reads.bytesOf(task);
    double statedPace = statedPace(job, task);
    double pace = statedPace > 0 ? taskSet.warmth.nanosPerCost(statedPace) : taskSet.nanosPerCost();
    // Attempts that have outlasted their expected length are likely to go on as long again.
    double overdue =
        homes.stream()
            .flatMap(workloads::on)
            .mapToDouble(attempt -> attempt.elapsed(context.now()) - pace * attempt.task.cost)
            .min()
            .orElse(0);
    double wait = Math.max(overdue, pace * costAhead(taskSet, homes));
    if (wait < SHORTEST_WAIT_NANOS) {
      return null;
    }
    List<String> place = job.places.holdersOf(task);
    double warmUp = statedPace > 0 ? warmUpNanos(job, taskSet) : 0;
    ToDoubleFunction<Worker> saved =
        worker ->
            wait - (taskSet.warmth.has(worker) ? job.homePaces.setUpNanos(place, worker) : warmUp);

    return idle.toStream(streams, homes, task, bytes, saved);
  }

  /** Its slow piece is likely to go on as long again. */
  private @Nullable Worker workerForFragment(
      Job job, Task task, Division division, List<Worker> homes, IdleWorkers idle) {
    double wait = (double) (context.now() - division.since);
    List<String> place = job.places.holdersOf(task);
    Warmth pieces = job.tasks.reduces.warmth;
    double warmUp =
        job.tasks.samples.warmth.firstNanos(0) + pieces.firstNanos((double) division.setUpNanos);
    return idle.toStream(
        streams,
        homes,
        task,
        job.shuffle.reads.bytesOf(task),
        worker ->
            wait
                - job.homePaces.setUpNanos(place, worker)
                - (pieces.has(worker) || job.tasks.fragments.warmth.has(worker) ? 0 : warmUp));
  }

  /** Nanoseconds for a unit of a reduce's cost, as its job says; 0 if it doesn't. */
  static double statedPace(Job job, Task task) {
    return job.parts.stated().getNanosPerByte() * job.shuffle.reads.bytesOf(task) / task.cost;
  }

  /** A worker that is new to the job repeats the work of its check, and of a first reduce. */
  private static double warmUpNanos(Job job, TaskSet taskSet) {
    return job.tasks.samples.warmth.firstNanos(0)
        + taskSet.warmth.firstNanos((double) taskSet.nanosOpen());
  }

  /** For each slot of the least busy holder. On average, running attempts are half done. */
  private static double costAhead(TaskSet taskSet, List<Worker> holders) {
    return holders.stream()
        .mapToDouble(each -> (taskSet.backlog.shareOf(each) + each.load() / 2.0) / each.slots())
        .min()
        .orElse(0);
  }
}

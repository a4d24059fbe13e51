package roost.scheduler.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Gives local tasks to the workers that have room. The least loaded worker chooses first, and from
 * the job that has the fewest attempts running.
 */
final class Dispatcher {
  /** For tasks shorter than this, a round trip between two of them is worth saving. */
  private static final long SHORT_TASK_NANOS = Duration.ofMillis(100).toNanos();

  private static final long MOST_EXPRESS_COST = 256 << 20;
  private static final Comparator<Worker> LEAST_LOADED_FIRST =
      Comparator.<Worker>comparingLong(worker -> worker.load() / worker.slots())
          .thenComparing(Worker::name);

  private final Roster roster;
  private final Jobs jobs;
  private final Launcher launcher;

  Dispatcher(Roster roster, Jobs jobs, Launcher launcher) {
    this.roster = roster;
    this.jobs = jobs;
    this.launcher = launcher;
  }

  void dispatch() {
    List<Worker> woken = roster.takeWoken();
    if (woken.isEmpty()) {
      return;
    }
    List<Job> waiting = new ArrayList<>(jobs.planned());
    waiting.removeIf(job -> job.tasks.stages.stream().allMatch(stage -> stage.backlog.isEmpty()));
    Queue<Worker> hungry = new PriorityQueue<>(LEAST_LOADED_FIRST);
    woken.stream().filter(Worker::attached).forEach(hungry::add);
    while (!hungry.isEmpty()) {
      Worker worker = hungry.remove();
      if (feed(worker, waiting)) {
        hungry.add(worker);
      }
    }
  }

  /** Launches one task, if it can. */
  private boolean feed(Worker worker, List<Job> waiting) {
    waiting.sort(
        Comparator.comparingInt((Job job) -> job.tasks.attemptsRunning())
            .thenComparingLong(job -> job.id));
    for (Job job : waiting) {
      for (Stage stage : job.tasks.stages) {
        boolean worthAsking = !stage.backlog.isEmpty() && mayHaveRoom(job, stage, worker);
        Task task = worthAsking ? stage.backlog.choose(worker) : null;
        Lane lane = task == null ? null : laneFor(job, task, worker);
        if (task != null && lane != null) {
          launcher.launch(job, task, worker, lane);
          return true;
        }
      }
    }
    return false;
  }

  /** False only if no task would get a lane. Choosing one is most of the scheduler's work. */
  private boolean mayHaveRoom(Job job, Stage stage, Worker worker) {
    return worker.hasRoom(Lane.SLOT)
        || job.isUrgent(stage)
        || (stage.nanosPerCost() > 0 && worker.hasRoomInQueue())
        || crowdedOut(job, worker);
  }

  private @Nullable Lane laneFor(Job job, Task task, Worker worker) {
    if (roster.isWithdrawn(worker.name()) && !job.placeOf(task).contains(worker.name())) {
      return null;
    }
    if (worker.hasRoom(Lane.SLOT)) {
      return Lane.SLOT;
    }
    if (job.isUrgent(job.tasks.of(task)) && worker.hasRoom(Lane.EXPRESS)) {
      return Lane.EXPRESS;
    }
    if (worthQueueing(job, task, worker)) {
      return Lane.SLOT;
    }
    return task.cost <= MOST_EXPRESS_COST && crowdedOut(job, worker) ? Lane.EXPRESS : null;
  }

  /** Not at the tail, where the task is better left for whichever holder is free first. */
  private static boolean worthQueueing(Job job, Task task, Worker worker) {
    Stage stage = job.tasks.of(task);
    double nanos = stage.nanosPerCost() * task.cost;
    return nanos > 0
        && nanos < SHORT_TASK_NANOS
        && worker.hasRoomInQueue()
        && stage.backlog.shareOf(worker) >= 2.0 * worker.slots() * task.cost
        && !worker.runsAny(attempt -> !attempt.stage.equals(stage));
  }

  /**
   * Whether a job with a far larger share has the worker's slots, and there is room beside them.
   */
  private boolean crowdedOut(Job job, Worker worker) {
    return worker.hasRoom(Lane.EXPRESS)
        && worker.runsAny(
            attempt ->
                attempt.lane == Lane.SLOT
                    && jobs.of(attempt).tasks.attemptsRunning() > 2 * job.tasks.attemptsRunning());
  }
}

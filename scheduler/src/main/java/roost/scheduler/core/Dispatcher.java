package roost.scheduler.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Priority;

/**
 * Gives local tasks to the workers that have room. The least loaded worker chooses first. It goes
 * by priority, then takes the owner with the fewest attempts running, and of her jobs a small one,
 * or else the one with the fewest attempts running.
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
  private final Preemption preemption;

  // Of the dispatch that is under way.
  private final Map<String, Integer> attemptsByOwner = new HashMap<>();
  private boolean smallJobRuns;

  private final Comparator<Job> neediestFirst =
      Comparator.comparingInt((Job job) -> -job.entitlement.rank)
          .thenComparingInt(job -> attemptsByOwner.getOrDefault(job.entitlement.owner, 0))
          .thenComparingLong(job -> job.entitlement.usedNanos())
          .thenComparingInt(job -> job.tasks.attemptsRunning())
          .thenComparingLong(job -> job.id);

  Dispatcher(Roster roster, Jobs jobs, Launcher launcher, Preemption preemption) {
    this.roster = roster;
    this.jobs = jobs;
    this.launcher = launcher;
    this.preemption = preemption;
  }

  /** What workers passed up before may be theirs by now, as attempts have progressed and aged. */
  void tick() {
    int highestOverdue = Integer.MIN_VALUE;
    boolean smallJobWaits = false;
    for (Job job : jobs.planned()) {
      boolean waits = job.tasks.anyWaiting();
      job.entitlement.tick(job.tasks.attemptsRunning(), waits);
      smallJobWaits |= waits && job.entitlement.isSmall();
      if (job.entitlement.isOverdue()) {
        highestOverdue = Math.max(highestOverdue, job.entitlement.rank);
      }
    }
    for (Job job : jobs.planned()) {
      if (job.entitlement.rank < highestOverdue) {
        job.tasks.stages.forEach(
            stage -> stage.running().forEach(each -> roster.wake(each.worker)));
      }
    }
    for (Worker worker : roster.live()) {
      if (worker.hasRoom(Lane.SLOT) || (smallJobWaits && !worker.hasRoom(Lane.EXPRESS))) {
        roster.wake(worker);
      }
    }
  }

  void dispatch() {
    List<Worker> woken = roster.takeWoken();
    if (woken.isEmpty()) {
      return;
    }
    List<Job> waiting = new ArrayList<>();
    attemptsByOwner.clear();
    smallJobRuns = false;
    for (Job job : jobs.planned()) {
      attemptsByOwner.merge(job.entitlement.owner, job.tasks.attemptsRunning(), Integer::sum);
      smallJobRuns |= job.entitlement.isSmall();
      if (job.tasks.anyWaiting()) {
        waiting.add(job);
      }
    }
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
    waiting.sort(neediestFirst);
    for (Job job : waiting) {
      for (Stage stage : job.tasks.stages) {
        boolean worthAsking = !stage.backlog.isEmpty() && mayHaveRoom(job, stage, worker);
        Task task = worthAsking ? stage.backlog.choose(worker) : null;
        Lane lane = task == null ? null : laneFor(job, task, worker);
        if (task != null && lane != null) {
          launcher.launch(job, task, worker, lane);
          attemptsByOwner.merge(job.entitlement.owner, 1, Integer::sum);
          return true;
        }
      }
    }
    return false;
  }

  /** False only if no task would get a lane. Choosing one is most of the scheduler's work. */
  private boolean mayHaveRoom(Job job, Stage stage, Worker worker) {
    return hasSlot(job, worker)
        || job.isUrgent(stage)
        || (stage.nanosPerCost() > 0 && worker.hasRoomInQueue())
        || crowdedOut(job, worker);
  }

  private boolean hasSlot(Job job, Worker worker) {
    return job.entitlement.isOverdue()
        ? preemption.offers(worker, Lane.SLOT, job)
        : worker.hasRoom(Lane.SLOT);
  }

  private @Nullable Lane laneFor(Job job, Task task, Worker worker) {
    if (roster.isWithdrawn(worker.name()) && !job.placeOf(task).contains(worker.name())) {
      return null;
    }
    if (hasSlot(job, worker)) {
      return Lane.SLOT;
    }
    if (job.isUrgent(job.tasks.of(task)) && worker.hasRoom(Lane.EXPRESS)) {
      return Lane.EXPRESS;
    }
    if (worthQueueing(job, task, worker)) {
      return Lane.SLOT;
    }
    boolean mayBeShort = task.cost <= MOST_EXPRESS_COST && !task.gaveWay;
    return mayBeShort && crowdedOut(job, worker) ? Lane.EXPRESS : null;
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

  /** Whether a job with a larger share has the worker's slots, and there is room beside them. */
  private boolean crowdedOut(Job job, Worker worker) {
    // The last place is kept for a small job, which needs one again for each of its phases.
    boolean hasRoom =
        job.entitlement.isSmall()
            ? preemption.offers(worker, Lane.EXPRESS, job)
            : worker.room(Lane.EXPRESS) > (smallJobRuns ? 1 : 0);
    return hasRoom
        && worker.runsAny(attempt -> attempt.lane == Lane.SLOT && crowds(jobs.of(attempt), job));
  }

  private static boolean crowds(Job other, Job job) {
    if (job.entitlement.priority == Priority.LOW && other.entitlement.rank > job.entitlement.rank) {
      return false;
    }
    return other.entitlement.usedNanos() > job.entitlement.usedNanos()
        || other.tasks.attemptsRunning() > 2 * job.tasks.attemptsRunning();
  }
}

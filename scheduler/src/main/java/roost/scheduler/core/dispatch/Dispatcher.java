package roost.scheduler.core.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.events.Event;
import roost.scheduler.core.jobs.Intake;
import roost.scheduler.core.jobs.Job;
import roost.scheduler.core.jobs.Jobs;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.FairShares;
import roost.scheduler.slots.Lane;

/** Gives local tasks to the workers that have room. The least loaded worker chooses first. */
public final class Dispatcher {
  /** For tasks shorter than this, a round trip between two of them is worth saving. */
  private static final long SHORT_TASK_NANOS = Duration.ofMillis(100).toNanos();

  private static final int TICKS_PER_SURVEY = 10;
  private static final long MOST_EXPRESS_COST = 256 << 20;
  private static final Comparator<Worker> LEAST_LOADED_FIRST =
      Comparator.<Worker>comparingLong(worker -> worker.load() / worker.slots())
          .thenComparing(Worker::name);

  private final Context context;
  private final Roster roster;
  private final Workloads workloads;
  private final Jobs jobs;
  private final Launcher launcher;
  private final SpareSlots spareSlots;
  private final Streams streams;
  private final Relief relief;
  private final Divider divider;
  private long ticks;

  public Dispatcher(
      Context context,
      Roster roster,
      Workloads workloads,
      Jobs jobs,
      Intake intake,
      int firstAttempt) {
    this.context = context;
    this.roster = roster;
    this.workloads = workloads;
    this.jobs = jobs;
    launcher = new Launcher(context, firstAttempt);
    streams = new Streams(context, roster);
    relief = new Relief(context, roster, streams);
    divider = new Divider(context, roster, workloads, launcher);
    spareSlots =
        new SpareSlots(
            roster,
            jobs,
            intake,
            new Spillover(context, roster, workloads, launcher, streams),
            new Stragglers(context, roster, launcher, streams),
            divider);
  }

  /** The number that the next attempt will get. */
  public int nextAttempt() {
    return launcher.nextNumber();
  }

  public void tick() {
    if (ticks++ % TICKS_PER_SURVEY == 0) {
      streams.countRacks();
      relief.survey(jobs.planned());
      for (Job job : jobs.planned()) {
        relief.nanosLeft(job).ifPresent(nanos -> divider.forestall(job, nanos));
      }
    }
    wakeWorkers();
    dispatch();
    spareSlots.offer();
  }

  /** What workers passed up before may be theirs by now, as attempts have progressed and aged. */
  private void wakeWorkers() {
    int highestOverdue = Integer.MIN_VALUE;
    for (Job job : jobs.planned()) {
      job.entitlement.pass(Event.Tick.INTERVAL, job.tasks.anyWaiting());
      if (job.entitlement.isOverdue()) {
        highestOverdue = Math.max(highestOverdue, job.entitlement.rank);
      }
    }
    for (Job job : jobs.planned()) {
      if (job.entitlement.rank < highestOverdue) {
        job.tasks.sets.forEach(
            taskSet -> taskSet.running().forEach(each -> roster.wake(each.worker)));
      }
    }
    roster.live().stream()
        .filter(worker -> worker.hasRoom(Lane.SLOT) || worker.lanes.isUsed(Lane.EXPRESS))
        .forEach(roster::wake);
  }

  public void dispatch() {
    List<Worker> woken = roster.takeWoken();
    if (woken.isEmpty()) {
      return;
    }
    List<Job> waiting = new ArrayList<>(jobs.planned());
    FairShares shares =
        new FairShares(waiting.stream().map(job -> job.entitlement).toList(), context.now());
    Comparator<Job> order = Comparator.comparing(job -> job.entitlement, shares.order());
    waiting.removeIf(job -> !job.tasks.anyWaiting());
    waiting.sort(order);
    Queue<Worker> hungry = new PriorityQueue<>(LEAST_LOADED_FIRST);
    woken.stream().filter(Worker::attached).forEach(hungry::add);
    while (!hungry.isEmpty()) {
      Worker worker = hungry.remove();
      if (feed(worker, waiting, shares)) {
        hungry.add(worker);
        waiting.sort(order);
      }
    }
  }

  /** Launches one task, if it can. */
  private boolean feed(Worker worker, List<Job> waiting, FairShares shares) {
    for (Job job : waiting) {
      for (TaskSet taskSet : job.tasks.sets) {
        boolean worthAsking =
            !taskSet.backlog.isEmpty()
                && job.crew.employs(worker)
                && mayHaveRoom(job, taskSet, worker, shares);
        Task task = worthAsking ? choose(job, taskSet, worker, shares) : null;
        Lane lane = task == null ? null : laneFor(job, task, worker, shares);
        if (task != null && lane != null) {
          launcher.launch(job, task, worker, lane);
          shares.launched(job.entitlement);
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable Task choose(Job job, TaskSet taskSet, Worker worker, FairShares shares) {
    Task afar =
        taskSet.equals(job.tasks.reduces) && shares.givesSlot(worker.lanes, job.entitlement)
            ? relief.take(job, worker)
            : null;
    return afar != null || !taskSet.backlog.mayHaveTaskFor(worker)
        ? afar
        : taskSet.backlog.choose(worker);
  }

  /** False only if no task would get a lane. Choosing one is most of the scheduler's work. */
  private static boolean mayHaveRoom(Job job, TaskSet taskSet, Worker worker, FairShares shares) {
    return shares.givesSlot(worker.lanes, job.entitlement)
        || job.isUrgent(taskSet)
        || (taskSet.nanosPerCost() > 0 && worker.lanes.hasRoomInQueue())
        || shares.givesExpress(worker.lanes, job.entitlement);
  }

  private @Nullable Lane laneFor(Job job, Task task, Worker worker, FairShares shares) {
    if (roster.isWithdrawn(worker.name()) && !job.places.of(task).contains(worker.name())) {
      return null;
    }
    if (shares.givesSlot(worker.lanes, job.entitlement)) {
      return Lane.SLOT;
    }
    if (job.isUrgent(job.tasks.of(task)) && worker.hasRoom(Lane.EXPRESS)) {
      return Lane.EXPRESS;
    }
    if (worthQueueing(job, task, worker)) {
      return Lane.SLOT;
    }
    return task.cost <= MOST_EXPRESS_COST && shares.givesExpress(worker.lanes, job.entitlement)
        ? Lane.EXPRESS
        : null;
  }

  /** Not at the tail, where the task is better left for whichever holder is free first. */
  private boolean worthQueueing(Job job, Task task, Worker worker) {
    TaskSet taskSet = job.tasks.of(task);
    double nanos = taskSet.nanosPerCost() * task.cost;
    return nanos > 0
        && nanos < SHORT_TASK_NANOS
        && worker.lanes.hasRoomInQueue()
        && taskSet.backlog.shareOf(worker) >= 2.0 * worker.slots() * task.cost
        && workloads.on(worker).allMatch(attempt -> attempt.taskSet.equals(taskSet));
  }
}

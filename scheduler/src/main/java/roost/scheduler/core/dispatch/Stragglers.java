package roost.scheduler.core.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.jobs.Job;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Lane;
import roost.wire.proto.Phase;

/**
 * Uses idle slots to back up the attempts that a fresh one would clearly beat. A backup is more
 * load, so none starts where load is the likelier cause of the delay.
 */
final class Stragglers {
  /** Before this, a cold JVM or a busy core explains any delay. */
  private static final long YOUNGEST_NANOS = Duration.ofSeconds(1).toNanos();

  /** Adopting is so quick that a cold JVM takes many times as long as a warm one. */
  private static final long YOUNGEST_ADOPTER_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long SMALLEST_GAIN_NANOS = Duration.ofMillis(500).toNanos();

  /** Where no pace tells how long a fresh attempt would take. */
  private static final long UNPACED_NANOS = Duration.ofSeconds(30).toNanos();

  /** A map that decodes its input may take far longer than those that adopt. */
  private static final int PATIENCE_WHILE_ADOPTING = 3;

  /** Among so many idle slots, a task that all wait for is worth running twice. */
  private static final int SLOTS_TO_SPARE = 100;

  private static final long LONE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A writer has gone round a silent worker in this time. */
  private static final long DETOUR_NANOS = Duration.ofSeconds(5).toNanos();

  private static final double STARVED_SHARE = 0.5;
  private static final double SLOWNESS = 1.5;
  private static final int TASKS_PER_BACKUP = 8;
  private static final int MOST_COMPARED_REDUCES = 2000;
  private static final int FEWEST_BACKUPS = 4;
  private static final int WORKERS_PER_STRAGGLER = 8;

  private final Context context;
  private final Roster roster;
  private final Launcher launcher;
  private final Streams streams;

  Stragglers(Context context, Roster roster, Launcher launcher, Streams streams) {
    this.streams = streams;
    this.roster = roster;
    this.context = context;
    this.launcher = launcher;
  }

  void backUp(Job job, TaskSet taskSet, IdleWorkers idle) {
    if (taskSet.running().isEmpty() || !taskSet.isOpen() || roster.isStrained()) {
      return;
    }
    long now = context.now();
    double pace = paceOf(job, taskSet, now);
    if (pace > 0) {
      bringHome(job, taskSet, pace, idle);
    }
    // A pace of running attempts may be the slow one's own.
    boolean unpaced = pace == 0 || taskSet.nanosPerCost() == 0;
    List<Attempt> slow = new ArrayList<>();
    int doubled = 0;
    for (Attempt attempt :
        taskSet.running().stream().filter(each -> !job.divisions.covers(each)).toList()) {
      if (attempt.task.attempts.size() > 1) {
        doubled++;
      } else if (attempt.worker.lanes.isQueued(attempt)) {
        if (freeWorker(job, attempt.task, job.places.of(attempt.task), idle, 0) != null) {
          taskSet.kill(attempt);
        }
      } else if ((pace > 0 && isSlow(attempt, pace))
          || (unpaced && lingers(job, attempt, idle))
          || (job.adopts(taskSet) && adoptsSlowly(attempt))) {
        slow.add(attempt);
      }
    }
    if (taskSet.equals(job.tasks.reduces) && !slow.isEmpty()) {
      dropThoseAtFullerHomes(job, slow, pace);
    }
    if (job.tasks.isLogged(taskSet)) {
      dropThoseHeldUp(job, taskSet, slow, pace);
    }
    slow.sort(Comparator.comparingDouble(attempt -> -attempt.remaining(now)));
    int room = Math.max(FEWEST_BACKUPS, taskSet.tasks.size() / TASKS_PER_BACKUP) - doubled / 2;
    for (Attempt attempt : slow) {
      Worker worker =
          room > 0
              ? freeWorker(
                  job,
                  attempt.task,
                  job.places.holdersOf(attempt.task),
                  idle,
                  attempt.remaining(now) - pace * attempt.task.cost)
              : null;
      if (worker != null) {
        launcher.launch(job, attempt.task, worker, Lane.SLOT);
        room--;
      }
    }
  }

  /**
   * A reduce that waits for its records away from their home most likely waits for a link. Dividing
   * it would not help, and at the home it needs none.
   */
  private void bringHome(Job job, TaskSet taskSet, double pace, IdleWorkers idle) {
    for (Attempt away : List.copyOf(taskSet.running())) {
      Task task = away.task;
      if (away.isReducing()
          && task.attempts.size() == 1
          && Divisions.readsItsKeys(task)
          && away.inputWaitShare(context.now()) > STARVED_SHARE
          && isSlow(away, pace)) {
        List<String> home = job.places.holdersOf(task);
        Worker worker =
            home.isEmpty() || home.contains(away.worker.name()) ? null : idle.among(home, task);
        if (worker != null && job.shuffle.reads.isReady(task)) {
          launcher.launch(job, task, worker, Lane.SLOT);
        }
      }
    }
  }

  /**
   * The first reduces to end are those of the emptiest homes, and a backup shares a home's disk.
   */
  private void dropThoseAtFullerHomes(Job job, List<Attempt> slow, double pace) {
    int stride = Math.ceilDiv(job.tasks.reduces.tasks.size(), MOST_COMPARED_REDUCES);
    double usual =
        job.tasks.reduces.tasks.stream()
            .filter(Task::done)
            .filter(task -> task.index % stride == 0)
            .mapToLong(job.shuffle.reads::bytesAtHomeOf)
            .filter(bytes -> bytes > 0)
            .average()
            .orElse(Double.MAX_VALUE);
    slow.removeIf(
        attempt ->
            !roster.isQuiet(attempt.worker)
                && !isSlow(
                    attempt,
                    pace * ((double) job.shuffle.reads.bytesAtHomeOf(attempt.task) / usual)));
  }

  private boolean isSlow(Attempt attempt, double pace) {
    return attempt.elapsed(context.now()) > YOUNGEST_NANOS
        && lateness(attempt, pace) > SMALLEST_GAIN_NANOS;
  }

  /** The nanoseconds that it has yet to run, beyond what a slow fresh attempt would take. */
  private double lateness(Attempt attempt, double pace) {
    return attempt.remaining(context.now()) - SLOWNESS * pace * attempt.task.cost;
  }

  private boolean adoptsSlowly(Attempt attempt) {
    if (attempt.readShare().isEmpty() || attempt.elapsed(context.now()) < YOUNGEST_ADOPTER_NANOS) {
      return false;
    }
    double pace = attempt.taskSet.nanosPerCostReading(attempt.readShare().getAsDouble());
    return pace > 0 && isSlow(attempt, pace);
  }

  /** Until some attempt of its phase has ended, any that advances may be as fast as can be. */
  private boolean lingers(Job job, Attempt attempt, IdleWorkers idle) {
    long now = context.now();
    long patience =
        holdsUpAll(job, attempt) && idle.slotsLeft() >= SLOTS_TO_SPARE
            ? LONE_NANOS
            : UNPACED_NANOS * (job.adopts(attempt.taskSet) ? PATIENCE_WHILE_ADOPTING : 1);
    return attempt.stalled(now) > patience
        || (attempt.taskSet.nanosPerCost() > 0
            && attempt.elapsed(now) > patience
            && attempt.remaining(now) > patience);
  }

  /** Whether it is the check or the gatherer of a job that could use all those slots. */
  private static boolean holdsUpAll(Job job, Attempt attempt) {
    return attempt.taskSet.tasks.size() == 1
        && (attempt.task.phase == Phase.SAMPLE || attempt.task.phase == Phase.GATHER)
        && job.plan.reduces() >= SLOTS_TO_SPARE;
  }

  /**
   * Tasks that write output share the uplinks and other workers' disks. If they are slow on many
   * workers, their backups would wait as they do. So they would for a quiet worker, but only until
   * writers go round it.
   */
  private void dropThoseHeldUp(Job job, TaskSet taskSet, List<Attempt> slow, double pace) {
    long now = context.now();
    long workers = slow.stream().map(attempt -> attempt.worker).distinct().count();
    if (workers > Math.max(1, roster.live().size() / WORKERS_PER_STRAGGLER)) {
      taskSet.backUpsPausedUntil =
          now + (pace > 0 ? (long) (pace * slow.getFirst().task.cost) : UNPACED_NANOS);
    }
    boolean paused = now < taskSet.backUpsPausedUntil;
    if (!slow.isEmpty() && (paused || roster.live().stream().anyMatch(roster::isQuiet))) {
      slow.removeIf(
          attempt ->
              readsAtAQuietHome(job, attempt.task)
                  || (!roster.isQuiet(attempt.worker)
                      && (paused || lateness(attempt, pace) < DETOUR_NANOS)));
    }
  }

  /** A reduce's backup would read from the same home. */
  private boolean readsAtAQuietHome(Job job, Task task) {
    return task.readsShuffle()
        && roster.findAll(job.places.of(task)).stream().anyMatch(roster::isQuiet);
  }

  /** Nanoseconds that a fresh attempt would take for a unit of cost; 0 if nothing tells. */
  private static double paceOf(Job job, TaskSet taskSet, long now) {
    if (job.adopts(taskSet)) {
      return taskSet.nanosPerCostRead();
    }
    // It takes better evidence than progress to stream a partition again.
    return taskSet.nanosPerCost() > 0 || taskSet.equals(job.tasks.reduces)
        ? taskSet.nanosPerCost()
        : medianPace(taskSet, now);
  }

  private @Nullable Worker freeWorker(
      Job job, Task task, List<String> place, IdleWorkers idle, double savedNanos) {
    Worker local = idle.among(place, task);
    return local == null && task.readsShuffle()
        ? idle.toStream(
            streams, roster.findAll(place), task, job.shuffle.reads.bytesOf(task), _ -> savedNanos)
        : local;
  }

  private static double medianPace(TaskSet taskSet, long now) {
    double[] paces =
        taskSet.running().stream()
            .filter(attempt -> attempt.timedProgress() > 0)
            .mapToDouble(each -> each.elapsed(now) / (each.timedProgress() * each.task.cost))
            .sorted()
            .toArray();
    return paces.length == 0 ? 0 : paces[(paces.length - 1) / 2];
  }
}

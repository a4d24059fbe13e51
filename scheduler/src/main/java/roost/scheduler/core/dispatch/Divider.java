package roost.scheduler.core.dispatch;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.scheduler.core.jobs.Job;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Lane;

/**
 * Has overdue pieces divided: while cores are idle, or if they would outlast all the job's other
 * work. Their keys may be dear, or their worker slow.
 */
final class Divider {
  /** A division takes a survey, a round of fragments and a mending, each with its own start. */
  private static final long YOUNGEST_NANOS = Duration.ofMillis(1500).toNanos();

  private static final int STARTS_WORKED = 4;
  private static final int SLOWNESS = 2;
  private static final int FRAGMENTS_PER_CORE = 2;

  private final Context context;
  private final Roster roster;
  private final Workloads workloads;
  private final Launcher launcher;

  Divider(Context context, Roster roster, Workloads workloads, Launcher launcher) {
    this.context = context;
    this.roster = roster;
    this.workloads = workloads;
    this.launcher = launcher;
  }

  /** Fragments do again what an attempt has done, which pays only with twice the cores or more. */
  void fill(Job job, IdleWorkers idle) {
    List<Attempt> overdue = idle.isEmpty() ? List.of() : overdue(job, 0);
    int idleCores = overdue.isEmpty() ? 0 : idle.coresLeft(workloads);
    if (!overdue.isEmpty() && overdue.size() <= idleCores) {
      int coresEach = 1 + idleCores / overdue.size();
      divide(job, overdue, Math.min(FRAGMENTS_PER_CORE * coresEach, Divisions.MOST_FRAGMENTS_EACH));
    }
  }

  /** For a job whose other work will end in so many nanoseconds. */
  void forestall(Job job, double nanosLeft) {
    divide(job, overdue(job, nanosLeft), Divisions.MOST_FRAGMENTS_EACH);
  }

  /** Of those that won't end within that time, the longest first. */
  private List<Attempt> overdue(Job job, double nanosLeft) {
    TaskSet fragments = job.tasks.fragments;
    if (!fragments.isOpen() || roster.isStrained()) {
      return List.of();
    }
    return Stream.concat(job.tasks.reduces.running().stream(), fragments.running().stream())
        .filter(
            attempt ->
                workToCome(attempt) > nanosLeft
                    && job.divisions.canDivide(attempt)
                    && isOverdue(job, attempt))
        .sorted(Comparator.comparingDouble(attempt -> -workToCome(attempt)))
        .toList();
  }

  private void divide(Job job, List<Attempt> overdue, int into) {
    // A home whose fragments wait has no use for more.
    Set<List<String>> served =
        job.tasks.fragments.backlog.queues().stream()
            .map(queue -> queue.holders)
            .collect(Collectors.toSet());
    for (Attempt attempt : overdue) {
      List<String> holders = job.places.holdersOf(attempt.task);
      for (Worker home : served.contains(holders) ? List.<Worker>of() : roster.findAll(holders)) {
        // A survey hardly needs a core, and the home's slots are likely full of dear pieces.
        if (home.hasRoom(Lane.EXPRESS)
            && job.divisions.canDivide(attempt)
            && isWorthReadingAgain(job, attempt, into)) {
          launcher.launch(job, job.divisions.divide(attempt, into), home, Lane.EXPRESS);
        }
      }
    }
  }

  private double workToCome(Attempt attempt) {
    long now = context.now();
    return attempt.remaining(now) * attempt.workNanos(now) / Math.max(1, attempt.elapsed(now));
  }

  /**
   * A machine's reducers may take turns at its cores, so one that has made little way so far may
   * just have waited for the others. Only if all are slow does that tell of its keys or its worker.
   */
  private boolean isOverdue(Job job, Attempt attempt) {
    return wouldBeOverdue(job, attempt, 0)
        || (seemsSlow(job, attempt)
            && workloads
                .on(attempt.worker)
                .filter(other -> other.id.getJob() == job.id && other.isReducing())
                .allMatch(other -> seemsSlow(job, other)));
  }

  private boolean seemsSlow(Job job, Attempt attempt) {
    return wouldBeOverdue(job, attempt, workToCome(attempt));
  }

  private boolean wouldBeOverdue(Job job, Attempt attempt, double furtherNanos) {
    Task task = attempt.task;
    long worked = attempt.workNanos(context.now());
    double measured =
        task.branch != null
            ? task.branch.division().usualNanos()
            : job.tasks.reduces.warmth.nanosPerCost(0) * task.cost;
    return worked > Math.max(YOUNGEST_NANOS, STARTS_WORKED * job.parts.stated().getStartNanos())
        && (double) worked + furtherNanos
            > SLOWNESS * (measured > 0 ? measured : Spillover.statedPace(job, task) * task.cost);
  }

  /** The fragments do all of its work again, and they and the survey each read its bytes. */
  private boolean isWorthReadingAgain(Job job, Attempt attempt, int into) {
    double toCome = workToCome(attempt);
    double again =
        (attempt.workNanos(context.now()) + toCome) / into
            + 2 * job.shuffle.reads.bytesOf(attempt.task) * Streams.NANOS_PER_BYTE_IN_RACK;
    return toCome > again && job.shuffle.reads.isReady(attempt.task);
  }
}

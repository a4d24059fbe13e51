package roost.scheduler.core.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.jobs.Job;
import roost.scheduler.core.tasks.HolderQueue;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;

/**
 * Lets workers take reduces from a home that is far behind, before their own. If that waited until
 * they were idle, all would have to leave through the home's one disk at the job's end.
 */
final class Relief {
  /** How many times the average worker's work a home must have left, to get help from its rack. */
  private static final double BEHIND_FOR_RACK = 1.25;

  private static final double BEHIND_FOR_ALL = 2;

  /** What a shorter lag costs at the end is less than the error in its measure. */
  private static final long SHORTEST_LAG_NANOS = Duration.ofSeconds(10).toNanos();

  /** A reduce must work so many times as long as its bytes take to stream. */
  private static final int WORK_PER_STREAM = 4;

  private static final int MOST_HOMES = 32;

  private static final long FREE_SET_UP_NANOS = Duration.ofSeconds(1).toNanos();

  /** So many times the workers that could do a home's work in the time that the others need. */
  private static final int SPARE_HELPERS = 2;

  private static final int HELPERS_FOR_FRAGMENTS = 8;

  private record Lag(Worker home, HolderQueue queue, double pace) {
    double nanosLeft() {
      return pace * queue.cost / home.slots();
    }
  }

  /** One job's homes, the furthest behind first. */
  private record Survey(List<Lag> behind, double usualNanos, Set<Worker> busy) {}

  private final Context context;
  private final Roster roster;
  private final Streams streams;
  private final Map<Job, Survey> surveys = new HashMap<>();

  /** When each home should have sent what was taken from it. */
  private final Map<Worker, Long> sendingUntil = new HashMap<>();

  Relief(Context context, Roster roster, Streams streams) {
    this.context = context;
    this.roster = roster;
    this.streams = streams;
  }

  void survey(Collection<Job> jobs) {
    surveys.clear();
    for (Job job : jobs) {
      if (!job.tasks.reduces.backlog.isEmpty() && !roster.inService().isEmpty()) {
        surveys.put(job, survey(job));
      }
    }
  }

  private Survey survey(Job job) {
    TaskSet reduces = job.tasks.reduces;
    var paces = job.homePaces.with(reduces.running(), job.places::holdersOf, context.now());
    List<Lag> lags = new ArrayList<>();
    for (HolderQueue queue : reduces.backlog.queues()) {
      roster
          .findAll(queue.holders)
          .forEach(home -> lags.add(new Lag(home, queue, paces.applyAsDouble(queue.holders))));
    }
    double usual = lags.stream().mapToDouble(Lag::nanosLeft).sum() / roster.inService().size();
    lags.removeIf(lag -> lag.nanosLeft() <= usual);
    lags.sort(Comparator.comparingDouble(lag -> -lag.nanosLeft()));
    return new Survey(
        lags.stream().limit(MOST_HOMES).toList(),
        usual,
        lags.stream().map(Lag::home).collect(Collectors.toSet()));
  }

  /** How long the job's waiting reduces will keep the average worker busy, if that is long. */
  OptionalDouble nanosLeft(Job job) {
    Survey survey = surveys.get(job);
    return survey == null || survey.usualNanos < SHORTEST_LAG_NANOS
        ? OptionalDouble.empty()
        : OptionalDouble.of(survey.usualNanos);
  }

  /** A fragment, or a reduce of another home's, that this worker should run now. */
  @Nullable Task take(Job job, Worker worker) {
    Survey survey = surveys.get(job);
    if (survey == null
        || survey.busy.contains(worker)
        || !job.tasks.reduces.warmth.has(worker)
        || roster.isWithdrawn(worker.name())) {
      return null;
    }
    for (HolderQueue queue : job.tasks.fragments.backlog.queues()) {
      for (Worker home : roster.findAll(queue.holders)) {
        if (mayHelp(worker, job, queue.holders, HELPERS_FOR_FRAGMENTS)
            && streamsTo(worker, home, job, queue.tasks.first(), Double.MAX_VALUE)) {
          return queue.tasks.first();
        }
      }
    }
    for (Lag lag : survey.behind) {
      boolean inRack = lag.home.rack().equals(worker.rack());
      double bar =
          (inRack ? BEHIND_FOR_RACK : BEHIND_FOR_ALL) * survey.usualNanos + SHORTEST_LAG_NANOS;
      if (lag.nanosLeft() > bar
          && mayHelp(
              worker,
              job,
              lag.queue.holders,
              SPARE_HELPERS * lag.nanosLeft() / survey.usualNanos)) {
        Task task = lag.queue.tasks.first();
        if (streamsTo(worker, lag.home, job, task, lag.pace * task.cost)) {
          return task;
        }
      }
    }
    return null;
  }

  /** Where each new helper must set itself up for the keys, a home gets only so many. */
  private static boolean mayHelp(Worker worker, Job job, List<String> home, double mostHelpers) {
    return job.homePaces.setUpNanos(home, worker) < FREE_SET_UP_NANOS
        || job.homePaces.helpersOf(home).size() < mostHelpers;
  }

  /** Books the stream, if the links are free and the task is worth it. */
  private boolean streamsTo(Worker worker, Worker home, Job job, Task task, double workNanos) {
    boolean inRack = home.rack().equals(worker.rack());
    if (sendingUntil.getOrDefault(home, 0L) > context.now()
        || !(inRack || streams.canCross(List.of(home)))
        || !task.suits(worker)
        || task.clusterFailures > 0) {
      return false;
    }
    long bytes = job.shuffle.reads.bytesOf(task);
    double streaming = bytes * Streams.NANOS_PER_BYTE_IN_RACK;
    if (workNanos
        <= WORK_PER_STREAM
            * (inRack
                ? streaming
                : Math.max(streaming, streams.nanosToCross(List.of(home), bytes)))) {
      return false;
    }
    sendingUntil.put(home, context.now() + (long) streaming);
    streams.started(List.of(home), worker, bytes);
    return true;
  }
}

package roost.scheduler.core.jobs;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.PlannedTask;
import roost.wire.Runs;
import roost.wire.health.Speeds;

/**
 * Keeps a slow worker from costing one job more than its death would. See journal/slow-workers.md.
 *
 * <p>If its share of the job would take longer than moving that, the job <em>spares</em> it: its
 * tasks and its unread partitions go elsewhere, and it only serves the map output that it has. If
 * even that is too slow, the job does without it, as it does without one that is cut off.
 */
final class SlowWorkers {
  /** A partition that moves is read from the sources' logs, and written, before it is read. */
  private static final int PASSES_TO_MOVE = 2;

  /** For the maps that adopt what is kept. */
  private static final double SECONDS_TO_MOVE = 5;

  /** What each source adds to a new home's round. */
  private static final double SECONDS_PER_SOURCE = 0.015;

  private static final double NANOS_PER_SECOND = 1e9;

  /** The job waits this long for its shuffle before it does without the worker. */
  private record Spared(long at, double patienceSeconds) {}

  private final Context context;
  private final Roster roster;
  private final Job job;

  private final Map<Worker, Spared> spared = new LinkedHashMap<>();

  /** Since when each has seemed slow at every review. */
  private final Map<String, Long> suspectSince = new HashMap<>();

  /** Those that only this job has found slow. It spares them to its end. */
  private final Set<String> starving = new TreeSet<>();

  private long unhinderedAt;

  SlowWorkers(Context context, Roster roster, Job job) {
    this.context = context;
    this.roster = roster;
    this.job = job;
  }

  /** Call it about once a second. */
  void review() {
    Speeds speeds = roster.speeds();
    Set<String> slow = new TreeSet<>(speeds.slow());
    job.crew.stopSparingAllBut(name -> slow.contains(name) || starving.contains(name));
    spared.keySet().removeIf(each -> !job.crew.spares(each.name()) || !job.crew.has(each));
    Map<Worker, Double> starved = StarvingHomes.pacesIn(job, context.now());
    Set<String> suspects = new TreeSet<>(slow);
    starved.keySet().forEach(home -> suspects.add(home.name()));
    suspectSince.keySet().retainAll(suspects);
    suspects.forEach(name -> suspectSince.putIfAbsent(name, context.now()));
    double diskSpeed = (double) speeds.usualDiskBytesPerSecond();
    for (Worker worker : diskSpeed > 0 ? roster.findAll(List.copyOf(slow)) : List.<Worker>of()) {
      weigh(
          worker,
          speeds.pace(worker.name()),
          job.shuffle.reads.unreadBytesAt(worker) / diskSpeed,
          inputAhead(worker) / diskSpeed);
    }
    starved.forEach(
        (home, pace) -> {
          if (weigh(home, pace, usualSecondsAt(home), 0)) {
            starving.add(home.name());
          }
        });
    stopWaitingForSources();
  }

  /**
   * Spares the worker if that is quicker, and says so.
   *
   * @param atHome the seconds that a usual worker would need for what is unread at this one
   * @param forMaps the same for its maps
   */
  private boolean weigh(Worker worker, double pace, double atHome, double forMaps) {
    double usual = Math.max(atHome, forMaps);
    int others = job.crew.inService().size() - 1;
    double round = others * SECONDS_PER_SOURCE;
    double toMove = PASSES_TO_MOVE * usual + SECONDS_TO_MOVE + round;
    // Among hundreds, some always seem slow for a moment. Waiting out a round at most doubles one.
    double seemedSlow = secondsSince(suspectSince.getOrDefault(worker.name(), context.now()));
    if (!job.crew.employs(worker)
        || others < 1
        || seemedSlow < Math.floor(round)
        || usual / pace <= Math.max(toMove, secondsOfCores(worker))) {
      return false;
    }
    context.note(
        "Job %s gives the work of %s to others: it has %d%% of the usual speed"
            .formatted(Runs.name(job.id), worker.name(), Math.round(100 * pace)));
    job.crew.spare(worker);
    // Each source has an equal share of what moves, and several homes take that in at once.
    double asSource = atHome / others / pace;
    if (asSource > usual / PASSES_TO_MOVE + secondsToMapAgain()) {
      doWithout(worker);
    } else {
      spared.put(worker, new Spared(context.now(), toMove + asSource + secondsToMapAgain()));
      job.attemptsOn(worker).forEach(attempt -> attempt.taskSet.kill(attempt));
      job.shuffle.evict(worker);
      job.tasks.sets.forEach(taskSet -> taskSet.backlog.refileWithout(worker));
    }
    return true;
  }

  /** The disk of a home that has all its records hardly matters if its cores are the limit. */
  private double secondsOfCores(Worker home) {
    return job.tasks.reduces.isOpen()
        ? job.shuffle.reads.unreadBytesAt(home)
            * job.parts.stated().getNanosPerByte()
            / NANOS_PER_SECOND
            / home.slots()
        : 0;
  }

  private double usualSecondsAt(Worker home) {
    TaskSet reduces = job.tasks.reduces;
    return costAhead(reduces, home) * reduces.nanosPerCost() / home.slots() / NANOS_PER_SECOND;
  }

  /** A home may wait for its own link, or for a map that runs again, so it must name the source. */
  private void stopWaitingForSources() {
    if (spared.isEmpty() || !job.tasks.maps.complete() || !job.shuffle.reads.isAwaited()) {
      unhinderedAt = context.now();
      return;
    }
    Set<String> named = job.shuffle.reads.holdingUp(job.crew.spared());
    spared.forEach(
        (worker, since) -> {
          if (named.contains(worker.name())
              && secondsSince(Math.max(unhinderedAt, since.at)) > since.patienceSeconds) {
            doWithout(worker);
          }
        });
  }

  private double secondsSince(long nanos) {
    return (context.now() - nanos) / NANOS_PER_SECOND;
  }

  /** Its maps would run side by side on their other holders, and have nothing to adopt. */
  private double secondsToMapAgain() {
    TaskSet maps = job.tasks.maps;
    long largest = maps.tasks.stream().mapToLong(map -> map.cost).max().orElse(0);
    return Math.max(
        maps.nanosPerCost() * largest / NANOS_PER_SECOND,
        job.adopts(maps) ? largest / roster.mapBytesPerSecond() : 0);
  }

  /** Maps that adopt read only some of their input, and those that run say how much. */
  private double inputAhead(Worker worker) {
    if (job.tasks.maps.tasks.stream().allMatch(map -> map.group() == PlannedTask.NO_GROUP)) {
      return 0;
    }
    double share =
        job.adopts(job.tasks.maps)
            ? job.attemptsOn(worker).stream()
                .flatMapToDouble(map -> map.readShare().stream())
                .average()
                .orElse(0)
            : 1;
    return share * costAhead(job.tasks.maps, worker);
  }

  private double costAhead(TaskSet taskSet, Worker worker) {
    return taskSet.backlog.shareOf(worker)
        + job.attemptsOn(worker).stream()
            .filter(attempt -> attempt.taskSet.equals(taskSet))
            .mapToDouble(Attempt::costLeft)
            .sum();
  }

  private void doWithout(Worker worker) {
    if (!job.crew.has(worker) || job.crew.inService().stream().allMatch(worker::equals)) {
      return;
    }
    context.note(
        "Job %s goes on without %s, which is too slow a source"
            .formatted(Runs.name(job.id), worker.name()));
    job.crew.spare(worker);
    job.crew.exclude(worker);
    job.doWithout(List.of(worker));
  }
}

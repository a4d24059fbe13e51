package roost.scheduler.core.jobs;

import static java.util.Comparator.comparingDouble;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.wire.Runs;

/**
 * Alone decides which live workers one job sets aside, so that a sick one costs it no more than a
 * dead one. Other classes only bring evidence. See journal/one-verdict.md.
 *
 * <p>If a slow worker's share would take longer than moving it, the job <em>spares</em> it: its
 * tasks and its unread partitions go elsewhere, and it only serves the map output that it has. If
 * even that is too slow, or if it is cut off, the job <em>excludes</em> it.
 *
 * <p>Moving work is more load, so nobody is set aside while the cluster is strained, nor for a
 * slowness that many share. Each verdict on a worker lasts twice as long as the one before, so a
 * job can't swing.
 */
final class Verdicts {
  /** A partition that moves is read from the sources' logs, and written, before it is read. */
  private static final int PASSES_TO_MOVE = 2;

  /** For the maps that adopt what is kept. */
  private static final double SECONDS_TO_MOVE = 5;

  private static final long FIRST_TERM_NANOS = Duration.ofMinutes(2).toNanos();
  private static final int MOST_DOUBLINGS = 10;
  private static final int WORKERS_PER_SLOW_ONE = 8;

  /** Among too many that are slow, one stands out at this fraction of their speed. */
  private static final double OUTSTANDING_PACE = 1.0 / 3;

  private static final double NANOS_PER_SECOND = 1e9;

  /** The job waits this long for a spared worker's map output before it excludes the worker. */
  private record Patience(long from, double seconds) {}

  final SlowPulls slowPulls;
  private final Context context;
  private final Roster roster;
  private final Job job;
  private final CutOffWorkers cutOffWorkers;
  private final Map<String, Long> termEnds = new TreeMap<>();
  private final Map<String, Integer> terms = new HashMap<>();
  private final Map<Worker, Patience> sparedSources = new LinkedHashMap<>();

  /** Since when each has seemed slow at every review. */
  private final Map<Worker, Long> suspectSince = new HashMap<>();

  private long unhinderedAt;

  Verdicts(Context context, Roster roster, Workloads workloads, Job job) {
    this.context = context;
    this.roster = roster;
    this.job = job;
    cutOffWorkers = new CutOffWorkers(context, roster, workloads, job);
    slowPulls = new SlowPulls(context, roster, job);
  }

  /** Call it at each tick, and have it weigh slowness about once a second. */
  void review(boolean weighSlowness) {
    endTerms();
    List<Worker> cutOff = cutOffWorkers.toBlame();
    List<Slowness> slow = weighSlowness ? gatherEvidence() : List.of();
    if (roster.isStrained()) {
      unhinderedAt = context.now();
      return;
    }
    if (!cutOff.isEmpty()) {
      note(
          "goes on without workers that are cut off from others or from a disk: "
              + cutOff.stream().map(Worker::name).toList());
      exclude(cutOff);
    }
    if (weighSlowness) {
      withinCap(slow).forEach(this::weigh);
      stopWaitingForSources();
    }
  }

  /** Little tells of a sickness's end, so a worker gets another chance unless it is still slow. */
  private void endTerms() {
    boolean needed = !termEnds.isEmpty() && job.crew.inService().isEmpty();
    for (String name : List.copyOf(termEnds.keySet())) {
      if (needed || termEnds.getOrDefault(name, 0L) <= context.now()) {
        job.crew.readmit(name);
        if (needed || !job.crew.spares(name) || !roster.speeds().isSlow(name)) {
          job.crew.stopSparing(name);
          termEnds.remove(name);
        }
      }
    }
  }

  private void beginTerm(Worker worker) {
    int begun =
        terms.merge(worker.name(), termEnds.containsKey(worker.name()) ? 0 : 1, Integer::sum);
    long length = FIRST_TERM_NANOS << Math.min(begun - 1, MOST_DOUBLINGS);
    termEnds.put(worker.name(), context.now() + length);
  }

  /** The slowest first. A worker may be named several times. */
  private List<Slowness> gatherEvidence() {
    List<Slowness> evidence =
        Stream.of(
                SlowWorkers.in(job, roster),
                StarvingHomes.in(job, context.now()),
                slowPulls.review())
            .flatMap(List::stream)
            .filter(each -> job.crew.has(each.worker()))
            .sorted(comparingDouble(Slowness::pace))
            .toList();
    Map<Worker, Long> earlier = Map.copyOf(suspectSince);
    suspectSince.clear();
    for (Slowness each : evidence) {
      suspectSince.put(each.worker(), earlier.getOrDefault(each.worker(), context.now()));
    }
    return evidence;
  }

  /**
   * Two machines or a rack may be sick together, or a few workers of many. If more are slow, the
   * likelier cause is one that moving their work would add to, so only those that stand out count.
   */
  private List<Slowness> withinCap(List<Slowness> slowestFirst) {
    Map<Worker, Double> paces = new LinkedHashMap<>();
    slowestFirst.stream()
        .filter(each -> job.crew.employs(each.worker()))
        .forEach(each -> paces.putIfAbsent(each.worker(), each.pace()));
    if (paces.isEmpty()) {
      return slowestFirst;
    }
    List<Worker> spared = roster.findAll(List.copyOf(job.crew.spared()));
    int all = job.crew.inService().size() + spared.size();
    List<Worker> sick = new ArrayList<>(spared);
    sick.addAll(paces.keySet());
    int few = Math.max(1, all / WORKERS_PER_SLOW_ONE);
    if (sick.size() <= few
        || (2 * sick.size() <= all
            && (count(sick, Worker::rack) == 1
                || count(sick, each -> each.info().getMachine()) <= 2))) {
      return slowestFirst;
    }
    double shared = List.copyOf(paces.values()).get(Math.max(0, few - spared.size()));
    return slowestFirst.stream()
        .filter(
            each -> !paces.containsKey(each.worker()) || each.pace() < OUTSTANDING_PACE * shared)
        .toList();
  }

  private static long count(Collection<Worker> workers, Function<Worker, String> label) {
    return workers.stream().map(label).distinct().count();
  }

  /** Sets the worker aside if that is quicker than waiting for it. */
  private void weigh(Slowness slowness) {
    Worker worker = slowness.worker();
    int others = job.crew.inService().size() - 1;
    double toMove =
        PASSES_TO_MOVE * slowness.usualSeconds() + SECONDS_TO_MOVE + roster.roundSeconds();
    long suspected = context.now() - suspectSince.getOrDefault(worker, context.now());
    if (!job.crew.has(worker) || suspected < job.crew.doubtNanos(worker)) {
      return;
    }
    boolean spares = job.crew.employs(worker) && others > 0 && slowness.secondsToWait() > toMove;
    if (spares) {
      note(
          "gives the work of %s to others: it has %d%% of the usual speed"
              .formatted(worker.name(), Math.round(100 * slowness.pace())));
      beginTerm(worker);
      job.crew.spare(worker);
    }
    if (job.crew.spares(worker.name())
        && slowness.secondsAsSource()
            > slowness.usualSeconds() / PASSES_TO_MOVE + secondsToMapAgain()) {
      excludeSource(worker);
    } else if (spares) {
      double patience = toMove + slowness.secondsAsSource() + secondsToMapAgain();
      sparedSources.put(worker, new Patience(context.now(), patience));
      job.attemptsOn(worker).forEach(attempt -> attempt.taskSet.kill(attempt));
      job.shuffle.evict(worker);
      job.tasks.sets.forEach(taskSet -> taskSet.backlog.refileWithout(worker));
    }
  }

  /** A home may wait for its own link, or for a map that runs again, so it must name the source. */
  private void stopWaitingForSources() {
    sparedSources.keySet().removeIf(each -> !job.crew.spares(each.name()) || !job.crew.has(each));
    if (sparedSources.isEmpty() || !job.tasks.maps.complete() || !job.shuffle.reads.isAwaited()) {
      unhinderedAt = context.now();
      return;
    }
    Set<String> named = job.shuffle.reads.holdingUp(job.crew.spared());
    sparedSources.forEach(
        (worker, patience) -> {
          if (named.contains(worker.name())
              && secondsSince(Math.max(unhinderedAt, patience.from)) > patience.seconds) {
            excludeSource(worker);
          }
        });
  }

  /** Its maps would run side by side on their other holders, and have nothing to adopt. */
  private double secondsToMapAgain() {
    TaskSet maps = job.tasks.maps;
    long largest = maps.tasks.stream().mapToLong(map -> map.cost).max().orElse(0);
    return Math.max(
        maps.nanosPerCost() * largest / NANOS_PER_SECOND,
        job.adopts(maps) ? largest / roster.mapBytesPerSecond() : 0);
  }

  private void excludeSource(Worker worker) {
    if (!job.crew.inService().isEmpty()) {
      note("goes on without %s, which is too slow a source".formatted(worker.name()));
      exclude(List.of(worker));
    }
  }

  private void exclude(List<Worker> workers) {
    workers.forEach(this::beginTerm);
    workers.forEach(job.crew::exclude);
    job.doWithout(workers);
  }

  private void note(String text) {
    context.note("Job " + Runs.name(job.id) + " " + text);
  }

  private double secondsSince(long nanos) {
    return (context.now() - nanos) / NANOS_PER_SECOND;
  }
}

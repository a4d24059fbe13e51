package roost.scheduler.core.jobs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;
import roost.scheduler.core.shuffle.Reads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.wire.proto.PullProgress;

/**
 * Finds the workers whose records flow far slower than is usual in one job, once all its maps are
 * done. That shows what no worker can measure of itself, such as a congested link. Lateness alone
 * shows nothing, since a home may have more to pull than the others, or have begun later.
 */
final class SlowPulls {
  private static final double SLOW_PACE = 1.0 / 4;

  /** Several of a home's reports. */
  private static final double YOUNGEST_SECONDS = 3;

  /** A standstill says little of when it will end, so it counts for this many times its length. */
  private static final int FORESIGHT = 8;

  /** A home that waits for more of the sources than one in so many is itself what is slow. */
  private static final int SOURCES_PER_LATE_ONE = 3;

  private static final double NANOS_PER_SECOND = 1e9;

  /** What has flowed to or from a worker since it was last seen at a sound speed. */
  private record Flow(long since, double bytes) {}

  private final Context context;
  private final Roster roster;
  private final Job job;
  private final Map<Worker, PullProgress> pulled = new HashMap<>();
  private final Map<Worker, Long> bytesAtReview = new HashMap<>();
  private final Map<Worker, Flow> flows = new LinkedHashMap<>();
  private long mapsEndedAt;

  /** How long most homes took after that, or have so far. */
  private double usualLateness;

  SlowPulls(Context context, Roster roster, Job job) {
    this.context = context;
    this.roster = roster;
    this.job = job;
    mapsEndedAt = context.now();
  }

  void reported(Worker home, PullProgress progress) {
    pulled.put(home, progress);
  }

  /** Call it about once a second. */
  List<Slowness> review() {
    List<Worker> awaited = isOnlyPulling() ? job.shuffle.reads.awaitedHomes() : List.of();
    if (awaited.isEmpty()) {
      flows.clear();
      mapsEndedAt = context.now();
      usualLateness = 0;
      return List.of();
    }
    double usualSpeed =
        median(
            pulled.values().stream()
                .filter(each -> each.getBytes() > 0)
                .mapToDouble(each -> 1e3 * each.getBytes() / Math.max(1, each.getMillis())));
    Set<Worker> lateSources = lateSources(awaited);
    Map<Worker, Double> latest = new LinkedHashMap<>();
    List<Worker> lateHomes = new ArrayList<>();
    for (Worker home : awaited) {
      long bytes = bytesPulledBy(home);
      long gain = Math.max(0, bytes - bytesAtReview.getOrDefault(home, bytes));
      bytesAtReview.put(home, bytes);
      List<Worker> sources = lastSourcesOf(home);
      if (!sources.isEmpty() && lateSources.containsAll(sources)) {
        sources.forEach(each -> latest.merge(each, (double) gain / sources.size(), Double::sum));
      } else if (!progressOf(home).getOutOfSpace()) {
        latest.merge(home, (double) gain, Double::sum);
        lateHomes.add(home);
      }
    }
    if (2 * lateHomes.size() > job.shuffle.reads.homeCount() && lateHomes.size() > 1) {
      usualLateness = secondsSince(mapsEndedAt);
      latest.clear();
    }
    follow(latest, usualSpeed);
    List<Slowness> found = new ArrayList<>();
    flows.forEach(
        (worker, flow) -> {
          if (secondsSince(flow.since) >= YOUNGEST_SECONDS) {
            found.add(slownessOf(worker, flow, usualSpeed, lateHomes.contains(worker)));
          }
        });
    return found;
  }

  /** Otherwise homes wait for maps, for the parts' boundaries or for workers that will be back. */
  private boolean isOnlyPulling() {
    return job.shuffle.sources.isSealed()
        && job.tasks.maps.complete()
        && job.shuffle.reads.isCut()
        && !roster.waitsForARack();
  }

  /** Those that are known to be slow, and the few for which alone homes on two machines wait. */
  private Set<Worker> lateSources(List<Worker> awaited) {
    Set<Worker> late = new HashSet<>();
    Map<Worker, String> firstToWait = new HashMap<>();
    for (Worker home : awaited) {
      List<Worker> sources = lastSourcesOf(home);
      boolean few = SOURCES_PER_LATE_ONE * sources.size() <= job.shuffle.mapperCount();
      String machine = home.info().getMachine();
      for (Worker source : sources) {
        if (job.crew.spares(source.name())
            || roster.speeds().isSlow(source.name())
            || roster.isQuiet(source)
            || (few && !firstToWait.computeIfAbsent(source, _ -> machine).equals(machine))) {
          late.add(source);
        }
      }
    }
    return late;
  }

  private List<Worker> lastSourcesOf(Worker home) {
    return roster.findAll(job.shuffle.reads.lastSourcesOf(home));
  }

  private void follow(Map<Worker, Double> latest, double usualSpeed) {
    Flow fresh = new Flow(context.now(), 0);
    flows.keySet().retainAll(latest.keySet());
    latest.forEach(
        (worker, bytes) ->
            flows.merge(
                worker,
                fresh,
                (old, _) ->
                    old.bytes + bytes < SLOW_PACE * usualSpeed * secondsSince(old.since)
                        ? new Flow(old.since, old.bytes + bytes)
                        : fresh));
  }

  /** One that has had all that is usual, or is a source, is expected to take as long again. */
  private Slowness slownessOf(Worker worker, Flow flow, double usualSpeed, boolean asHome) {
    Reads reads = job.shuffle.reads;
    double seconds = secondsSince(flow.since);
    double speed = flow.bytes / seconds;
    double missing = asHome ? bytesToPull(worker) - bytesPulledBy(worker) : 0;
    double toWait = Math.clamp(missing / Math.max(1, speed), seconds, FORESIGHT * seconds);
    double toMove = Math.max(reads.unreadBytesAt(worker), reads.usualBytesAwaitedOn(worker));
    long diskSpeed = roster.speeds().usualDiskBytesPerSecond();
    double moveSpeed = Math.max(usualSpeed, diskSpeed > 0 ? diskSpeed : roster.mapBytesPerSecond());
    return new Slowness(
        worker,
        speed / usualSpeed,
        Math.max(toMove / moveSpeed, usualLateness),
        toWait,
        asHome ? 0 : toWait);
  }

  /** By what other homes have pulled for each of their partitions. */
  private double bytesToPull(Worker home) {
    Reads reads = job.shuffle.reads;
    return reads.partitionCountOn(home)
        * median(
            pulled.keySet().stream()
                .filter(other -> reads.partitionCountOn(other) > 0)
                .mapToDouble(
                    other -> (double) bytesPulledBy(other) / reads.partitionCountOn(other)));
  }

  private long bytesPulledBy(Worker home) {
    return progressOf(home).getBytes();
  }

  private PullProgress progressOf(Worker home) {
    return pulled.getOrDefault(home, PullProgress.getDefaultInstance());
  }

  private double secondsSince(long nanos) {
    return (context.now() - nanos) / NANOS_PER_SECOND;
  }

  private static double median(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }
}

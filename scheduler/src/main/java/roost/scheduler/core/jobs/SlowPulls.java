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

  /** Several of a home's reports, and more than a full link's lost packets usually cost. */
  private static final double YOUNGEST_SECONDS = 5;

  /** A standstill says little of when it will end, so it counts for this many times its length. */
  private static final int FORESIGHT = 8;

  /** A home that waits for more of the sources than one in so many is itself what is slow. */
  private static final int SOURCES_PER_LATE_ONE = 3;

  private static final double NANOS_PER_SECOND = 1e9;

  /** What a worker's slow flow consists of. */
  private enum Kind {
    /** It is a home, and lacks many sources. */
    HOME,
    /** It is a source, and known to be slow or lacked by most homes. */
    SOURCE,
    /** A few streams to or from it. On a full link, some always stand still for a while. */
    STREAMS
  }

  /** What has flowed to or from a worker since it was last seen at a sound speed. */
  private record Flow(Kind kind, long since, double bytes) {
    Flow plus(Flow more) {
      return new Flow(kind, since, bytes + more.bytes);
    }
  }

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
    Map<Worker, Kind> lateSources = lateSources(awaited);
    Map<Worker, Flow> latest = new LinkedHashMap<>();
    Set<Worker> lateHomes = new HashSet<>();
    for (Worker home : awaited) {
      long bytes = bytesPulledBy(home);
      double gain = (double) Math.max(0, bytes - bytesAtReview.getOrDefault(home, bytes));
      bytesAtReview.put(home, bytes);
      List<Worker> sources = lastSourcesOf(home);
      if (!sources.isEmpty() && lateSources.keySet().containsAll(sources)) {
        for (Worker source : sources) {
          Kind kind = lateSources.getOrDefault(source, Kind.STREAMS);
          latest.merge(source, new Flow(kind, context.now(), gain / sources.size()), Flow::plus);
        }
      } else if (!progressOf(home).getOutOfSpace()) {
        Kind kind = areFew(sources) ? Kind.STREAMS : Kind.HOME;
        latest.merge(home, new Flow(kind, context.now(), gain), Flow::plus);
        lateHomes.add(home);
      }
    }
    if (areMostHomes(lateHomes.size())) {
      usualLateness = secondsSince(mapsEndedAt);
      latest.clear();
    }
    flows.keySet().retainAll(latest.keySet());
    latest.forEach(
        (worker, flow) ->
            flows.merge(
                worker,
                flow,
                (old, _) ->
                    old.kind == flow.kind
                            && old.plus(flow).bytes
                                < SLOW_PACE * usualSpeed * secondsSince(old.since)
                        ? old.plus(flow)
                        : new Flow(flow.kind, flow.since, 0)));
    return flows.entrySet().stream()
        .filter(each -> secondsSince(each.getValue().since) >= YOUNGEST_SECONDS)
        .map(
            each ->
                slownessOf(
                    each.getKey(), each.getValue(), usualSpeed, lateHomes.contains(each.getKey())))
        .toList();
  }

  private boolean areMostHomes(int count) {
    return count > 1 && 2 * count > job.shuffle.reads.homeCount();
  }

  private boolean areFew(List<Worker> lastSources) {
    return !lastSources.isEmpty()
        && SOURCES_PER_LATE_ONE * lastSources.size() <= job.shuffle.mapperCount();
  }

  /** Otherwise homes wait for maps, for the parts' boundaries or for workers that will be back. */
  private boolean isOnlyPulling() {
    return job.shuffle.sources.isSealed()
        && job.tasks.maps.complete()
        && job.shuffle.reads.isCut()
        && !roster.waitsForARack();
  }

  /** Those that are known to be slow, and the few for which alone homes on two machines wait. */
  private Map<Worker, Kind> lateSources(List<Worker> awaited) {
    Map<Worker, Kind> late = new HashMap<>();
    Map<Worker, List<String>> waitingMachines = new HashMap<>();
    for (Worker home : awaited) {
      List<Worker> sources = lastSourcesOf(home);
      for (Worker source : sources) {
        if (job.crew.spares(source.name()) || roster.speeds().isSlow(source.name())) {
          late.put(source, Kind.SOURCE);
        } else if (areFew(sources)) {
          waitingMachines
              .computeIfAbsent(source, _ -> new ArrayList<>())
              .add(home.info().getMachine());
        }
      }
    }
    waitingMachines.forEach(
        (source, machines) -> {
          if (Set.copyOf(machines).size() > 1 || roster.isQuiet(source)) {
            late.put(source, areMostHomes(machines.size()) ? Kind.SOURCE : Kind.STREAMS);
          }
        });
    return late;
  }

  private List<Worker> lastSourcesOf(Worker home) {
    return roster.findAll(job.shuffle.reads.lastSourcesOf(home));
  }

  private Slowness slownessOf(Worker worker, Flow flow, double usualSpeed, boolean asHome) {
    Reads reads = job.shuffle.reads;
    double seconds = secondsSince(flow.since);
    double speed = flow.bytes / seconds;
    double toWait =
        switch (flow.kind) {
          case HOME ->
              Math.clamp(
                  (bytesToPull(worker) - bytesPulledBy(worker)) / Math.max(1, speed),
                  seconds,
                  FORESIGHT * seconds);
          case SOURCE -> seconds;
          case STREAMS -> seconds / FORESIGHT;
        };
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

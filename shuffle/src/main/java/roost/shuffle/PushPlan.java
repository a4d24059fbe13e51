package roost.shuffle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.shuffle.held.OutputId;
import roost.wire.proto.WorkerInfo;

/**
 * Decides what one job pushes next, and when an output is safe from this machine's death. Does no
 * I/O, and is not thread-safe.
 *
 * <p>Each route works through its origin's outputs in order and at its own pace, so a stalled one
 * holds up no other. Large batches go at once. Small ones wait for company, and longer in a larger
 * cluster, since the pairs of workers grow with its square.
 *
 * <p>While the output is small, spare routes make a third copy, so that two deaths at once rerun no
 * map either. For a large one that would cost a pass over the disk on every night.
 *
 * <p>In a wide job, connecting all pairs costs more than their tiny batches are worth. Those stay
 * for the fetch, and an output is safe once the mate has all of it.
 */
final class PushPlan {
  private static final long LARGE_BYTES = 1 << 20;
  private static final long BATCH_BYTES = 32 << 20;

  /** Assumed for wards' slices, so that they are passed on soon and in bounded batches. */
  private static final long WARD_SLICE_BYTES = 256 << 10;

  private static final long MILLISECOND = 1_000_000;
  private static final long SMALL_PUSH_NANOS_PER_PAIR = 200_000;
  private static final long SHORTEST_PAUSE = 500 * MILLISECOND;
  private static final long FIRST_BACKOFF = 100 * MILLISECOND;
  private static final long LONGEST_PAUSE = 60_000 * MILLISECOND;

  /** A shorter job has little to lose by running its maps again. */
  private static final long SPARES_AFTER = 10_000 * MILLISECOND;

  /** Partitions of one worker's outputs that belong on another worker. */
  record Route(String origin, WorkerInfo destination, BitSet partitions, boolean spare) {}

  record Push(Route route, Slices slices, boolean toMate) {}

  /** The outputs of this worker, or of a ward: a worker whose mate this is. */
  private static final class Origin {
    final List<OutputId> outputs = new ArrayList<>();
    final List<Long> bytesPerPartition = new ArrayList<>();
    final Set<OutputId> known = new HashSet<>();
    final BitSet partitions = new BitSet();

    void add(OutputId output, long meanSliceBytes) {
      if (known.add(output)) {
        outputs.add(output);
        bytesPerPartition.add(meanSliceBytes);
      }
    }
  }

  private static final class Progress {
    int delivered;
    int failures;
    long dueNanos;
  }

  private final WorkerInfo self;
  private final Random random;
  private final long sparesDueNanos;
  private long spareBytesLeft;
  private boolean brief;
  private final Map<String, Origin> origins = new LinkedHashMap<>();
  private final Set<Route> busy = new HashSet<>();
  private final Set<OutputId> undeliverable = new HashSet<>();
  private Map<Route, Progress> routes = new LinkedHashMap<>();
  private Homes homes = Homes.NONE;
  private int reported;

  /** {@code spareBytes} is the most output of which third copies are made. */
  PushPlan(WorkerInfo self, Random random, long spareBytes, long nowNanos) {
    spareBytesLeft = spareBytes;
    sparesDueNanos = nowNanos + SPARES_AFTER;
    this.self = self;
    this.random = random;
  }

  /** Routes that have not changed keep their progress. The others start from the first output. */
  void homes(Homes latest, long nowNanos) {
    if (!Objects.equals(latest.mate(), homes.mate())) {
      reported = 0;
    }
    homes = latest;
    List<Route> wanted = new ArrayList<>();
    homes
        .destinations(self.getMachine())
        .forEach((to, partitions) -> wanted.add(new Route(self.getName(), to, partitions, false)));
    homes
        .spareDestinations(self)
        .forEach((to, partitions) -> wanted.add(new Route(self.getName(), to, partitions, true)));
    origins.forEach(
        (ward, origin) ->
            homes
                .split(origin.partitions)
                .forEach((to, partitions) -> wanted.add(new Route(ward, to, partitions, false))));
    wanted.removeIf(route -> route.destination().getName().equals(route.origin()));

    Map<Route, Progress> earlier = routes;
    routes = new LinkedHashMap<>();
    for (Route route : wanted) {
      Progress fresh = new Progress();
      fresh.dueNanos = nowNanos + pauseNanos(route) + random.nextLong(pauseNanos(route));
      if (route.spare() && fresh.dueNanos - sparesDueNanos < 0) {
        fresh.dueNanos = sparesDueNanos;
      }
      routes.put(route, earlier.getOrDefault(route, fresh));
    }
  }

  void made(OutputId output, long bytes, int partitions) {
    spareBytesLeft -= bytes;
    origin(self.getName()).add(output, bytes / Math.max(1, partitions));
  }

  void mapsDone(long nowNanos) {
    brief |= homes.isWide() && nowNanos - sparesDueNanos < 0;
  }

  /** Notes slices kept for a ward, which go on to their partitions' next home. */
  void guard(String ward, Slices slices, long nowNanos) {
    Origin origin = origin(ward);
    slices.outputs().forEach(output -> origin.add(output, WARD_SLICE_BYTES));
    int before = origin.partitions.cardinality();
    origin.partitions.or(slices.partitions());
    if (origin.partitions.cardinality() > before) {
      homes(homes, nowNanos);
    }
  }

  int running() {
    return busy.size();
  }

  /** Returns a push to carry out and then pass to {@link #ended}, or null if none is due. */
  @Nullable Push next(long nowNanos) {
    Route chosen = null;
    long chosenDue = 0;
    for (Map.Entry<Route, Progress> entry : routes.entrySet()) {
      Progress progress = entry.getValue();
      boolean earliest = chosen == null || progress.dueNanos - chosenDue < 0;
      if (earliest && isDue(entry.getKey(), progress, nowNanos)) {
        chosen = entry.getKey();
        chosenDue = progress.dueNanos;
      }
    }
    if (chosen == null) {
      return null;
    }
    busy.add(chosen);
    int from = Objects.requireNonNull(routes.get(chosen)).delivered;
    List<OutputId> outputs = origin(chosen.origin()).outputs;
    int to = Math.min(outputs.size(), endOfBatch(chosen, from, BATCH_BYTES) + 1);
    return new Push(
        chosen,
        new Slices(List.copyOf(outputs.subList(from, to)), chosen.partitions()),
        isSecondCopy(chosen) && chosen.destination().equals(homes.mate()));
  }

  /** How long until a small batch falls due, if nothing else happens. */
  long nanosUntilDue(long nowNanos) {
    return routes.entrySet().stream()
        .filter(entry -> hasWork(entry.getKey(), entry.getValue()))
        .mapToLong(entry -> entry.getValue().dueNanos - nowNanos)
        .min()
        .orElse(LONGEST_PAUSE);
  }

  /** {@code damaged} are outputs that the destination did not get whole. It will fetch them. */
  void ended(Push push, List<OutputId> damaged, long nowNanos) {
    busy.remove(push.route());
    if (!push.route().spare() || mateTakesAll()) {
      undeliverable.addAll(damaged);
    }
    Progress progress = routes.get(push.route());
    // The route may have been dropped and made anew meanwhile.
    List<OutputId> outputs = origin(push.route().origin()).outputs;
    if (progress != null
        && outputs.get(progress.delivered).equals(push.slices().outputs().getFirst())) {
      progress.delivered += push.slices().outputs().size();
      progress.failures = 0;
      progress.dueNanos = nowNanos + pauseNanos(push.route());
    }
  }

  void failed(Push push, long nowNanos) {
    busy.remove(push.route());
    Progress progress = routes.get(push.route());
    if (progress != null) {
      progress.dueNanos = nowNanos + (FIRST_BACKOFF << Math.min(progress.failures++, 7));
    }
  }

  /** Returns the outputs that have become safe since the last call. */
  List<OutputId> takeSafe() {
    boolean copied = homes.here().isEmpty() || homes.mate() != null;
    int atHomes = copied ? deliveredOnAll(this::isSecondCopy) : 0;
    int safe = Math.max(atHomes, mateTakesAll() ? deliveredOnAll(this::isOwnToMate) : 0);
    if (safe <= reported) {
      return List.of();
    }
    List<OutputId> outputs =
        new ArrayList<>(origin(self.getName()).outputs.subList(reported, safe));
    outputs.removeAll(undeliverable);
    reported = safe;
    return outputs;
  }

  private int deliveredOnAll(Predicate<Route> which) {
    return routes.entrySet().stream()
        .filter(entry -> which.test(entry.getKey()))
        .mapToInt(entry -> entry.getValue().delivered)
        .min()
        .orElse(0);
  }

  /** Makes {@link #takeSafe} start from the first output again. */
  void forgetReports() {
    reported = 0;
  }

  String mateName() {
    WorkerInfo mate = homes.mate();
    return mate == null ? "" : mate.getName();
  }

  /** Empty unless third copies are made. They follow the second ones within a pause or so. */
  String secondMateName() {
    WorkerInfo second = homes.secondMate();
    return second == null || spareBytesLeft < 0 ? "" : second.getName();
  }

  private boolean isDue(Route route, Progress progress, long nowNanos) {
    if (!hasWork(route, progress)) {
      return false;
    }
    boolean large =
        endOfBatch(route, progress.delivered, LARGE_BYTES) < origin(route.origin()).outputs.size();
    return nowNanos - progress.dueNanos >= 0 || (large && progress.failures == 0 && !route.spare());
  }

  private boolean hasWork(Route route, Progress progress) {
    return progress.delivered < origin(route.origin()).outputs.size()
        && !busy.contains(route)
        && (route.spare() ? spareBytesLeft >= 0 && !brief : !staysForFetch(route, progress));
  }

  private boolean staysForFetch(Route route, Progress progress) {
    return mateTakesAll()
        && !isOwnToMate(route)
        && endOfBatch(route, progress.delivered, RelayPlan.SMALL_PAIR_BYTES)
            == origin(route.origin()).outputs.size();
  }

  private boolean mateTakesAll() {
    return homes.isWide() && homes.hasMateIn(self.getRack()) && spareBytesLeft > 0;
  }

  private boolean isOwnToMate(Route route) {
    return route.origin().equals(self.getName()) && route.destination().equals(homes.mate());
  }

  /** Returns the index of the output with which a batch reaches this size, or else the count. */
  private int endOfBatch(Route route, int from, long bytes) {
    List<Long> sizes = origin(route.origin()).bytesPerPartition;
    long left = bytes / route.partitions().cardinality();
    int index = from;
    while (index < sizes.size() && sizes.get(index) < left) {
      left -= sizes.get(index++);
    }
    return index;
  }

  private long pauseNanos(Route route) {
    long workers = mateTakesAll() && isOwnToMate(route) ? 1 : homes.others().size() + 1L;
    return Math.clamp(workers * workers * SMALL_PUSH_NANOS_PER_PAIR, SHORTEST_PAUSE, LONGEST_PAUSE);
  }

  private boolean isSecondCopy(Route route) {
    return !route.spare() && route.origin().equals(self.getName());
  }

  private Origin origin(String name) {
    return origins.computeIfAbsent(name, _ -> new Origin());
  }
}

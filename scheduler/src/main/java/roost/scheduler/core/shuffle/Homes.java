package roost.scheduler.core.shuffle;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Crew;
import roost.scheduler.core.workers.Worker;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.PartitionsReady;

/** Who collects each partition of a job, and for which map outputs it has all of it. */
final class Homes {
  /** A partition that moves is read again from every mapper's log, on the night's critical path. */
  private static final int PARTITIONS_PER_MOVE = 32;

  /** Filling fewer of the workers delays the night, and hardly relieves the other homes. */
  private static final int WORKERS_PER_SHORT_ONE = 32;

  private final long job;
  private final Crew crew;

  private final Map<Worker, SortedSet<Integer>> byHome = new HashMap<>();
  private final Map<Integer, Long> readyDigests = new HashMap<>();
  private final Map<Worker, Map<Integer, Long>> bytesByReduce = new HashMap<>();
  private final Map<Worker, Long> bytesByHome = new HashMap<>();
  private final Map<Worker, List<String>> lastSources = new HashMap<>();

  /** The partitions that each machine was given after the first round. */
  private final Map<String, Integer> refillsByMachine = new HashMap<>();

  private int notices;
  private @Nullable Worker[] homes = {};

  Homes(long job, Crew crew) {
    this.job = job;
    this.crew = crew;
  }

  /** The partitions from {@code notices} on are tiny, and count for nothing in the balance. */
  void layOut(int notices, int partitions) {
    this.notices = notices;
    homes = new Worker[partitions];
  }

  int notices() {
    return notices;
  }

  boolean hasNotices() {
    return notices < homes.length;
  }

  int size() {
    return byHome.size();
  }

  boolean isEmpty() {
    return byHome.isEmpty();
  }

  @Nullable Worker of(int partition) {
    return homes[partition];
  }

  List<Integer> partitionsOn(Worker worker) {
    return List.copyOf(byHome.getOrDefault(worker, Collections.emptySortedSet()));
  }

  boolean isReady(int partition, long digest) {
    return Objects.equals(readyDigests.get(partition), digest);
  }

  /** What a reduce will read at this home, as it last said. */
  long bytesAt(Worker home, int reduce) {
    return bytesByReduce.getOrDefault(home, Map.of()).getOrDefault(reduce, 0L);
  }

  /** What all reduces will read at this home. */
  long bytesAt(Worker home) {
    return bytesByHome.getOrDefault(home, 0L);
  }

  /** The few sources for which alone it waits, if it has said so. */
  List<String> lastSourcesOf(Worker home) {
    return lastSources.getOrDefault(home, List.of());
  }

  /** Replaces what the home last said. */
  void setReady(Worker home, PartitionsReady ready) {
    lastSources.put(home, ready.getLastSourcesList());
    bytesByReduce.put(home, ready.getBytesByReduceMap());
    bytesByHome.put(
        home, ready.getBytesByReduceMap().values().stream().mapToLong(Long::longValue).sum());
    Set<Integer> whole = Set.copyOf(ready.getPartitionsList());
    for (int partition : partitionsOn(home)) {
      readyDigests.compute(partition, (p, _) -> whole.contains(p) ? ready.getDigest() : null);
    }
  }

  /** Leaves a partition where it already is, unless it has a home by now. */
  void keep(int partition, Worker worker) {
    if (partition >= 0
        && partition < homes.length
        && homes[partition] == null
        && crew.employs(worker)) {
      move(partition, worker);
    }
  }

  /** Whether any home has said that it has all of the partition, of whatever outputs. */
  boolean isFilled(int partition) {
    return readyDigests.get(partition) != null;
  }

  void vacate(Worker worker) {
    partitionsOn(worker).forEach(partition -> move(partition, null));
  }

  void move(int partition, @Nullable Worker to) {
    byHome.computeIfPresent(
        homes[partition], (_, held) -> held.remove(partition) && held.isEmpty() ? null : held);
    readyDigests.remove(partition);
    homes[partition] = to;
    if (to != null) {
      byHome.computeIfAbsent(to, _ -> new TreeSet<>()).add(partition);
    }
  }

  List<Integer> homeless(IntPredicate needed) {
    return IntStream.range(0, homes.length)
        .filter(partition -> homes[partition] == null && needed.test(partition))
        .boxed()
        .toList();
  }

  /**
   * Spreads partitions over as many of these workers and their racks as it can, so that all their
   * disks and uplinks fill them. Each gets a contiguous run, and neighbouring runs share a rack.
   */
  void house(List<Integer> partitions, List<Worker> workers) {
    List<Integer> large = partitions.stream().filter(partition -> partition < notices).toList();
    List<Worker> turns = idlestLinkFirst(emptiestFirst(workers));
    List<Worker> takers = new ArrayList<>();
    IntStream.range(0, large.size()).forEach(i -> takers.add(turns.get(i % turns.size())));
    if (!isEmpty()) {
      takers.forEach(each -> refillsByMachine.merge(each.info().getMachine(), 1, Integer::sum));
    }
    takers.sort(Comparator.comparing(Worker::rack).thenComparing(Worker::name));
    IntStream.range(0, large.size()).forEach(i -> move(large.get(i), takers.get(i)));
    if (partitions.contains(notices)) {
      move(notices, turns.getLast());
    }
  }

  /** Gives a few partitions of the fullest homes to workers with far less than their share. */
  void evenOut(List<Worker> workers, Predicate<Integer> mayMove) {
    Predicate<Worker> isShort = worker -> 2L * count(worker) * workers.size() < notices;
    if (workers.stream().filter(isShort).count() * WORKERS_PER_SHORT_ONE < workers.size()) {
      return;
    }
    for (int moves = Math.ceilDiv(notices, PARTITIONS_PER_MOVE); moves > 0; moves--) {
      List<Worker> turns = emptiestFirst(workers);
      int fewest = count(turns.getFirst());
      Optional<Integer> partition =
          turns.reversed().stream()
              .filter(home -> count(home) >= fewest + 2)
              .flatMap(home -> partitionsOn(home).stream())
              .filter(each -> each < notices && mayMove.test(each))
              .findFirst();
      if (!isShort.test(turns.getFirst()) || partition.isEmpty()) {
        return;
      }
      move(partition.get(), turns.getFirst());
    }
  }

  /** A machine's workers share its link, and a second refill would wait there for the first. */
  private List<Worker> idlestLinkFirst(List<Worker> turns) {
    Map<String, Integer> refills = new HashMap<>(refillsByMachine);
    Map<Worker, Integer> places = new HashMap<>();
    turns.forEach(
        each -> places.put(each, refills.merge(each.info().getMachine(), 1, Integer::sum)));
    return turns.stream()
        .sorted(Comparator.comparingInt(each -> places.getOrDefault(each, 0)))
        .toList();
  }

  /** Equals take turns by rack. */
  private List<Worker> emptiestFirst(List<Worker> workers) {
    List<Worker> turns = new ArrayList<>(workers);
    // Small jobs would otherwise all reduce on the first worker.
    Collections.rotate(turns, Math.floorMod(job, turns.size()));
    Map<String, Integer> seenByRack = new HashMap<>();
    Map<Worker, Integer> rankInRack = new HashMap<>();
    turns.forEach(each -> rankInRack.put(each, seenByRack.merge(each.rack(), 1, Integer::sum)));
    turns.sort(
        Comparator.comparingInt(this::count)
            .thenComparingInt(each -> rankInRack.getOrDefault(each, 0)));
    return turns;
  }

  /** Without the notices. */
  int count(Worker worker) {
    SortedSet<Integer> held = byHome.get(worker);
    return held == null ? 0 : held.size() - (held.contains(notices) ? 1 : 0);
  }

  /** In the order of their first partitions. */
  List<Worker> workers() {
    return byHome.entrySet().stream()
        .sorted(Comparator.comparing(home -> home.getValue().first()))
        .map(Map.Entry::getKey)
        .toList();
  }

  List<PartitionHome> toList() {
    return workers().stream()
        .map(
            home ->
                PartitionHome.newBuilder()
                    .setWorker(home.info())
                    .addAllPartitions(partitionsOn(home))
                    .build())
        .toList();
  }
}

package roost.scheduler.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.PartitionsReady;

/** Who collects each partition of a job, and for which map outputs it has all of it. */
final class Homes {
  private final long job;
  private final Crew crew;
  private final int notices;
  private final @Nullable Worker[] homes;
  private final Map<Worker, SortedSet<Integer>> byHome = new HashMap<>();
  private final Map<Worker, Worker> mates = new HashMap<>();
  private final Map<Integer, Long> readyDigests = new HashMap<>();
  private final Map<Worker, Map<Integer, Long>> bytesByReduce = new HashMap<>();

  /** The partitions from {@code notices} on are tiny, and count for nothing in the balance. */
  Homes(long job, Crew crew, int notices, int partitions) {
    this.job = job;
    this.crew = crew;
    this.notices = notices;
    this.homes = new Worker[partitions];
  }

  int notices() {
    return notices;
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

  /** Replaces what the home last said. */
  void setReady(Worker home, PartitionsReady ready) {
    bytesByReduce.put(home, ready.getBytesByReduceMap());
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
        && crew.has(worker)) {
      move(partition, worker);
    }
  }

  void vacate(Worker worker) {
    partitionsOn(worker).forEach(partition -> move(partition, null));
  }

  private void move(int partition, @Nullable Worker to) {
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
    List<Worker> turns = emptiestFirst(workers);
    List<Worker> takers = new ArrayList<>();
    IntStream.range(0, large.size()).forEach(i -> takers.add(turns.get(i % turns.size())));
    takers.sort(Comparator.comparing(Worker::rack).thenComparing(Worker::name));
    IntStream.range(0, large.size()).forEach(i -> move(large.get(i), takers.get(i)));
    if (partitions.contains(notices)) {
      move(notices, turns.getLast());
    }
  }

  /** Pairs each rack's workers, which come in name order. An odd one leans on its neighbour. */
  void pair(List<Worker> workers) {
    for (List<Worker> rack :
        workers.stream().collect(Collectors.groupingBy(Worker::rack)).values()) {
      for (int i = 0; i < rack.size() && rack.size() > 1; i++) {
        mates.put(rack.get(i), rack.get((i ^ 1) < rack.size() ? i ^ 1 : i - 1));
      }
    }
  }

  /** A worker has kept a copy of this partition. It becomes the home if there is none. */
  void keepCopy(int partition, Worker holder) {
    keep(partition, holder);
    Worker home = homes[partition];
    if (home != null && !home.equals(holder)) {
      mates.put(home, holder);
    }
  }

  @Nullable Worker mateOf(Worker home) {
    return mates.get(home);
  }

  /** The pair's other half goes on without a second copy. Returns whether there was one. */
  boolean unpair(Worker worker) {
    mates.remove(worker);
    return mates.values().removeIf(worker::equals);
  }

  /** Returns false if the home has no mate to take its partitions. */
  boolean handOver(Worker home) {
    Worker mate = mates.get(home);
    if (mate == null || !crew.has(mate)) {
      return false;
    }
    partitionsOn(home).forEach(partition -> move(partition, mate));
    return true;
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

  private int count(Worker worker) {
    SortedSet<Integer> held = byHome.get(worker);
    return held == null ? 0 : held.size() - (held.contains(notices) ? 1 : 0);
  }

  /** In the order of their first partitions. */
  List<Worker> workers() {
    return Arrays.stream(homes).filter(Objects::nonNull).distinct().toList();
  }

  List<PartitionHome> toList() {
    return workers().stream().map(this::describe).toList();
  }

  private PartitionHome describe(Worker home) {
    PartitionHome.Builder described =
        PartitionHome.newBuilder().setWorker(home.info()).addAllPartitions(partitionsOn(home));
    Worker mate = mates.get(home);
    return (mate == null ? described : described.setMate(mate.info())).build();
  }
}

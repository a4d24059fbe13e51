package roost.scheduler.core.shuffle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.space.FullHomes;
import roost.wire.Layout;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Phase;

/** What each of a job's tasks reads of its shuffle, at which homes, and whether that is there. */
public final class Reads {
  /** About what a map or a simple reducer takes for a byte. */
  private static final double NANOS_PER_COST = 10;

  private static final int MOST_TIMES_USUAL_PIECE = 3;
  private static final double MOSTLY = 0.8;

  private final TaskTable tasks;
  private final Homes homes;
  private final MapSources sources;
  private Boundaries boundaries = Boundaries.getDefaultInstance();
  private Overlaps overlaps = Overlaps.NONE;

  Reads(TaskTable tasks, Homes homes, MapSources sources) {
    this.tasks = tasks;
    this.homes = homes;
    this.sources = sources;
  }

  void layOut(Layout layout, Boundaries logged) {
    boundaries = logged;
    overlaps = Overlaps.of(layout, tasks.reduces.tasks.size());
  }

  /** Whether all that this task reads of the shuffle is at its homes. */
  public boolean isReady(Task task) {
    OptionalLong digest = sources.digest();
    return digest.isPresent()
        && readBy(task).stream()
            .allMatch(partition -> homes.isReady(partition, digest.getAsLong()));
  }

  /** The home of most of what this task reads, if it reads anything. */
  public List<String> homeOf(Task task) {
    return homesOf(task)
        .max(Comparator.comparingLong(home -> homes.bytesAt(home, task.piece().index)))
        .stream()
        .map(Worker::name)
        .toList();
  }

  /** How much a task that is ready will stream. The notices are too few to count. */
  public long bytesOf(Task task) {
    return task.phase == Phase.GATHER
        ? 0
        : (long) (task.share() * homesOf(task).mapToLong(home -> bytesAt(home, task)).sum());
  }

  /** A home counts all that it holds in memory of a partition, for each piece of it. */
  private long bytesAt(Worker home, Task reduce) {
    long said = homes.bytesAt(home, reduce.piece().index);
    long usual = boundaries.getPieceBytes();
    return usual == 0 ? said : Math.min(said, MOST_TIMES_USUAL_PIECE * usual);
  }

  public boolean readsMostlyAt(Worker home, Task task) {
    return bytesAt(home, task) > MOSTLY * bytesOf(task);
  }

  /** What all reduces will read at the fullest of this one's homes. */
  public long bytesAtHomeOf(Task task) {
    return homesOf(task).mapToLong(homes::bytesAt).max().orElse(0);
  }

  /**
   * About how much tasks have yet to read at this home. Until it can tell, that is its share of
   * what the maps are expected to put out.
   */
  public double unreadBytesAt(Worker home) {
    List<Integer> needed =
        homes.partitionsOn(home).stream()
            .filter(each -> each < homes.notices() && isNeeded(each))
            .toList();
    if (needed.isEmpty() || homes.bytesAt(home) == 0) {
      return needed.isEmpty() ? 0 : expectedBytes() * needed.size() / homes.notices();
    }
    return needed.stream()
        .flatMap(partition -> readersOf(partition).stream())
        .distinct()
        .filter(task -> !task.done())
        .mapToDouble(
            task ->
                bytesAt(home, task)
                    * (1 - task.attempts.stream().mapToDouble(Attempt::fraction).max().orElse(0)))
        .sum();
  }

  public double expectedBytes() {
    return (double) sources.logBytes() / Math.max(1, tasks.maps.done()) * tasks.maps.tasks.size();
  }

  private Stream<Worker> homesOf(Task task) {
    return readBy(task).stream().flatMap(each -> Stream.ofNullable(homes.of(each))).distinct();
  }

  private List<Integer> readBy(Task task) {
    return task.phase == Phase.GATHER
        ? List.of(homes.notices())
        : overlaps.partitionsByReduce().get(task.piece().index);
  }

  List<Task> readersOf(int partition) {
    return partition == homes.notices()
        ? tasks.gatherer.tasks
        : overlaps.reducesByPartition().getOrDefault(partition, List.of()).stream()
            .map(tasks.reduces.tasks::get)
            .toList();
  }

  boolean isNeeded(int partition) {
    return readersOf(partition).stream().anyMatch(task -> !task.done());
  }

  /** The partitions that tasks need, and that have no home, in order. */
  List<Integer> homeless() {
    Stream<Integer> notices =
        homes.hasNotices() ? Stream.of(homes.notices()) : Stream.<Integer>empty();
    return Stream.concat(overlaps.reducesByPartition().keySet().stream(), notices)
        .filter(partition -> homes.of(partition) == null && isNeeded(partition))
        .sorted()
        .toList();
  }

  /** The partitions on this worker that tasks are waiting for. */
  public List<Integer> awaitedOn(Worker home) {
    OptionalLong digest = sources.digest();
    return homes.partitionsOn(home).stream()
        .filter(this::isNeeded)
        .filter(partition -> digest.isEmpty() || !homes.isReady(partition, digest.getAsLong()))
        .toList();
  }

  /** Whether all maps are done, and some task still waits for their output. */
  public boolean isAwaited() {
    return sources.digest().isPresent() && !awaitedHomes().isEmpty();
  }

  /** Those of these sources for which some home waits, while it waits for no other. */
  public Set<String> holdingUp(Set<String> sources) {
    return awaitedHomes().stream()
        .map(homes::lastSourcesOf)
        .filter(sources::containsAll)
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /** The few sources for which alone this home waits, if it has said so. */
  public List<String> lastSourcesOf(Worker home) {
    return homes.lastSourcesOf(home);
  }

  public int homeCount() {
    return homes.size();
  }

  /** Without the notices. */
  public int partitionCountOn(Worker home) {
    return homes.count(home);
  }

  /** What the partitions that this home has yet to fill hold, by those that are whole elsewhere. */
  public double usualBytesAwaitedOn(Worker home) {
    return awaitedOn(home).size()
        * homes.workers().stream()
            .filter(other -> homes.bytesAt(other) > 0 && homes.count(other) > 0)
            .mapToDouble(other -> (double) homes.bytesAt(other) / homes.count(other))
            .average()
            .orElse(0);
  }

  /** Whether the parts' boundaries are known, before which no home calls its records ready. */
  public boolean isCut() {
    return !boundaries.getUncut();
  }

  public List<Worker> awaitedHomes() {
    return homes.workers().stream().filter(home -> !awaitedOn(home).isEmpty()).toList();
  }

  /** The partitions that tasks have yet to read. */
  public List<FullHomes.Partition> neededPartitions() {
    List<FullHomes.Partition> needed = new ArrayList<>();
    for (Worker home : homes.workers()) {
      Set<Integer> awaited = Set.copyOf(awaitedOn(home));
      homes.partitionsOn(home).stream()
          .filter(this::isNeeded)
          .forEach(
              each ->
                  needed.add(new FullHomes.Partition(each, home.name(), !awaited.contains(each))));
    }
    return needed;
  }

  void reconsiderReaders(int partition) {
    if (boundaries.getUncut() && partition != homes.notices()) {
      // No reduce can start yet, and the first stands for all, so weighing it visits every home.
      return;
    }
    double costPerByte = Math.max(1, boundaries.getPieceCost().getNanosPerByte() / NANOS_PER_COST);
    for (Task task : readersOf(partition)) {
      long cost = (long) (costPerByte * bytesOf(task)) + bytesAcrossRacks(task);
      tasks.of(task).reconsider(task, Math.max(TaskTable.SMALL_COST, cost));
      Divisions.family(task).skip(1).forEach(each -> tasks.fragments.reconsider(each, each.cost));
    }
  }

  /**
   * They are slow to come, so among even parts those that straddle two racks should start first.
   */
  private long bytesAcrossRacks(Task task) {
    if (task.phase == Phase.GATHER) {
      return 0;
    }
    Map<String, Long> byRack = new HashMap<>();
    homesOf(task).forEach(home -> byRack.merge(home.rack(), bytesAt(home, task), Long::sum));
    return bytesOf(task) - byRack.values().stream().mapToLong(Long::longValue).max().orElse(0);
  }
}

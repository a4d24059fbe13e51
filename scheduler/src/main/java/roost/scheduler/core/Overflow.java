package roost.scheduler.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Shares the partitions of a home that its job has filled between that home and workers with room,
 * so that all are left with about as much. Nobody knows a partition's size until it is whole, so
 * this takes them for equal, and corrects itself when a home is full again.
 */
final class Overflow {
  /** Each makes the home pull again, which delays the end of a job that can't fit. */
  private static final int SHARINGS_OF_A_HOME = 4;

  /** Until then a worker's free space may not show that its partitions have changed. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(10).toNanos();

  /** What a worker will have left once it has pulled its partitions, as reckoned at that time. */
  private record Outlook(double spareBytes, long at) {}

  /**
   * A home that has run out of room.
   *
   * @param heldBytes what the job's logs and runs take there
   * @param awaited its partitions that are not whole
   */
  record Full(Worker home, long heldBytes, List<Integer> awaited) {}

  private final Context context;
  private final Roster roster;
  private final MapSources sources;
  private final Stage maps;
  private final Homes homes;
  private final boolean kept;
  private final Map<Worker, Outlook> outlooks = new HashMap<>();
  private final Map<Worker, Integer> sharings = new HashMap<>();
  private boolean workerCame;

  Overflow(
      Context context, Roster roster, MapSources sources, Stage maps, Homes homes, boolean kept) {
    this.context = context;
    this.roster = roster;
    this.sources = sources;
    this.maps = maps;
    this.homes = homes;
    this.kept = kept;
  }

  void workerCame() {
    workerCame = true;
    outlooks.clear();
    sharings.clear();
  }

  /**
   * A home's only unfinished partition fits there or doesn't. Until a map is done, logs can't be
   * told from runs, and only a newcomer's room is worth the time.
   */
  boolean mayShare(Full full) {
    return full.awaited.size() > 1
        && (maps.done() > 0 || workerCame)
        && sharings.getOrDefault(full.home, 0) < SHARINGS_OF_A_HOME;
  }

  /** Whether an earlier sharing may yet leave one of these with room. */
  boolean isSettling(List<Worker> workers) {
    return workers.stream().anyMatch(this::isSettling);
  }

  private boolean isSettling(Worker worker) {
    Outlook outlook = outlooks.get(worker);
    return outlook != null && context.now() - outlook.at < SETTLING_NANOS;
  }

  /**
   * Returns the partitions that each of the others should take: one at least, or none if they have
   * no room.
   *
   * @param pulls whether a worker has partitions that are not whole
   */
  Map<Worker, List<Integer>> share(Full full, List<Worker> others, Predicate<Worker> pulls) {
    long runBytes = Math.max(0, full.heldBytes - sources.logBytesOn(full.home));
    double average = averageBytes();
    double bytesNow = Math.max(average, (double) runBytes / homes.count(full.home));
    double growth = average * (maps.tasks.size() - maps.done()) / Math.max(1, maps.done());
    double bytesAtEnd = Math.max(bytesNow, average + growth);

    Map<Worker, Double> spare = new LinkedHashMap<>();
    for (Worker worker : others) {
      Outlook outlook = outlooks.get(worker);
      double free = freeBytes(worker, full, bytesNow);
      double atEnd = free - growth * homes.count(worker);
      if (outlook != null && isSettling(worker)) {
        free = outlook.spareBytes;
        atEnd = outlook.spareBytes;
      } else if (outlook != null && pulls.test(worker)) {
        atEnd = Math.min(atEnd, outlook.spareBytes);
      }
      if (free > bytesNow / 2) {
        spare.put(worker, atEnd);
      }
    }
    if (spare.isEmpty()) {
      return Map.of();
    }

    Map<Worker, List<Integer>> taken = new LinkedHashMap<>();
    for (int partition : full.awaited.reversed()) {
      Worker roomiest = Collections.max(spare.entrySet(), Map.Entry.comparingByValue()).getKey();
      spare.merge(roomiest, -bytesAtEnd, Double::sum);
      taken.computeIfAbsent(roomiest, _ -> new ArrayList<>()).add(partition);
      // From the second on, the home has its turn too.
      spare.putIfAbsent(full.home, (double) (runBytes - homes.bytesAt(full.home)));
    }
    taken.putIfAbsent(full.home, List.of());
    for (Worker worker : taken.keySet()) {
      outlooks.put(worker, new Outlook(spare.getOrDefault(worker, 0.0), context.now()));
    }
    sharings.merge(full.home, 1, Integer::sum);
    taken.remove(full.home);
    return taken;
  }

  /** What the shuffle may still take there. A full home shows how much of a disk it may not. */
  private double freeBytes(Worker worker, Full full, double bytesEach) {
    Room room = roster.room();
    if (!room.bytesByWorker().containsKey(worker.name())) {
      return full.heldBytes - bytesOn(worker, bytesEach);
    }
    long more = room.bytesOn(worker) - room.bytesOn(full.home);
    // The leader counts kept output as room.
    return kept ? more + full.heldBytes - bytesOn(worker, bytesEach) : more;
  }

  /** About what the finished maps' output takes on a worker, as logs and as runs. */
  long bytesOn(Worker worker) {
    return (long) bytesOn(worker, averageBytes());
  }

  private double bytesOn(Worker worker, double bytesEach) {
    return sources.logBytesOn(worker) + homes.count(worker) * bytesEach;
  }

  private double averageBytes() {
    return (double) sources.logBytes() / Math.max(1, homes.notices());
  }
}

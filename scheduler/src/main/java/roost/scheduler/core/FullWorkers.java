package roost.scheduler.core;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Where one job has found no room, and whether it still finds some elsewhere. */
final class FullWorkers {
  /** Of a home's disks. If the job holds less there, others have filled them. */
  private static final double OWN_SHARE = 0.01;

  /** A partition or task that has outgrown two workers goes on only to one with so much more. */
  static final double ROOMIER = 1.25;

  private static final long RECENT_NANOS = Duration.ofSeconds(10).toNanos();

  /** Nothing tells when a worker has room again, so all get another try after this long. */
  private static final long ROUND_NANOS = Duration.ofMinutes(1).toNanos();

  private final Context context;
  private final Set<Worker> refusing = new HashSet<>();
  private final Map<Worker, Long> heldBytes = new HashMap<>();
  private final Set<Worker> left = new HashSet<>();

  /** Partitions that have had to leave a home which the job itself had helped to fill. */
  private final Set<Integer> large = new HashSet<>();

  private long leftAt;
  private long homeFullUntil;
  private long roomUntil;

  FullWorkers(Context context) {
    this.context = context;
    homeFullUntil = context.now();
    roomUntil = context.now();
  }

  void attemptRefused(Worker worker) {
    refusing.add(worker);
  }

  void attemptSucceeded(Worker worker) {
    if (!refusing.contains(worker)) {
      roomUntil = context.now() + RECENT_NANOS;
    }
  }

  void homeIsFull(Worker home, long bytes) {
    heldBytes.put(home, bytes);
    homeFullUntil = context.now() + RECENT_NANOS;
  }

  /** Whether its tasks get on with workers that have never refused one, and no home is full. */
  boolean findsRoom(TaskTable tasks) {
    return context.now() >= homeFullUntil
        && (context.now() < roomUntil
            || tasks.stages.stream()
                .flatMap(stage -> stage.running().stream())
                .anyMatch(each -> each.fraction() > 0 && !refusing.contains(each.worker)));
  }

  long heldOn(Worker home) {
    return heldBytes.getOrDefault(home, 0L);
  }

  boolean isOwnDoing(Worker home) {
    return heldOn(home) >= OWN_SHARE * home.diskBytes;
  }

  void forgetMoves() {
    left.clear();
    large.clear();
  }

  /**
   * Returns those of the others to which a full home's partitions should go. A partition that has
   * filled another home before is large, and goes only to the roomiest, if they have more than
   * this.
   */
  List<Worker> leave(Worker home, List<Integer> partitions, List<Worker> others, Room room) {
    long held = heldOn(home);
    boolean ownDoing = isOwnDoing(home);
    if (ownDoing && partitions.stream().anyMatch(large::contains)) {
      long most = others.stream().mapToLong(room::bytesOn).max().orElse(0);
      double least = Math.max(most / ROOMIER, ROOMIER * (held + room.bytesOn(home)));
      return others.stream().filter(each -> room.bytesOn(each) >= least).toList();
    }
    if (left.containsAll(others) && context.now() - leftAt >= ROUND_NANOS) {
      left.clear();
    }
    List<Worker> untried = others.stream().filter(each -> !left.contains(each)).toList();
    if (!untried.isEmpty()) {
      left.add(home);
      leftAt = context.now();
      large.addAll(ownDoing ? partitions : List.of());
    }
    return untried;
  }
}

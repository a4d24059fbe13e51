package roost.scheduler.core;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What one job does about full disks. It first tries other workers. If that doesn't help, it fails
 * when its own bytes are much of what fills them, which frees those, and otherwise waits. See
 * journal/full-disks.md.
 */
final class Space {
  private static final int COPIES_OF_OUTPUT = 3;

  /** A sender's log and a home's run. */
  private static final int COPIES_OF_SHUFFLE = 2;

  private static final int TRIES_ELSEWHERE = 3;

  /** A full home says so more often than this. */
  private static final long RECENT_NANOS = Duration.ofSeconds(10).toNanos();

  // With a large share of the disks a job may be stuck for a moment, with a small one for a while,
  // and with less for ever.
  private static final double LARGE_SHARE = 0.1;
  private static final long MOMENT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double SMALL_SHARE = 0.01;
  private static final long WHILE_NANOS = Duration.ofSeconds(30).toNanos();

  /** Removed bytes stay on the disks for some minutes. */
  private static final long SPARED_NANOS = Duration.ofMinutes(15).toNanos();

  private record Full(long since, long last, long heldBytes) {}

  private final Context context;
  private final Roster roster;
  private final TaskTable tasks;
  private final ShuffleTracker shuffle;
  private final Map<Worker, Full> fullHomes = new LinkedHashMap<>();

  /** What each task wrote there before it failed. All of a worker's slots write at once. */
  private final Map<Worker, Map<Task, Long>> failedBytes = new HashMap<>();

  private final Map<Task, Integer> failures = new HashMap<>();
  private OptionalLong stuckSince = OptionalLong.empty();
  private long shuffleBytes;
  private long stuckLast;
  private long sparedUntil;
  private String complaint = "";

  Space(Context context, Roster roster, TaskTable tasks, ShuffleTracker shuffle) {
    this.context = context;
    this.roster = roster;
    this.tasks = tasks;
    this.shuffle = shuffle;
  }

  void mapFinished(long shuffledBytes) {
    shuffleBytes += shuffledBytes;
  }

  void attemptFailed(Attempt attempt, String message, long writtenBytes) {
    failedBytes
        .computeIfAbsent(attempt.worker, _ -> new HashMap<>())
        .merge(attempt.task, writtenBytes, Math::max);
    if (failures.merge(attempt.task, 1, Integer::sum) >= TRIES_ELSEWHERE) {
      stuck(attempt.task + " on " + attempt.worker.name() + ": " + message);
    }
  }

  void homeIsFull(Worker home, long heldBytes) {
    long now = context.now();
    long since = fullHomes.getOrDefault(home, new Full(now, now, 0)).since;
    fullHomes.put(home, new Full(since, now, heldBytes));
    if (now - since >= MOMENT_NANOS
        && !shuffle.awaitedOn(home).isEmpty()
        && !shuffle.moveOffFull(home, fullHomes.keySet())) {
      stuck(home.name() + " has no room for the job's shuffle");
    }
  }

  private void stuck(String why) {
    complaint = why;
    stuckLast = context.now();
    stuckSince = OptionalLong.of(stuckSince.orElse(stuckLast));
  }

  void tick() {
    fullHomes.values().removeIf(full -> context.now() - full.last > RECENT_NANOS);
    failures.keySet().removeIf(Task::done);
    if (fullHomes.isEmpty() && failures.values().stream().allMatch(n -> n < TRIES_ELSEWHERE)) {
      stuckSince = OptionalLong.empty();
    }
  }

  boolean isStuck() {
    return stuckSince.isPresent();
  }

  String complaint() {
    return complaint;
  }

  /** Whether it has been stuck for as long as its share of the disks allows. */
  boolean isOverdue() {
    if (stuckSince.isEmpty() || context.now() < sparedUntil) {
      return false;
    }
    long nanos = stuckLast - stuckSince.getAsLong();
    double share = (double) heldBytes() / Math.max(1, roster.diskBytes());
    for (Map.Entry<Worker, Full> home : fullHomes.entrySet()) {
      share =
          Math.max(
              share, (double) home.getValue().heldBytes / Math.max(1, home.getKey().diskBytes));
    }
    return (share >= LARGE_SHARE && nanos >= MOMENT_NANOS)
        || (share >= SMALL_SHARE && nanos >= WHILE_NANOS);
  }

  /** Another job has just failed for lack of space, and what it took will soon be free. */
  void spare() {
    sparedUntil = context.now() + SPARED_NANOS;
  }

  /** About what the job takes of the disks, with what its failed attempts left there. */
  long heldBytes() {
    long output =
        tasks.parts().tasks.stream()
            .flatMap(task -> Stream.ofNullable(task.result))
            .flatMap(result -> result.getFilesList().stream())
            .mapToLong(file -> file.getData().getSize())
            .sum();
    long abandoned =
        failedBytes.entrySet().stream()
            .flatMap(
                on ->
                    on.getValue().values().stream()
                        .sorted(Comparator.reverseOrder())
                        .limit(on.getKey().slots()))
            .mapToLong(Long::longValue)
            .sum();
    long atFullHomes = fullHomes.values().stream().mapToLong(Full::heldBytes).sum();
    return COPIES_OF_OUTPUT * (output + abandoned)
        + Math.max(atFullHomes, COPIES_OF_SHUFFLE * shuffleBytes);
  }
}

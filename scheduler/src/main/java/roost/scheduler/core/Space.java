package roost.scheduler.core;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import roost.wire.proto.TaskResult;

/**
 * What one job does about full disks. It first tries other workers. If that doesn't help it is
 * stuck, and this tells {@link FullDisks} whether its own bytes are the cause.
 */
final class Space {
  private static final int COPIES_OF_OUTPUT = 3;

  /** A sender's log and a home's run. */
  private static final int COPIES_OF_SHUFFLE = 2;

  /** A map's log needs room on its own worker, so each holder of its input is worth a try. */
  private static final int TRIES_FOR_A_LOG = 3;

  /** A file's blocks may go to any worker, so one refusal speaks for all. The next confirms it. */
  private static final int TRIES_FOR_A_FILE = 2;

  /** A full home says so more often than this. */
  private static final long RECENT_NANOS = Duration.ofSeconds(10).toNanos();

  // With a small share of the disks a job may be stuck for a while, and with less for ever. Twice
  // the share halves that time, down to a moment.
  private static final double SMALL_SHARE = 0.01;
  private static final long WHILE_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MOMENT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Between refusals this far apart there may have been room, so that time doesn't count. */
  private static final long UNRELATED_NANOS = Duration.ofMinutes(1).toNanos();

  /** Removed bytes stay on the disks for some minutes. */
  private static final long SPARED_NANOS = Duration.ofMinutes(15).toNanos();

  /** A job's own bytes are a rough count, so others are blamed only for several times as much. */
  private static final int OUTWEIGHED = 5;

  /** The leader's figures don't count the time that they took to reach it. */
  private static final long REPORT_NANOS = Duration.ofSeconds(2).toNanos();

  private record Full(long since, long last, long heldBytes) {}

  private record Refusals(long since, long last, int triesLeft) {
    Refusals andOneAt(long now) {
      return new Refusals(now - last > UNRELATED_NANOS ? now : since, now, triesLeft - 1);
    }

    boolean exhausted() {
      return triesLeft <= 0;
    }
  }

  private final Context context;
  private final Roster roster;
  private final TaskTable tasks;
  private final ShuffleTracker shuffle;
  private final Comebacks comebacks;
  private final Map<Worker, Full> fullHomes = new LinkedHashMap<>();

  /** What each task wrote there before it failed. All of a worker's slots write at once. */
  private final Map<Worker, Map<Task, Long>> failedBytes = new HashMap<>();

  /** For each task, the workers whose roomiest disk has refused it. */
  private final Map<Task, Set<Worker>> outgrown = new HashMap<>();

  private final Map<Task, Refusals> refusals = new HashMap<>();
  private final long began;

  /** What earlier stages still hold. */
  private final long temporaryBytes;

  /** The most that was measured while the job ran. */
  private Room mostRoom = Room.unknown(Room.Trash.NOTHING);

  private OptionalLong stuckSince = OptionalLong.empty();
  private long shuffleBytes;
  private long stuckLast;
  private boolean workerIsAway;
  private boolean stuckBesideAllWorkers;
  private boolean refusedSinceExcused;
  private boolean waitsForOthers;
  private long sparedUntil;
  private String complaint = "";

  Space(
      Context context,
      Roster roster,
      Crew crew,
      TaskTable tasks,
      ShuffleTracker shuffle,
      long temporaryBytes) {
    this.temporaryBytes = temporaryBytes;
    this.context = context;
    this.roster = roster;
    this.tasks = tasks;
    this.shuffle = shuffle;
    comebacks = new Comebacks(context, roster, crew, tasks);
    began = context.now();
  }

  void mapFinished(long shuffledBytes) {
    shuffleBytes += shuffledBytes;
  }

  void attemptFailed(Attempt attempt, String message, long writtenBytes) {
    failedBytes
        .computeIfAbsent(attempt.worker, _ -> new HashMap<>())
        .merge(attempt.task, writtenBytes, Math::max);
    if (attempt.task.needsRoomiestDisk || attempt.worker.disks == 1) {
      outgrown.computeIfAbsent(attempt.task, _ -> new HashSet<>()).add(attempt.worker);
    }
    attempt.task.needsRoomiestDisk = true;
    int tries = tasks.isLogged(attempt.stage) ? TRIES_FOR_A_FILE : TRIES_FOR_A_LOG;
    long now = context.now();
    Refusals after =
        refusals.getOrDefault(attempt.task, new Refusals(now, now, tries)).andOneAt(now);
    refusals.put(attempt.task, after);
    noteRefusal();
    if (after.exhausted() && !sendToRoomier(attempt.task)) {
      stuck(after.since, attempt.task + " on " + attempt.worker.name() + ": " + message);
    }
  }

  /**
   * Keeps a task to workers that have not refused it and have more than it outgrew, if any have.
   */
  private boolean sendToRoomier(Task task) {
    // A work folder lies on one disk, but only each worker's sum is known. So both are tried.
    Predicate<Worker> hasMore = hasMoreThanItOutgrew(task, _ -> 1);
    List<Worker> roomier =
        roster.inService().stream()
            .filter(task::mayRunOn)
            .filter(each -> !hasOutgrown(task, each) && !fullHomes.containsKey(each))
            .filter(hasMore.or(hasMoreThanItOutgrew(task, each -> each.disks)))
            .toList();
    if (roomier.isEmpty()) {
      return false;
    }
    roster.live().forEach(each -> task.avoided.add(each.name()));
    roomier.forEach(each -> task.avoided.remove(each.name()));
    task.lackedRoom = true;
    return true;
  }

  private boolean hasOutgrown(Task task, Worker worker) {
    return outgrown.getOrDefault(task, Set.of()).contains(worker);
  }

  private Predicate<Worker> hasMoreThanItOutgrew(Task task, ToIntFunction<Worker> parts) {
    Room room = roster.room();
    long most = 0;
    for (Map.Entry<Worker, Map<Task, Long>> on : failedBytes.entrySet()) {
      Worker worker = on.getKey();
      Long written = on.getValue().get(task);
      if (written != null) {
        long had =
            hasOutgrown(task, worker)
                ? Math.max(mostRoom.bytesOn(worker) - shuffle.bytesOn(worker), room.bytesOn(worker))
                : 0;
        most = Math.max(most, Math.max(written, had / parts.applyAsInt(worker)));
      }
    }
    double least = FullWorkers.ROOMIER * most;
    return each -> room.bytesOn(each) > least * parts.applyAsInt(each);
  }

  void homeIsFull(Worker home, long heldBytes) {
    long now = context.now();
    noteRefusal();
    long since = fullHomes.getOrDefault(home, new Full(now, now, 0)).since;
    fullHomes.put(home, new Full(since, now, heldBytes));
    if (now - since < MOMENT_NANOS || shuffle.awaitedOn(home).isEmpty()) {
      return;
    }
    if (shuffle.shareOut(home, fullHomes.keySet())) {
      fullHomes.remove(home);
      startAgain();
    } else if (!shuffle.moveOffFull(home, fullHomes.keySet())) {
      stuck(now, home.name() + " has no room for the job's shuffle");
    }
  }

  private void noteRefusal() {
    refusedSinceExcused = true;
    comebacks.noteRefusal();
  }

  private void stuck(long since, String why) {
    complaint = why;
    stuckLast = context.now();
    stuckBesideAllWorkers = !workerIsAway;
    stuckSince = OptionalLong.of(Math.min(since, stuckSince.orElse(since)));
  }

  void tick() {
    Room room = roster.room();
    if (room.bytes() > mostRoom.bytes()
        && context.now() - room.age().toNanos() - REPORT_NANOS >= began) {
      mostRoom = room;
    }
    fullHomes.values().removeIf(full -> context.now() - full.last > RECENT_NANOS);
    refusals.keySet().removeIf(Task::done);
    if (fullHomes.isEmpty() && refusals.values().stream().noneMatch(Refusals::exhausted)) {
      stuckSince = OptionalLong.empty();
    }
  }

  boolean isStuck() {
    return stuckSince.isPresent();
  }

  boolean wasStuckAfter(long time) {
    return isStuck() && stuckLast > time && stuckBesideAllWorkers;
  }

  /** Call it each second. Refusals until a worker is back say nothing of the room that it has. */
  void noteWhoIsThere() {
    if (comebacks.bringRoom()) {
      shuffle.workerCame();
      startAgain();
    }
    workerIsAway = isStuck() && comebacks.awaitsWorker();
    stuckBesideAllWorkers &= !workerIsAway;
  }

  boolean awaitsWorker() {
    return workerIsAway;
  }

  /**
   * Call it each second. Room comes back when a wait for others ends, so its time starts again.
   *
   * @param blameless whether others have its room, or some will soon come back
   * @param largest whether no job holds more
   */
  void weigh(boolean blameless, boolean largest) {
    if (waitsForOthers && !blameless) {
      startAgain();
    }
    waitsForOthers = blameless && isOverdue();
    if (blameless || !largest || !isOverdue()) {
      refusedSinceExcused = false;
    }
  }

  private void startAgain() {
    refusals.clear();
    outgrown.clear();
    stuckSince = OptionalLong.empty();
  }

  /** Whether it was refused since it last had an excuse. Old refusals alone fail no job. */
  boolean hasNoExcuse() {
    return refusedSinceExcused;
  }

  /** Whether it has just been refused again, and that is more than passing bad luck. */
  boolean needsTheTrash() {
    return context.now() - stuckLast <= RECENT_NANOS
        && (isOverdue() || stuckLast - stuckSince.orElse(stuckLast) >= WHILE_NANOS);
  }

  /**
   * False if the room that it had has mostly gone to something other than jobs, so that it may well
   * have fitted.
   */
  boolean hasUsedItsRoom(long heldByAllJobs) {
    Room room = roster.room();
    return OUTWEIGHED * heldByAllJobs >= roster.overDisks(each -> room.lostSince(mostRoom, each))
        || fullHomes.entrySet().stream()
            .anyMatch(
                home ->
                    OUTWEIGHED * home.getValue().heldBytes
                        >= Math.max(1, room.lostSince(mostRoom, home.getKey())));
  }

  /** Its shuffle, if it is on its way to its end. */
  long bytesSoonFree() {
    return isStuck() || !fullHomes.isEmpty() || tasks.attemptsRunning() == 0
        ? 0
        : COPIES_OF_SHUFFLE * shuffleBytes;
  }

  boolean isWorthWaitingFor(long bytes) {
    return shareOfDisks(bytes) >= SMALL_SHARE;
  }

  private double shareOfDisks(long bytes) {
    return (double) bytes / Math.max(1, roster.overDisks(worker -> worker.diskBytes));
  }

  String complaint() {
    return complaint;
  }

  /** Whether it has been stuck for as long as its share of the disks allows. */
  private boolean isOverdue() {
    if (stuckSince.isEmpty() || context.now() < sparedUntil) {
      return false;
    }
    long nanos = stuckLast - stuckSince.getAsLong();
    double share = shareOfDisks(heldBytes());
    for (Map.Entry<Worker, Full> home : fullHomes.entrySet()) {
      share =
          Math.max(
              share, (double) home.getValue().heldBytes / Math.max(1, home.getKey().diskBytes));
    }
    return share >= SMALL_SHARE
        && nanos >= Math.max((double) MOMENT_NANOS, WHILE_NANOS * SMALL_SHARE / share);
  }

  /** Another job has just failed for lack of space, and what it took will soon be free. */
  void spare() {
    sparedUntil = context.now() + SPARED_NANOS;
    refusedSinceExcused = false;
  }

  long outputBytes() {
    return tasks.parts().tasks.stream()
        .flatMap(task -> Stream.ofNullable(task.result))
        .mapToLong(TaskResult::getFileBytes)
        .sum();
  }

  /** About what the job takes of the disks, with what its failed attempts left there. */
  long heldBytes() {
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
    return COPIES_OF_OUTPUT * (temporaryBytes + outputBytes() + abandoned)
        + Math.max(atFullHomes, COPIES_OF_SHUFFLE * shuffleBytes);
  }
}

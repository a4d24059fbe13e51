package roost.scheduler.space;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What the {@link Arbiter} remembers of a job, to tell whether waiting can still help it. */
public final class Prospects {
  /** After this, a worker that has said nothing new still has the room that it last stated. */
  private static final long STATEMENT_NANOS = Duration.ofSeconds(2).toNanos();

  /** A worker that goes again so long after it first went is in a loop, and is not waited for. */
  private static final long LOOP_NANOS = Duration.ofMinutes(5).toNanos();

  private final Ledgers ledgers;
  private final long began;
  private final long earlierStatements;

  /** Since the job last got further. */
  private final Map<String, Long> firstWent = new HashMap<>();

  /** From the moment of the job's run at which the workers had most room in all. */
  private final Map<Ledgers.Volumes, Long> bestRooms = new HashMap<>();

  private Set<String> awaited = Set.of();
  private int tasksDone;
  private int excusedSeconds;

  public Prospects(Ledgers ledgers, long now) {
    this.ledgers = ledgers;
    began = now;
    earlierStatements = ledgers.statements();
  }

  /** Call it at each tick. Workers state their room when they first hear of a job. */
  public void noteFirstRooms(long now) {
    if (now - began < STATEMENT_NANOS) {
      ledgers
          .roomsStatedAfter(earlierStatements)
          .forEach((volumes, room) -> bestRooms.merge(volumes, room, Math::max));
    }
  }

  void noteRooms(Map<Ledgers.Volumes, Long> rooms, long now) {
    if (now - began < STATEMENT_NANOS) {
      return;
    }
    rooms.forEach(bestRooms::putIfAbsent);
    if (filledBytes(rooms) <= 0) {
      bestRooms.putAll(rooms);
    }
  }

  /** The room that these disks have lost while the job ran. Nothing filled an absent worker's. */
  long filledBytes(Map<Ledgers.Volumes, Long> rooms) {
    return rooms.entrySet().stream()
        .mapToLong(room -> bestRooms.getOrDefault(room.getKey(), 0L) - room.getValue())
        .sum();
  }

  boolean awaitsWorker(Tenant job, long now) {
    if (job.tasksDone() > tasksDone) {
      tasksDone = job.tasksDone();
      firstWent.clear();
    }
    Set<String> before = awaited;
    awaited =
        job.awaitedWorkers().stream()
            .filter(
                name ->
                    now - firstWent.computeIfAbsent(name, _ -> now) < LOOP_NANOS
                        || before.contains(name))
            .collect(Collectors.toSet());
    return !awaited.isEmpty();
  }

  /** Call it each second. Returns whether an excuse has just ended that lasted over a moment. */
  boolean setExcused(boolean latest) {
    boolean ended = !latest && Duration.ofSeconds(excusedSeconds).toNanos() > Arbiter.MOMENT_NANOS;
    excusedSeconds = latest ? excusedSeconds + 1 : 0;
    return ended;
  }
}

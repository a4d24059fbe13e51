package roost.scheduler.slots;

import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;

/** What one worker has in each {@link Lane}. */
public final class Slots {
  private static final int EXPRESS_ROOM = 2;

  private final Map<Lane, Set<Occupant>> byLane = new EnumMap<>(Lane.class);
  private final SequencedSet<Occupant> queued = new LinkedHashSet<>();
  private int count;

  public Slots() {
    for (Lane lane : Lane.values()) {
      byLane.put(lane, new LinkedHashSet<>());
    }
  }

  public int count() {
    return count;
  }

  public void setCount(int count) {
    this.count = count;
  }

  public boolean hasRoom(Lane lane) {
    return room(lane) > 0;
  }

  public boolean isUsed(Lane lane) {
    return !in(lane).isEmpty();
  }

  int room(Lane lane) {
    int size =
        switch (lane) {
          case SLOT -> count;
          case EXPRESS -> EXPRESS_ROOM;
          case SPARED -> 1;
        };
    return size - in(lane).size();
  }

  /** Whether it can take an attempt that waits there for a slot. */
  public boolean hasRoomInQueue() {
    return queued.size() < Math.ceilDiv(count, 2);
  }

  public boolean isQueued(Occupant attempt) {
    return queued.contains(attempt);
  }

  Set<Occupant> in(Lane lane) {
    return Objects.requireNonNull(byLane.get(lane));
  }

  boolean has(Lane lane, Predicate<Occupant> test) {
    return in(lane).stream().anyMatch(test);
  }

  public void add(Occupant attempt, Lane lane) {
    if (lane == Lane.SLOT && !hasRoom(lane)) {
      queued.add(attempt);
    }
    in(lane).add(attempt);
    attempt.entitlement().attempts++;
  }

  public void remove(Occupant attempt, long now) {
    if (in(Lane.SLOT).contains(attempt) && !queued.remove(attempt) && !queued.isEmpty()) {
      queued.removeFirst().restartClock(now);
    }
    for (Set<Occupant> lane : byLane.values()) {
      attempt.entitlement().attempts -= lane.remove(attempt) ? 1 : 0;
    }
  }
}

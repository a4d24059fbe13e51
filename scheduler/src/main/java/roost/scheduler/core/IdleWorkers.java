package roost.scheduler.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The workers that have a slot free after dispatch, and so no local work, for one tick. */
final class IdleWorkers {
  private final Roster roster;
  private final List<Worker> all = new ArrayList<>();
  private final Map<String, List<Worker>> byRack = new HashMap<>();

  IdleWorkers(Roster roster) {
    this.roster = roster;
    for (Worker worker : roster.inService()) {
      if (worker.hasRoom(Lane.SLOT)) {
        all.add(worker);
        byRack.computeIfAbsent(worker.rack(), _ -> new ArrayList<>()).add(worker);
      }
    }
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** One of the holders; any worker if there are none. */
  @Nullable Worker among(List<String> holders, Task task) {
    return holders.isEmpty() ? anywhere(task) : leastLoaded(roster.findAll(holders).stream(), task);
  }

  /** One in the holders' racks, or else any. */
  @Nullable Worker near(List<String> holders, Task task) {
    Worker inRack = inRacksOf(roster.findAll(holders), task);
    return inRack != null ? inRack : anywhere(task);
  }

  @Nullable Worker inRacksOf(List<Worker> holders, Task task) {
    Stream<String> racks = holders.stream().map(Worker::rack).distinct();
    return leastLoaded(racks.flatMap(rack -> byRack.getOrDefault(rack, List.of()).stream()), task);
  }

  @Nullable Worker anywhere(Task task) {
    all.removeIf(worker -> !worker.hasRoom(Lane.SLOT));
    return leastLoaded(all.stream(), task);
  }

  private static @Nullable Worker leastLoaded(Stream<Worker> workers, Task task) {
    return workers
        .filter(worker -> worker.hasRoom(Lane.SLOT) && task.suits(worker))
        .min(Comparator.comparingLong(Worker::load))
        .orElse(null);
  }
}

package roost.scheduler.core.dispatch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Lane;

/** The workers that have a slot for a job after dispatch, and so no local work, for one tick. */
final class IdleWorkers {

  private final Roster roster;
  private final Predicate<Worker> hasSlot;
  private final List<Worker> all = new ArrayList<>();
  private final Map<String, List<Worker>> byRack = new HashMap<>();

  IdleWorkers(Roster roster, Predicate<Worker> hasSlot) {
    this.hasSlot = hasSlot;
    this.roster = roster;
    for (Worker worker : roster.inService()) {
      if (hasSlot.test(worker)) {
        all.add(worker);
        byRack.computeIfAbsent(worker.rack(), _ -> new ArrayList<>()).add(worker);
      }
    }
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** After the launches so far. */
  int slotsLeft() {
    return all.stream()
        .filter(hasSlot)
        .mapToInt(worker -> Math.max(1, worker.slots() - worker.attempts()))
        .sum();
  }

  /** Those of the slots whose cores no attempt in another slot is using. */
  int coresLeft(Workloads workloads) {
    int cores = 0;
    for (Worker worker : all.stream().filter(hasSlot).toList()) {
      long busy = Math.round(workloads.on(worker).mapToDouble(Attempt::busyCores).max().orElse(0));
      cores +=
          busy > worker.attempts()
              ? (int) Math.max(0, worker.slots() - busy)
              : Math.max(1, worker.slots() - worker.attempts());
    }
    return cores;
  }

  /** One of the holders; any worker if there are none. */
  @Nullable Worker among(List<String> holders, Task task) {
    return holders.isEmpty() ? anywhere(task) : leastLoaded(roster.findAll(holders).stream(), task);
  }

  /** One that could stream a task's bytes from its homes in the time that it would save. */
  @Nullable Worker toStream(
      Streams streams,
      List<Worker> homes,
      Task task,
      long bytes,
      ToDoubleFunction<Worker> savedNanos) {
    double inRack = bytes * Streams.NANOS_PER_BYTE_IN_RACK;
    Worker taker = saving(rackMatesOf(homes), task, inRack, savedNanos);
    if (taker == null && streams.canCross(homes)) {
      taker =
          saving(
              all.stream(), task, Math.max(inRack, streams.nanosToCross(homes, bytes)), savedNanos);
    }
    if (taker != null) {
      streams.started(homes, taker, bytes);
    }
    return taker;
  }

  private @Nullable Worker saving(
      Stream<Worker> workers, Task task, double nanos, ToDoubleFunction<Worker> savedNanos) {
    return leastLoaded(workers.filter(worker -> savedNanos.applyAsDouble(worker) > nanos), task);
  }

  @Nullable Worker inRacksOf(List<Worker> holders, Task task) {
    return leastLoaded(rackMatesOf(holders), task);
  }

  private Stream<Worker> rackMatesOf(List<Worker> holders) {
    Stream<String> racks = holders.stream().map(Worker::rack).distinct();
    return racks.flatMap(rack -> byRack.getOrDefault(rack, List.of()).stream());
  }

  @Nullable Worker anywhere(Task task) {
    all.removeIf(hasSlot.negate());
    return leastLoaded(all.stream(), task);
  }

  private @Nullable Worker leastLoaded(Stream<Worker> workers, Task task) {
    return workers
        .filter(worker -> hasSlot.test(worker) && task.suits(worker))
        .min(
            Comparator.comparing((Worker worker) -> !worker.hasRoom(Lane.SLOT))
                .thenComparingLong(Worker::load))
        .orElse(null);
  }
}

package roost.simulation.cluster;

import static roost.simulation.store.Machine.LONGEST_UNNOTICED_DEATH;
import static roost.simulation.world.Violation.require;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import roost.meta.blocks.Topology;
import roost.simulation.meta.Leader;
import roost.simulation.store.Disk;
import roost.simulation.store.Frame;
import roost.simulation.store.Machine;
import roost.simulation.store.Machines;
import roost.simulation.store.Place;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.proto.FileData;

/** Watches every disk, and holds the product to its promises about stored bytes. */
final class Durability implements Disk.Watcher {

  private final World world;
  private final Machines machines;
  private final long deleteDelayNanos;
  private final Map<Place, Frame> written = new HashMap<>();
  private final Map<Place, Set<String>> syncedBy = new HashMap<>();
  private final Map<Place, Long> lastNeeded = new HashMap<>();
  private final Set<Copy> countedStandIns = new HashSet<>();
  private Set<Place> needed = Set.of();
  private boolean changed;

  Durability(Machines machines, Duration deleteDelay) {
    this.machines = machines;
    world = machines.meta.world;
    deleteDelayNanos = deleteDelay.toNanos();
  }

  /** The frames of visible files, and of running jobs' input and recorded output. */
  Set<Place> needed() {
    return needed;
  }

  void need(Set<Place> places) {
    for (Place place : places) {
      if (!needed.contains(place)) {
        List<String> holders =
            machines.holdersOf(place.block()).stream().map(Machine::name).toList();
        Set<String> synced = syncedBy.getOrDefault(place, Set.of());
        require(
            Set.copyOf(holders).size() == 3 && synced.containsAll(holders),
            "A commit follows a sync on three holders",
            place,
            holders,
            synced);
        for (Machine holder : machines.holdersOf(place.block())) {
          require(
              holder.downNanos() < LONGEST_UNNOTICED_DEATH,
              "A commit counts on no machine that is long dead",
              place,
              holder.name());
        }
      }
    }
    needed.forEach(place -> lastNeeded.put(place, world.now()));
    needed = places;
    changed = true;
  }

  /** The leader has just said that a saved frame has them. */
  void requireThreeCopies(Place place) {
    Set<String> synced = syncedBy.getOrDefault(place, Set.of());
    List<String> copies =
        machines.holdersOf(place.block()).stream()
            .filter(holder -> holder.downNanos() < LONGEST_UNNOTICED_DEATH)
            .map(Machine::name)
            .filter(synced::contains)
            .toList();
    require(copies.size() >= 3, "Output is published on three synced copies", place, copies);
  }

  List<Frame> framesOf(FileData file) {
    return Place.of(file).stream().map(written::get).toList();
  }

  @Override
  public void synced(String worker, Place place, Frame frame) {
    require(written.computeIfAbsent(place, _ -> frame).equals(frame), "Bytes never change", place);
    syncedBy.computeIfAbsent(place, _ -> new TreeSet<>()).add(worker);
  }

  @Override
  public void erased(String worker, Place place) {
    if (holds(worker, place) && !isNewStandIn(worker, place)) {
      require(!needed.contains(place), "A holder deletes only garbage", worker, place);
      require(
          !lastNeeded.containsKey(place) || world.now() - lastNeeded.get(place) >= deleteDelayNanos,
          "Deletion waits for the delay",
          worker,
          place);
    }
  }

  /** As a joiner may, it can still be deleting what it had of the group before it was chosen. */
  private boolean isNewStandIn(String worker, Place place) {
    return standsIn(worker, place)
        && !countedStandIns.contains(new Copy(worker, place))
        && !isCounted(worker, place);
  }

  private boolean isCounted(String worker, Place place) {
    Leader leader = machines.meta.leader();
    return leader != null
        && leader.copiesOf(place.group()).keepersOf(place.block()).readable().stream()
            .anyMatch(keeper -> keeper.getName().equals(worker));
  }

  /** A copy that a leader has counted is a promise, during elections too. */
  private void noteCountedStandIns() {
    countedStandIns.removeIf(
        copy -> !holds(copy.worker(), copy.place()) || !standsIn(copy.worker(), copy.place()));
    for (Place place : needed) {
      for (Machine holder : machines.holdersOf(place.block())) {
        if (standsIn(holder.name(), place) && isCounted(holder.name(), place)) {
          countedStandIns.add(new Copy(holder.name(), place));
        }
      }
    }
  }

  private boolean holds(String worker, Place place) {
    return machines.holdersOf(place.block()).contains(machines.get(worker));
  }

  private record Copy(String worker, Place place) {}

  /** For one of those that should have the frame. */
  boolean standsIn(String worker, Place place) {
    return !Topology.sources(machines.meta.topology().findGroup(place.group())).contains(worker);
  }

  /** A fault or an entry may have taken copies away. */
  void touch() {
    changed = true;
  }

  void check() {
    if (changed) {
      changed = false;
      noteCountedStandIns();
      long fewest = 3;
      for (Place place : needed) {
        List<Machine> keepers = keepers(place);
        fewest = Math.min(fewest, keepers.size());
        require(fewest > 0, "Saved bytes survive any two failures", place);
        if (keepers.stream().allMatch(keeper -> standsIn(keeper.name(), place))) {
          world.reach(RarePath.ONLY_A_STAND_IN_LEFT);
        }
      }
      if (fewest == 1) {
        world.reach(RarePath.LAST_COPY_LEFT);
      }
    }
  }

  /** The holders that have a good and durable copy. */
  List<Machine> keepers(Place place) {
    return machines.holdersOf(place.block()).stream()
        .filter(each -> each.disk.keeps(place))
        .toList();
  }
}

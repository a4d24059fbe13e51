package roost.meta.repair;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import roost.meta.liveness.Roster;
import roost.meta.stored.GroupRecord;

/**
 * The repairs that are stuck for lack of room, and the workers on which room would help.
 *
 * @param reserveBytes what a last copy may use of each worker, beyond its room
 * @param blockBytes the most that one block takes
 */
public record RoomNeeds(
    List<Need> needs, Map<String, Place> places, long reserveBytes, long blockBytes) {
  /**
   * Blocks, and the workers that they could go to.
   *
   * @param mostWorkers among how many of those they may be shared out
   */
  public record Need(Shortfall shortfall, List<String> workers, int mostWorkers) {}

  /**
   * One of those workers.
   *
   * @param roomBytes what repair may write to it, once all that is about to be freed has gone
   * @param groups those of which it has a whole copy
   */
  public record Place(long roomBytes, Set<Integer> groups) {}

  /** Empty while a worker may be about to bring room, or can't tell yet what it will free. */
  static Optional<RoomNeeds> of(Round round, long blockBytes) {
    Roster roster = round.roster;
    if (!round.stuck.anyLacksRoom()
        || round.topology.workers().stream()
            .anyMatch(worker -> !worker.getDraining() && roster.mayBeBackSoon(worker.getName()))) {
      return Optional.empty();
    }
    Map<String, Place> places = new HashMap<>();
    Map<String, Long> kept = bytesKeptByWorker(round);
    for (String worker : kept.keySet()) {
      OptionalLong garbage = roster.space.garbageBytes(worker);
      if (garbage.isEmpty()) {
        return Optional.empty();
      }
      long room =
          roster.space.repairRoom(worker, false)
              + garbage.getAsLong()
              + roster.space.keptInUseBytes(worker);
      Set<Integer> whole = new HashSet<>();
      for (GroupRecord group : round.topology.groupsOf(worker)) {
        if (group.getRelieving().equals(worker)) {
          room += roster.bytes(group);
        } else if (roster.isWhole(worker, group)) {
          whole.add(group.getId());
        }
      }
      places.put(worker, new Place(room + kept.getOrDefault(worker, 0L), whole));
    }
    return Optional.of(
        new RoomNeeds(round.stuck.needs(), places, roster.space.repairReserveBytes(), blockBytes));
  }

  /** For each worker on which room would help, what it has already of the stuck groups. */
  private static Map<String, Long> bytesKeptByWorker(Round round) {
    Map<String, Long> kept = new HashMap<>();
    for (Need need : round.stuck.needs()) {
      GroupRecord group = round.topology.findGroup(need.shortfall.group());
      for (String worker : need.workers) {
        kept.merge(worker, group == null ? 0 : round.bytesKept(group, worker), Long::sum);
      }
    }
    return kept;
  }

  public Place place(String worker) {
    return Objects.requireNonNull(places.get(worker), worker);
  }

  public Set<Integer> groups() {
    return needs.stream().map(need -> need.shortfall.group()).collect(Collectors.toSet());
  }

  /** Whether every group that was stuck then still is. */
  public boolean include(RoomNeeds earlier) {
    return groups().containsAll(earlier.groups());
  }

  public RoomNeeds onlyOf(Set<Integer> groups) {
    List<Need> some =
        needs.stream().filter(need -> groups.contains(need.shortfall.group())).toList();
    return new RoomNeeds(some, places, reserveBytes, blockBytes);
  }
}

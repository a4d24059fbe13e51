package roost.meta.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Roster;
import roost.meta.placement.Candidates;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.WorkerInfo;

/**
 * Times how long repairs have fitted nowhere while nothing has happened that may bring room: no
 * move, no group that shrank, and no worker that may be back soon. Not thread-safe.
 */
final class Standstill {
  private final Topology topology;
  private final Roster roster;
  private Map<Integer, Long> sizes = Map.of();
  private Map<Integer, Long> stuckSinceMillis = Map.of();

  Standstill(Topology topology, Roster roster) {
    this.topology = topology;
    this.roster = roster;
  }

  /** Takes each round, once it is planned. */
  void look(Round round) {
    if (round.unplaced.isEmpty()
        || round.repairing + round.draining + round.rebalancing > 0
        || topology.workers().stream().map(WorkerInfo::getName).anyMatch(roster::mayBeBackSoon)) {
      restart();
      return;
    }
    Map<Integer, Long> latest = new HashMap<>();
    topology.groups().forEach(group -> latest.put(group.getId(), roster.bytes(group)));
    if (sizes.entrySet().stream()
        .anyMatch(size -> latest.getOrDefault(size.getKey(), 0L) < size.getValue())) {
      restart();
    }
    sizes = latest;
    Map<Integer, Long> since = new HashMap<>();
    for (int id : round.unplaced) {
      since.put(id, stuckSinceMillis.getOrDefault(id, roster.nowMillis()));
    }
    stuckSinceMillis = since;
  }

  void restart() {
    sizes = Map.of();
    stuckSinceMillis = Map.of();
  }

  /** One for each worker that could take a group that has been stuck for so long. */
  List<RoomNeed> needs(Round last, long millis) {
    List<RoomNeed> needs = new ArrayList<>();
    Map<String, Set<Integer>> groupsByWorker = new HashMap<>();
    stuckSinceMillis.forEach(
        (id, since) -> {
          GroupRecord group = topology.findGroup(id);
          if (group != null && Topology.isSettled(group) && roster.nowMillis() - since >= millis) {
            needs.addAll(needsOf(group, last, groupsByWorker));
          }
        });
    return needs;
  }

  private List<RoomNeed> needsOf(
      GroupRecord group, Round last, Map<String, Set<Integer>> groupsByWorker) {
    List<String> whole =
        group.getHoldersList().stream().filter(name -> roster.isWhole(name, group)).toList();
    if (whole.isEmpty() || last.copies.machines(whole) >= Groups.COPIES) {
      return List.of();
    }
    List<RoomNeed> needs = new ArrayList<>();
    for (WorkerInfo target : targets(group).workers()) {
      String name = target.getName();
      long lacking = last.bytesToCopy(group, name) + roster.reserveBytes() - roster.freeBytes(name);
      if (lacking <= 0) {
        // So room is not what holds it up.
        return List.of();
      }
      needs.add(
          new RoomNeed(group.getId(), lacking, groupsByWorker.computeIfAbsent(name, this::held)));
    }
    return needs;
  }

  private Candidates targets(GroupRecord group) {
    List<String> holders = group.getHoldersList();
    return new Candidates(List.copyOf(topology.workers()))
        .onOtherMachinesThan(
            holders.stream().filter(roster::isWorking).map(topology::info).toList())
        .require(worker -> !holders.contains(worker.getName()) && !worker.getDraining())
        .require(worker -> roster.isWorking(worker.getName()))
        .require(worker -> !roster.isUnsteady(worker.getName()))
        .require(worker -> !roster.cutOff().contains(worker.getName()));
  }

  private Set<Integer> held(String worker) {
    Set<Integer> ids = new HashSet<>();
    for (GroupRecord group : topology.groupsOf(worker)) {
      if (group.getHoldersList().contains(worker) && roster.isWhole(worker, group)) {
        ids.add(group.getId());
      }
    }
    return ids;
  }
}

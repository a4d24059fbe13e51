package roost.simulation.cluster;

import static roost.simulation.world.Violation.require;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.simulation.meta.MetaService;
import roost.simulation.store.Machine;
import roost.simulation.store.Place;
import roost.simulation.world.RarePath;
import roost.wire.GroupParts;
import roost.wire.proto.Command;
import roost.wire.proto.GroupStep;
import roost.wire.proto.Reply;

/**
 * Counts the copies on the disks around each step of the leader's, and fails one that gives up a
 * copy too many. So no lucky fault need follow for it to show.
 */
final class Decisions implements MetaService.Witness {
  private final Cluster cluster;
  private Map<Integer, GroupRecord> before = Map.of();

  Decisions(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void committed(Command command, Reply reply) {
    Map<Integer, GroupRecord> after = new HashMap<>();
    cluster.meta.topology().groups().forEach(group -> after.put(group.getId(), group));
    for (GroupStep step : command.getUpkeep().getStepsList()) {
      int id = step.getGroup();
      if (before.containsKey(id) && after.containsKey(id)) {
        if (step.getKeepLeaver()) {
          cluster.world.reach(RarePath.LEAVER_STOOD_BY);
        }
        cluster.durability.needed().stream()
            .filter(place -> place.group() == id)
            .forEach(place -> check(step, place, before.get(id), after.get(id)));
      }
    }
    before = after;
  }

  private void check(GroupStep step, Place place, GroupRecord was, GroupRecord is) {
    List<Machine> staying = sourcesOf(place, is);
    List<Machine> givenUp =
        sourcesOf(place, was).stream()
            .filter(machine -> !staying.contains(machine) && machine.disk.keeps(place))
            .toList();
    if (givenUp.isEmpty()) {
      return;
    }
    List<Machine> left =
        staying.stream()
            .filter(machine -> machine.mayPassForKeeper(place, cluster.meta.proposedAt()))
            .toList();
    List<String> names = left.stream().map(Machine::name).toList();
    require(left.size() >= 3, "No step leaves fewer than three copies", place, names, step);
    String rack = left.getFirst().info.getRack();
    require(
        Cluster.racksOf(left) > 1
            || givenUp.stream().allMatch(each -> each.info.getRack().equals(rack))
            || steadyRacks().size() < 2,
        "No step leaves one rack while two are live",
        place,
        names,
        step);
  }

  private Set<String> steadyRacks() {
    return cluster.survivors().stream()
        .filter(machine -> !cluster.meta.topology().draining().contains(machine.name()))
        .filter(Machine::hasLongReported)
        .map(machine -> machine.info.getRack())
        .collect(Collectors.toSet());
  }

  private List<Machine> sourcesOf(Place place, GroupRecord group) {
    int part = GroupParts.of(place.block(), group.getParts());
    return Topology.members(group).stream()
        .filter(
            name ->
                Topology.sources(group).contains(name)
                    || Topology.partsOf(name, group).contains(part))
        .map(cluster.machines::get)
        .toList();
  }
}

package roost.meta.liveness;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.proto.Health;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/** Counts good copies: those on distinct live machines that are known to hold the bytes. */
public final class Copies {
  private final Topology topology;
  private final Roster roster;

  public Copies(Topology topology, Roster roster) {
    this.topology = topology;
    this.roster = roster;
  }

  /** Whether each of these has a good copy of every block of the group. */
  public boolean areWhole(List<String> holders, GroupRecord group) {
    for (String holder : holders) {
      if (!roster.isWhole(holder, group)) {
        return false;
      }
    }
    return true;
  }

  /** Whether one of these only comes and goes, so that its copies can't be relied on. */
  public boolean hasUnsteady(List<String> holders) {
    return holders.stream().anyMatch(roster::isUnsteady);
  }

  /** Whether the joiner lacks only blocks of which no live worker has a good copy. */
  public boolean joinerHasAllThatIsLeft(GroupRecord group) {
    String joiner = group.getJoining();
    CopyCounts counts = counts(group);
    Predicate<Keepers> hasOther =
        keepers -> keepers.readable().stream().anyMatch(each -> !each.getName().equals(joiner));
    return roster.hasChecked(joiner, group)
        && counts.all().anyMatch(hasOther)
        && roster.damagedBlocks(joiner, group).stream().map(counts::keepersOf).noneMatch(hasOther);
  }

  /** Whether some block of the group has one good copy at most. */
  public boolean isUrgent(GroupRecord group) {
    if (group.getLiveBlocks() == 0) {
      return false;
    }
    if (areWhole(group.getHoldersList(), group)) {
      return machines(group.getHoldersList()) <= 1;
    }
    return counts(group).fewest() <= 1;
  }

  public CopyCounts counts(int id) {
    GroupRecord group = topology.findGroup(id);
    return counts(group == null ? GroupRecord.getDefaultInstance() : group);
  }

  /** The good copies that the group's blocks have at this moment. */
  public CopyCounts counts(GroupRecord group) {
    int parts = Math.max(1, group.getParts());
    List<List<CopyCounts.Copy>> byPart = new ArrayList<>();
    IntStream.range(0, parts).forEach(_ -> byPart.add(new ArrayList<>()));
    for (String source : serving(group)) {
      Map<Integer, Set<Long>> lacking = new HashMap<>();
      for (long block : roster.damagedBlocks(source, group)) {
        lacking.computeIfAbsent(GroupParts.of(block, parts), _ -> new HashSet<>()).add(block);
      }
      WorkerInfo worker = topology.info(source);
      boolean dependable = roster.isDependable(source);
      for (int part = 0; part < parts; part++) {
        byPart
            .get(part)
            .add(new CopyCounts.Copy(worker, dependable, lacking.getOrDefault(part, Set.of())));
      }
    }
    for (StandIn standIn : group.getStandInsList()) {
      String name = standIn.getWorker();
      roster
          .copyOf(standIn, group)
          .map(
              copy ->
                  new CopyCounts.Copy(
                      topology.info(name), roster.isDependable(name), copy.lacking()))
          .ifPresent(byPart.get(standIn.getPart())::add);
    }
    return new CopyCounts(byPart, roster.prospects());
  }

  /** What these workers would be worth if each had a good copy of a block. */
  public Keepers asKeepers(List<WorkerInfo> workers) {
    List<WorkerInfo> dependable =
        workers.stream().filter(worker -> roster.isDependable(worker.getName())).toList();
    return new Keepers(workers, dependable, roster.prospects());
  }

  /** Whether a worker has a missing block of a group that it is not in. */
  public boolean hasStrayOfMissingBlock() {
    return topology.workers().stream()
        .map(WorkerInfo::getName)
        .filter(roster::isWorking)
        .anyMatch(
            name ->
                roster.strayBlocks(name).values().stream()
                    .flatMap(List::stream)
                    .anyMatch(block -> isOnlyOutside(block, name)));
  }

  private boolean isOnlyOutside(long block, String worker) {
    GroupRecord group = topology.findGroup(Frames.group(block));
    return group != null
        && !Topology.members(group).contains(worker)
        && counts(group).of(block) == 0
        && Topology.sources(group).stream().allMatch(name -> isKnownToLack(name, block, group));
  }

  private boolean isKnownToLack(String source, long block, GroupRecord group) {
    return roster.isWorking(source)
        ? roster.damagedBlocks(source, group).contains(block)
        : !roster.mayBeBackSoon(source);
  }

  /** Whether the workers in service make a second rack possible. */
  public boolean mustSpanRacks() {
    return roster.prospects().twoRacks();
  }

  /** See {@link HealthCount}. */
  public Health health(LongPredicate hasLiveBytes) {
    return HealthCount.of(topology, roster, hasLiveBytes);
  }

  public long machines(List<String> workers) {
    return Keepers.machines(infos(workers));
  }

  public long racks(List<String> workers) {
    return Keepers.racks(infos(workers));
  }

  public List<WorkerInfo> infos(List<String> workers) {
    List<WorkerInfo> infos = new ArrayList<>(workers.size());
    workers.forEach(worker -> infos.add(topology.info(worker)));
    return infos;
  }

  /** The sources that bytes of the group can be read from now. */
  public List<String> serving(GroupRecord group) {
    return Topology.sources(group).stream().filter(name -> roster.serves(name, group)).toList();
  }
}

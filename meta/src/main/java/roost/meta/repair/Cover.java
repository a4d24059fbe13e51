package roost.meta.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.meta.blocks.Topology;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.Keepers;
import roost.meta.liveness.Roster;
import roost.meta.stored.GroupRecord;
import roost.wire.GroupParts;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/**
 * What stand-ins do for one group at one moment: which parts lack one, and which are being filled.
 * A group that has none is taken as one part.
 */
final class Cover {
  final GroupRecord group;
  final CopyCounts counts;
  final int fewestCopies;
  final boolean isSpread;

  private final Round round;
  private final Roster roster;
  private final Set<Long> awaited;
  private final int absentHolders;
  private final List<List<StandIn>> byPart = new ArrayList<>();

  /** Stand-ins fetch whole parts for the {@code absentHolders}, and else only awaited blocks. */
  Cover(Round round, GroupRecord group, int absentHolders, Set<Long> awaited) {
    this.round = round;
    this.group = group;
    this.absentHolders = absentHolders;
    this.awaited = awaited;
    roster = round.roster;
    counts = round.copies.counts(group);
    fewestCopies = counts.fewest();
    isSpread = counts.all().allMatch(Keepers::isSpread);
    IntStream.range(0, counts.parts()).forEach(_ -> byPart.add(new ArrayList<>()));
    group.getStandInsList().forEach(standIn -> byPart.get(standIn.getPart()).add(standIn));
  }

  List<StandIn> standInsOf(int part) {
    return byPart.get(part);
  }

  /** Whether the part's stand-ins are to fetch each block that lacks a copy or a rack. */
  boolean isToBeFilled(int part) {
    return absentHolders > 0
        && counts.in(part).anyMatch(keepers -> !keepers.isMissing() && !keepers.isSpread());
  }

  /** Whether a stand-in is on its way to giving a part another copy. */
  boolean isFilling(StandIn standIn) {
    WorkerInfo worker = round.topology.info(standIn.getWorker());
    return isToBeFilled(standIn.getPart())
        && isSound(standIn.getWorker())
        && roster
            .copyOf(standIn, group)
            .map(
                copy ->
                    copy.lacking().stream()
                        .anyMatch(block -> counts.keepersOf(block).gainsBy(worker)))
            .orElse(true);
  }

  boolean isAnyFilling() {
    return group.getStandInsList().stream().anyMatch(this::isFilling);
  }

  /** The parts that need another stand-in. They get one at a time, so last copies go first. */
  List<Integer> unfilledParts() {
    return IntStream.range(0, counts.parts())
        .filter(this::isToBeFilled)
        .filter(part -> lacksStandIns(part) || lacksRack(part))
        .filter(part -> standInsOf(part).stream().noneMatch(this::isFilling))
        .boxed()
        .toList();
  }

  /** One may have been chosen on the machine of a member that was away, and adds no copy now. */
  private boolean lacksStandIns(int part) {
    List<String> machinesOfHolders =
        group.getHoldersList().stream()
            .filter(holder -> roster.isWhole(holder, group))
            .map(holder -> round.topology.info(holder).getMachine())
            .toList();
    return standInsOf(part).stream()
            .map(StandIn::getWorker)
            .filter(name -> isSound(name) || isExcused(name))
            .map(name -> round.topology.info(name).getMachine())
            .filter(machine -> !machinesOfHolders.contains(machine))
            .distinct()
            .count()
        < absentHolders;
  }

  /** Whether it would stay in one rack even with the members that are away for a moment. */
  private boolean lacksRack(int part) {
    List<WorkerInfo> expected = new ArrayList<>(soonToKeepPart(part));
    Stream.concat(
            group.getHoldersList().stream(), standInsOf(part).stream().map(StandIn::getWorker))
        .filter(roster::mayBeBackSoon)
        .map(round.topology::info)
        .forEach(expected::add);
    return round.copies.mustSpanRacks() && Keepers.racks(expected) == 1;
  }

  private boolean isExcused(String member) {
    return !roster.isWorking(member) && roster.isExcused(member);
  }

  /** The awaited blocks that won't be secure even when all who are fetching them have them. */
  List<Long> unprovidedBlocks() {
    return awaited.stream()
        .filter(block -> counts.of(block) > 0 && !counts.keepersOf(block).isSecure())
        .filter(block -> !round.copies.asKeepers(soonToKeep(block)).isSecure())
        .toList();
  }

  /** The workers that have the block, or will soon. */
  List<WorkerInfo> soonToKeep(long block) {
    List<WorkerInfo> keepers = new ArrayList<>(counts.keepersOf(block).readable());
    keepers.addAll(fetchingIn(GroupParts.of(block, counts.parts())));
    return keepers;
  }

  /** The workers that have the part, or will soon. */
  List<WorkerInfo> soonToKeepPart(int part) {
    List<WorkerInfo> keepers = new ArrayList<>(counts.usualKeepersIn(part).readable());
    keepers.removeIf(keeper -> round.isFarBehind(keeper.getName(), group));
    keepers.addAll(fetchingIn(part));
    return keepers.stream().distinct().toList();
  }

  private List<WorkerInfo> fetchingIn(int part) {
    List<String> names = new ArrayList<>();
    Topology.sources(group).stream()
        .filter(name -> isSound(name) && !round.isFarBehind(name, group))
        .forEach(names::add);
    standInsOf(part).stream().map(StandIn::getWorker).filter(this::isSound).forEach(names::add);
    return names.stream().map(round.topology::info).toList();
  }

  private boolean isSound(String member) {
    return roster.isWorking(member) && !roster.isUnsteady(member) && !roster.isStuck(member, group);
  }
}

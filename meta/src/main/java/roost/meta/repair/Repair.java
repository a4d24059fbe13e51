package roost.meta.repair;

import static java.util.Comparator.comparingLong;
import static roost.meta.placement.Candidates.inRackOf;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.meta.blocks.Topology;
import roost.meta.cluster.Trust;
import roost.meta.liveness.Copies;
import roost.meta.liveness.Roster;
import roost.meta.placement.Candidates;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.health.RackOutages;
import roost.wire.health.Status;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/**
 * Moves the groups that have lost a holder or their spread. A new leader goes on from the log
 * alone. A holder that lacks bytes mends itself, and needs no move while it makes progress. Where
 * either would take long, {@link StandIns} make the missing copies first.
 *
 * <p>A holder leaves only in a swap, and stays as a standby while any block lacks three other
 * copies.
 */
public final class Repair {
  /**
   * Groups that one worker copies at once. Last copies get as many again, and awaited ones need
   * none.
   */
  public static final int MOVES_PER_TARGET = 4;

  /** While a cluster starts, a group with one live holder is no emergency. */
  private static final long LONGEST_START_MILLIS = 15_000;

  private final Round round;
  private final Topology topology;
  private final Roster roster;
  private final Copies copies;
  private final RepairLoad load;
  private final Spreading spreading;
  private final SecondRacks secondRacks;
  private final StandIns standIns;
  private final Strays strays;

  /** The workers that repair may use, if they have room. */
  private final Candidates usable;

  private final Set<String> vanishedRacks;
  private final AwaitedBlocks awaited;
  private final Map<String, Integer> groupsByTarget = new HashMap<>();

  /** Of the groups that have stand-ins, or may need some. */
  private final Map<Integer, Cover> covers = new HashMap<>();

  private final Set<Integer> lackingJoiners = new HashSet<>();

  Repair(Round round, AwaitedBlocks awaited, Trust trust) {
    this.awaited = awaited;
    this.round = round;
    topology = round.topology;
    roster = round.roster;
    copies = round.copies;
    load = new RepairLoad(topology, roster);
    spreading = new Spreading(round, load);
    usable =
        new Candidates(List.copyOf(topology.workers()))
            .require(
                worker ->
                    roster.isWorking(worker.getName()) && roster.isInService(worker.getName()))
            .require(worker -> !roster.isUnsteady(worker.getName()))
            .prefer(worker -> !roster.cutOff().contains(worker.getName()));
    secondRacks = new SecondRacks(round, usable.workers());
    standIns = new StandIns(round, load, usable);
    strays = new Strays(round, trust, group -> standIns.partsFor(group, covers.size() + 1));
    vanishedRacks =
        topology.workers().stream()
            .filter(
                worker -> roster.isLive(worker.getName()) || !topology.isRetired(worker.getName()))
            .collect(Collectors.groupingBy(WorkerInfo::getRack))
            .entrySet()
            .stream()
            .filter(rack -> rack.getValue().size() >= RackOutages.FEWEST_WORKERS)
            .filter(rack -> rack.getValue().stream().noneMatch(w -> roster.isLive(w.getName())))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
  }

  /**
   * Follows the repairs that are under way, and starts those that are due if {@code mayStart}.
   *
   * @param stuckBefore the last round's, which stand for the groups that get no search in this one
   * @return the groups that are moving for another reason, and need no repair
   */
  List<GroupRecord> plan(boolean mayStart, Agenda agenda, StuckRepairs stuckBefore) {
    List<GroupRecord> waiting = new ArrayList<>();
    List<GroupRecord> others = new ArrayList<>();

    for (GroupRecord group : agenda.next(round.doubtful())) {
      if (strays.adopt(group)) {
        continue;
      }
      Cover cover = coverOf(group);
      if (group.getStandbysCount() > 0) {
        countRest(group);
      }
      if (areStandbysDue(group) && round.releaseStandbys(group)) {
        continue;
      }
      if (group.getJoining().isEmpty()) {
        boolean waitsForStandIns = cover != null && cover.isAnyFilling() && !isHurried(group);
        if (mayStart && isDue(group) && !awaitsMember(group) && !waitsForStandIns) {
          lackingJoiners.add(group.getId());
        }
        if (mayStart && areSound(group.getHoldersList(), group)) {
          secondRacks.noteIfStuck(group);
        }
      } else if (!group.getRelieving().isEmpty() && !(mayStart && isDue(group))) {
        others.add(group);
      } else if (awaitsMember(group)) {
        countMove(group, group.getJoining());
      } else if (!follow(group)) {
        lackingJoiners.add(group.getId());
      }
      if (cover != null && !round.hasStepFor(group)) {
        standIns.follow(cover);
      }
      if (!round.hasStepFor(group)
          && (lackingJoiners.contains(group.getId()) || (mayStart && wantsStandIns(group)))) {
        waiting.add(group);
      }
    }
    startSome(waiting, agenda, stuckBefore);
    others.removeIf(round::hasStepFor);
    return others;
  }

  /** Those of this round. */
  Map<Integer, Cover> covers() {
    return covers;
  }

  private @Nullable Cover coverOf(GroupRecord group) {
    Set<Long> blocks = awaited.in(group.getId());
    List<String> lacking =
        group.getHoldersList().stream()
            .filter(holder -> round.isDoubtful(group) && !roster.isWhole(holder, group))
            .toList();
    boolean urgent = !lacking.isEmpty() && hasStarted() && copies.isUrgent(group);
    // A worker that comes and goes still serves its copies, and is simply replaced.
    long absent =
        lacking.stream()
            .filter(holder -> !roster.isUnsteady(holder))
            .filter(holder -> isLost(holder, group, urgent) || round.isFarBehind(holder, group))
            .count();
    if (group.getStandInsCount() == 0
        && (group.getLiveBlocks() == 0 || (absent == 0 && blocks.isEmpty()))) {
      return null;
    }
    Cover cover = new Cover(round, group, (int) absent, blocks);
    covers.put(group.getId(), cover);
    return cover;
  }

  private boolean wantsStandIns(GroupRecord group) {
    Cover cover = covers.get(group.getId());
    return cover != null && !awaitsMember(group) && standIns.areWanted(cover);
  }

  private void startSome(List<GroupRecord> waiting, Agenda agenda, StuckRepairs stuckBefore) {
    Set<Integer> urgent =
        waiting.stream()
            .filter(copies::isUrgent)
            .map(GroupRecord::getId)
            .collect(Collectors.toSet());
    Set<Integer> searched = agenda.toSearch(waiting, urgent, usable.workers().size());
    waiting.stream()
        .map(GroupRecord::getId)
        .filter(id -> !searched.contains(id))
        .forEach(id -> round.stuck.carryOver(id, stuckBefore));
    // So that a worker which is about to be read isn't also chosen to write.
    waiting.forEach(load::expect);
    // The small ones then fill the gaps.
    waiting.stream()
        .filter(group -> searched.contains(group.getId()))
        .sorted(
            Comparator.comparing((GroupRecord group) -> !urgent.contains(group.getId()))
                .thenComparing(comparingLong(roster::bytes).reversed()))
        .forEach(group -> start(group, urgent.contains(group.getId())));
  }

  /** A standby may have the only good copy of bytes that the holders report by their lengths. */
  private boolean areStandbysDue(GroupRecord group) {
    return group.getStandbysCount() > 0
        && group.getJoining().isEmpty()
        && (group.getLiveBlocks() == 0
            || group.getHoldersList().stream()
                .allMatch(name -> roster.hasChecked(name, group) && roster.isWhole(name, group)));
  }

  private boolean awaitsMember(GroupRecord group) {
    return Topology.members(group).stream().anyMatch(name -> roster.status(name) == Status.AWAITED);
  }

  private boolean isDue(GroupRecord group) {
    List<String> holders = group.getHoldersList();
    if (group.getLiveBlocks() == 0) {
      return false;
    }
    if (areSound(holders, group)) {
      return isBunched(group);
    }
    boolean urgent = (copies.isUrgent(group) || isHurried(group)) && hasStarted();
    return Stream.concat(
                Topology.sources(group).stream(),
                group.getStandInsList().stream().map(StandIn::getWorker))
            .anyMatch(roster::isWorking)
        && holders.stream()
            .anyMatch(holder -> isLost(holder, group, urgent) || holdsUpACommit(holder, group));
  }

  /** Without stand-ins, an awaited block gets its third copy only if the holder is replaced. */
  private boolean holdsUpACommit(String holder, GroupRecord group) {
    return round.format < GroupParts.SINCE_FORMAT
        && isHurried(group)
        && roster.inMaintenance().contains(holder)
        && !roster.isWorking(holder)
        && roster.absentMillis(holder) >= round.delayMillis;
  }

  private boolean hasStarted() {
    return roster.nowMillis() >= Math.min(round.delayMillis, LONGEST_START_MILLIS);
  }

  /** Whether somebody waits for a copy that nobody is making. If no stand-in can, a joiner must. */
  private boolean isHurried(GroupRecord group) {
    Cover cover = covers.get(group.getId());
    return cover != null && !cover.unprovidedBlocks().isEmpty();
  }

  private boolean areSound(List<String> holders, GroupRecord group) {
    return copies.areWhole(holders, group) && !copies.hasUnsteady(holders);
  }

  private boolean isHopeless(String holder, GroupRecord group) {
    return roster.isUnsteady(holder) || roster.isStuck(holder, group);
  }

  private boolean isLost(String holder, GroupRecord group, boolean urgent) {
    if (roster.isWorking(holder)) {
      return isHopeless(holder, group);
    }
    int delays = vanishedRacks.contains(topology.info(holder).getRack()) ? RackOutages.DELAYS : 1;
    return !roster.isExcused(holder)
        && (urgent || roster.absentMillis(holder) >= delays * round.delayMillis);
  }

  private boolean isBunched(GroupRecord group) {
    return copies.machines(group.getHoldersList()) < Frames.COPIES || secondRacks.canTake(group);
  }

  /** Looks after a move. Returns false if it needs another target. */
  private boolean follow(GroupRecord group) {
    String joiner = group.getJoining();
    List<String> holders = group.getHoldersList();
    if (group.getLiveBlocks() == 0
        || (areSound(holders, group)
            && (!isBunched(group) || round.joinsMaintenance(joiner, holders)))) {
      round.cancel(group);
    } else if (!round.swapIfJoined(group, () -> leaver(group, List.of(joiner)))
        && !swapsWithoutLostBlocks(group)
        && !swapsWithWhatFits(group)) {
      if (!roster.isWorking(joiner) || round.givesUpJoiner(group)) {
        return false;
      }
      countMove(group, joiner);
    }
    return true;
  }

  /** A block that no live worker has must not keep the others from their third copy. */
  private boolean swapsWithoutLostBlocks(GroupRecord group) {
    if (round.hasSource(group)) {
      return false;
    }
    String leaver = leaver(group, List.of(group.getJoining()));
    return isLost(leaver, group, false)
        && round.swapInPartIf(copies::joinerHasAllThatIsLeft, group, leaver);
  }

  /** The blocks that a full joiner has got count as copies only once it is a source. */
  private boolean swapsWithWhatFits(GroupRecord group) {
    String joiner = group.getJoining();
    return roster.lacksRoomForRest(joiner, group)
        && Shortfall.worstOf(group, round).isPresent()
        && round.swapInPartIf(
            moving -> roster.hasChecked(joiner, moving), group, leaver(group, List.of(joiner)));
  }

  /** A holder that came in with a part of the group is as busy as a joiner, and needs its room. */
  private void countRest(GroupRecord group) {
    for (String holder : group.getHoldersList()) {
      long lacking = roster.serves(holder, group) ? roster.damagedBytes(holder, group) : 0;
      if (lacking > 0 && !roster.isFailing(holder, group) && round.hasSource(group)) {
        round.countRepair(group, holder);
        load.add(group, holder, lacking);
      }
    }
  }

  /** A move that waits for bytes which no live holder has must not keep others waiting. */
  private void countMove(GroupRecord group, String joiner) {
    if (round.hasSource(group)) {
      round.countRepair(group, joiner);
      load.add(group, joiner);
    }
  }

  /** The holder that the group will miss least, once it has {@code joiners}. The head goes last. */
  private String leaver(GroupRecord group, List<String> joiners) {
    Map<String, List<String>> staying = new HashMap<>();
    for (String holder : group.getHoldersList()) {
      List<String> others = new ArrayList<>(group.getHoldersList());
      others.remove(holder);
      others.addAll(joiners);
      staying.put(holder, others);
    }
    return Collections.max(
        group.getHoldersList().reversed(),
        comparingLong((String holder) -> copies.machines(staying.getOrDefault(holder, joiners)))
            .thenComparing(holder -> !roster.isWorking(holder) && !roster.isExcused(holder))
            .thenComparing(holder -> isHopeless(holder, group))
            .thenComparing(holder -> !roster.isWorking(holder))
            .thenComparing(holder -> !roster.isWhole(holder, group))
            .thenComparing(holder -> copies.racks(staying.getOrDefault(holder, joiners)) > 1)
            .thenComparing(holder -> !roster.takesData(holder))
            .thenComparingLong(
                holder -> roster.isWorking(holder) ? 0 : roster.absentMillis(holder)));
  }

  private void start(GroupRecord group, boolean urgent) {
    load.stopExpecting(group);
    Cover cover = covers.get(group.getId());
    boolean hasNewStandIns =
        cover != null && wantsStandIns(group) && standIns.add(cover, urgent, covers.size());
    if (!hasNewStandIns && lackingJoiners.contains(group.getId())) {
      startJoiner(group, urgent);
    }
  }

  private void startJoiner(GroupRecord group, boolean urgent) {
    int cap = urgent ? 2 * MOVES_PER_TARGET : MOVES_PER_TARGET;
    Optional<WorkerInfo> target =
        targetFor(group, urgent, worker -> isHurried(group) || round.movesTo(worker) < cap);
    if (target.isPresent()) {
      round.countRepair(group, target.get().getName());
      load.add(group, target.get().getName());
      round.start(group, target.get().getName(), "");
    } else if (!group.getJoining().isEmpty() && !mayGetThrough(group.getJoining(), group)) {
      // One that only stalls stays until there is a better, and may yet get through.
      round.cancel(group);
    }
  }

  private boolean mayGetThrough(String joiner, GroupRecord group) {
    return roster.takesData(joiner) && !roster.lacksRoomForRest(joiner, group);
  }

  private boolean fits(GroupRecord group, WorkerInfo target, boolean urgent) {
    String name = target.getName();
    long bytes = round.bytesToCopy(group, name);
    boolean hasItAll = bytes == 0 && group.getStandbysList().contains(name);
    return (hasItAll || roster.space.repairRoom(name, urgent) - load.writesOf(target) >= bytes)
        && round.mayTryAgain(target);
  }

  /**
   * Of the workers that the group fits on, and that have not failed lately: keeps two racks, then
   * copies inside a rack. Only a last copy won't wait for such a target.
   */
  private Optional<WorkerInfo> targetFor(
      GroupRecord group, boolean urgent, Predicate<WorkerInfo> hasSlot) {
    List<String> holders = group.getHoldersList();
    String leaving = leaver(group, List.of());
    List<WorkerInfo> staying =
        holders.stream().filter(name -> !name.equals(leaving)).map(topology::info).toList();
    List<WorkerInfo> sources =
        staying.stream().filter(worker -> roster.isWorking(worker.getName())).toList();
    Candidates roomy =
        usable.require(
            worker ->
                !holders.contains(worker.getName())
                    && !worker.getName().equals(group.getJoining())
                    && fits(group, worker, urgent));
    Candidates choice = roomy.onOtherMachinesThan(staying);
    if (choice.workers().isEmpty()) {
      // The machine of a holder that is down is better than none. That holder then leaves.
      choice = roomy.onOtherMachinesThan(sources);
    }
    boolean inOneRack =
        sources.size() == 2 && sources.getFirst().getRack().equals(sources.getLast().getRack());
    Predicate<WorkerInfo> wellPlaced = inOneRack ? inRackOf(sources).negate() : inRackOf(sources);
    if (choice.workers().isEmpty() && group.getJoining().isEmpty()) {
      return spreading.nextTarget(group, usable, wellPlaced);
    }
    if (urgent) {
      choice = choice.require(hasSlot);
    }
    if (inOneRack
        && areSound(List.of(leaving), group)
        && copies.machines(holders) == Frames.COPIES) {
      // The move is only for the sake of a second rack.
      choice = choice.require(wellPlaced);
    }
    return choice
        .greatest(round::millisSinceFailure)
        .prefer(wellPlaced)
        .prefer(round::isQuick)
        .inOtherClassesThan(staying)
        .require(hasSlot)
        .least(
            load.leastBusyFirst(group)
                .thenComparingInt(round::movesTo)
                .thenComparingInt(this::groups),
            round.random);
  }

  private int groups(WorkerInfo target) {
    return groupsByTarget.computeIfAbsent(target.getName(), name -> topology.groupsOf(name).size());
  }
}

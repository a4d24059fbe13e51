package roost.meta.repair;

import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static roost.meta.placement.Candidates.inRackOf;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Copies;
import roost.meta.liveness.Roster;
import roost.meta.liveness.Roster.Status;
import roost.meta.placement.Candidates;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.GroupStep;
import roost.wire.proto.WorkerInfo;

/**
 * One round of deciding which groups change machines. It keeps nothing between rounds, so a new
 * leader goes on from the log alone. A live holder that lacks bytes mends itself, and needs no
 * move.
 *
 * <p>A holder leaves only in a swap with a joiner that has a verified copy of every live byte. So
 * no step drops the only good copy of anything, whatever silent holders may have.
 */
public final class Repair {
  /** Groups that one worker copies at once. Last copies may take as many places again. */
  public static final int MOVES_PER_TARGET = 4;

  /** A whole rack is more likely cut off than destroyed, so its groups wait this many delays. */
  public static final int RACK_OUTAGE_DELAYS = 4;

  /** Fewer silent workers than this are ordinary failures, even if they are a whole rack. */
  private static final int LEAST_RACK_OUTAGE = 3;

  /** While a cluster starts, a group with one live holder is no emergency. */
  private static final long LONGEST_START_MILLIS = 15_000;

  private final Topology topology;
  private final Roster roster;
  private final Copies copies;
  private final long delayMillis;
  private final RandomGenerator random;
  private final Candidates targets;
  private final Set<String> vanishedRacks = new HashSet<>();
  private final Map<String, Integer> movesByTarget = new HashMap<>();
  private final Map<String, Integer> groupsByTarget = new HashMap<>();
  private final List<GroupStep> steps = new ArrayList<>();

  private Repair(Topology topology, Roster roster, Duration delay, RandomGenerator random) {
    this.topology = topology;
    this.roster = roster;
    this.copies = new Copies(topology, roster);
    this.delayMillis = delay.toMillis();
    this.random = random;
    this.targets = new Candidates(roster.workersTakingData());
    topology.workers().stream()
        .collect(Collectors.groupingBy(WorkerInfo::getRack))
        .forEach(
            (rack, workers) -> {
              if (workers.size() >= LEAST_RACK_OUTAGE
                  && workers.stream().noneMatch(worker -> roster.isLive(worker.getName()))) {
                vanishedRacks.add(rack);
              }
            });
  }

  /** The steps to take now. Each names the epoch that it saw, so a stale one is skipped. */
  public static List<GroupStep> plan(
      Topology topology, Roster roster, Duration delay, RandomGenerator random) {
    return new Repair(topology, roster, delay, random).plan();
  }

  private List<GroupStep> plan() {
    List<GroupRecord> waiting = new ArrayList<>();
    for (GroupRecord group : topology.groups()) {
      if (Topology.members(group).stream()
          .anyMatch(name -> roster.status(name) == Status.AWAITED)) {
        countMove(group);
      } else if (group.getJoining().isEmpty() ? isDue(group) : !follow(group)) {
        waiting.add(group);
      }
    }
    waiting.stream().filter(copies::isUrgent).forEach(group -> start(group, true));
    waiting.stream().filter(group -> !copies.isUrgent(group)).forEach(group -> start(group, false));
    return steps;
  }

  private boolean isDue(GroupRecord group) {
    List<String> holders = group.getHoldersList();
    if (group.getLiveBlocks() == 0 || holders.stream().noneMatch(roster::isLive)) {
      return false;
    }
    if (holders.stream().allMatch(holder -> copies.isWhole(holder, group))) {
      return isBunched(holders);
    }
    boolean urgent =
        copies.isUrgent(group) && roster.nowMillis() >= Math.min(delayMillis, LONGEST_START_MILLIS);
    return holders.stream().anyMatch(holder -> isLost(holder, group, urgent));
  }

  private boolean isLost(String holder, GroupRecord group, boolean urgent) {
    if (roster.isLive(holder)) {
      return !roster.takesData(holder) && !copies.isWhole(holder, group);
    }
    int delays = vanishedRacks.contains(topology.info(holder).getRack()) ? RACK_OUTAGE_DELAYS : 1;
    return urgent || roster.quietMillis(holder) >= delays * delayMillis;
  }

  private boolean isBunched(List<String> holders) {
    return copies.machines(holders) < Groups.COPIES || copies.racks(holders) == 1;
  }

  /** Looks after a move. Returns false if it needs another target. */
  private boolean follow(GroupRecord group) {
    String joiner = group.getJoining();
    // Read before the report, so that a restart in between voids the swap.
    long incarnation = roster.incarnation(joiner);
    List<String> holders = group.getHoldersList();
    if (group.getLiveBlocks() == 0
        || (holders.stream().allMatch(holder -> copies.isWhole(holder, group))
            && !isBunched(holders))) {
      steps.add(step(group).build());
    } else if (roster.isLive(joiner)
        && roster.hasJoined(group)
        && roster.damagedBlocks(joiner, group).isEmpty()) {
      String leaving = leaver(group, List.of(joiner));
      steps.add(
          step(group).setJoining(joiner).setLeaving(leaving).setIncarnation(incarnation).build());
    } else if (roster.takesData(joiner)) {
      countMove(group);
    } else {
      return false;
    }
    return true;
  }

  /** A move that waits for bytes which no live holder has must not keep others waiting. */
  private void countMove(GroupRecord group) {
    if (!group.getJoining().isEmpty()
        && group.getHoldersList().stream().anyMatch(holder -> copies.isWhole(holder, group))) {
      movesByTarget.merge(group.getJoining(), 1, Integer::sum);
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
            .thenComparing(holder -> !roster.isLive(holder))
            .thenComparing(holder -> !copies.isWhole(holder, group))
            .thenComparing(holder -> copies.racks(staying.getOrDefault(holder, joiners)) > 1)
            .thenComparing(holder -> !roster.takesData(holder))
            .thenComparingLong(holder -> roster.isLive(holder) ? 0 : roster.quietMillis(holder)));
  }

  private void start(GroupRecord group, boolean urgent) {
    int cap = urgent ? 2 * MOVES_PER_TARGET : MOVES_PER_TARGET;
    Optional<WorkerInfo> target =
        targetsFor(group, urgent, worker -> moves(worker) < cap)
            .least(comparingInt(this::moves).thenComparingInt(this::groups), random);
    if (target.isPresent()) {
      movesByTarget.merge(target.get().getName(), 1, Integer::sum);
      steps.add(step(group).setJoining(target.get().getName()).build());
    } else if (!group.getJoining().isEmpty()) {
      steps.add(step(group).build());
    }
  }

  /** Keeps two racks, then copies inside a rack. Only a last copy won't wait for such a target. */
  private Candidates targetsFor(GroupRecord group, boolean urgent, Predicate<WorkerInfo> hasRoom) {
    List<String> holders = group.getHoldersList();
    String leaving = leaver(group, List.of());
    List<WorkerInfo> staying =
        holders.stream().filter(name -> !name.equals(leaving)).map(topology::info).toList();
    List<WorkerInfo> sources =
        staying.stream().filter(worker -> roster.isLive(worker.getName())).toList();
    Candidates choice =
        targets.onOtherMachinesThan(staying).require(worker -> !holders.contains(worker.getName()));
    if (urgent) {
      choice = choice.require(hasRoom);
    }
    Predicate<WorkerInfo> near = inRackOf(sources);
    if (sources.size() < 2 || !sources.getFirst().getRack().equals(sources.getLast().getRack())) {
      choice = choice.prefer(near);
    } else if (copies.isWhole(leaving, group) && copies.machines(holders) == Groups.COPIES) {
      // The move is only for the sake of a second rack.
      choice = choice.require(near.negate());
    } else {
      choice = choice.prefer(near.negate());
    }
    return choice.require(hasRoom);
  }

  private int moves(WorkerInfo target) {
    return movesByTarget.getOrDefault(target.getName(), 0);
  }

  private int groups(WorkerInfo target) {
    return groupsByTarget.computeIfAbsent(target.getName(), name -> topology.groupsOf(name).size());
  }

  private static GroupStep.Builder step(GroupRecord group) {
    return GroupStep.newBuilder().setGroup(group.getId()).setEpoch(group.getEpoch());
  }
}

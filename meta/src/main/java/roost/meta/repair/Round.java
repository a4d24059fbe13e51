package roost.meta.repair;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Copies;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.Keepers;
import roost.meta.liveness.Roster;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.GroupStep;
import roost.wire.proto.StandIn;
import roost.wire.proto.StandInChange;
import roost.wire.proto.WorkerInfo;

/**
 * One round of decisions about moves: the steps so far, and which workers they keep busy. It makes
 * every step, and none that takes a worker out of a group unless {@link Keepers#canSpare} agrees.
 */
final class Round {
  final Topology topology;
  final Roster roster;
  final Copies copies;
  final long delayMillis;
  final RandomGenerator random;
  final Sizes sizes;

  /** The cluster's active format. */
  final int format;

  /** Each names the epoch that it saw, so a stale one is skipped. */
  final List<GroupStep> steps = new ArrayList<>();

  final StuckRepairs stuck = new StuckRepairs();

  int repairing;
  int draining;
  int rebalancing;

  private final FailedTargets failedTargets;
  private final Map<String, Integer> movesByTarget = new HashMap<>();

  private final Set<String> busyWithRepair = new HashSet<>();
  private final Set<Integer> stepped = new HashSet<>();
  private final Map<Integer, GroupRecord> doubtful = new HashMap<>();
  private final Set<Integer> repaired = new HashSet<>();

  Round(
      Topology topology,
      Roster roster,
      long delayMillis,
      Sizes sizes,
      int format,
      FailedTargets failedTargets,
      RandomGenerator random) {
    this.failedTargets = failedTargets;
    this.topology = topology;
    this.roster = roster;
    this.copies = new Copies(topology, roster);
    this.delayMillis = delayMillis;
    this.random = random;
    this.sizes = sizes;
    this.format = format;
    for (WorkerInfo worker : topology.workers()) {
      if (!roster.seemsWell(worker.getName())) {
        topology.groupsOf(worker.getName()).forEach(group -> doubtful.put(group.getId(), group));
      }
    }
  }

  /** False if all its workers seemed well, which spares looking each of them up. */
  boolean isDoubtful(GroupRecord group) {
    return doubtful.containsKey(group.getId());
  }

  Collection<GroupRecord> doubtful() {
    return doubtful.values();
  }

  /** {@code relieving} is empty for a repair, which picks its leaver at the swap. */
  void start(GroupRecord group, String joiner, String relieving) {
    take(group, GroupStep.newBuilder().setJoining(joiner).setRelieving(relieving));
  }

  void cancel(GroupRecord group) {
    take(group, GroupStep.newBuilder());
  }

  /**
   * Ends a move if its joiner has verified every live byte. A leaver that is still needed stands
   * by.
   */
  boolean swapIfJoined(GroupRecord group, Supplier<String> leaver) {
    // Read before the report, so that a restart in between voids the swap.
    long incarnation = roster.incarnation(group.getJoining());
    if (!roster.hasJoined(group)) {
      return false;
    }
    String leaving = leaver.get();
    // The joiner may have been counted already, as a stand-in or a standby.
    boolean canGo =
        canSpare(group.toBuilder().addStandbys(group.getJoining()).build(), List.of(leaving));
    take(group, swap(group, leaving, incarnation).setKeepLeaver(!canGo));
    return true;
  }

  /** Ends a move if it can get no further. The leaver may have the rest, so it stands by. */
  boolean swapInPartIf(Predicate<GroupRecord> getsNoFurther, GroupRecord group, String leaver) {
    long incarnation = roster.incarnation(group.getJoining());
    if (!getsNoFurther.test(group)) {
      return false;
    }
    take(group, swap(group, leaver, incarnation).setKeepLeaver(true));
    return true;
  }

  private static GroupStep.Builder swap(GroupRecord group, String leaver, long incarnation) {
    return GroupStep.newBuilder()
        .setJoining(group.getJoining())
        .setLeaving(leaver)
        .setIncarnation(incarnation);
  }

  /** Returns false if some block still needs them. */
  boolean releaseStandbys(GroupRecord group) {
    if (!canSpare(group, group.getStandbysList())) {
      return false;
    }
    take(group, GroupStep.newBuilder().setReleaseStandbys(true));
    return true;
  }

  private boolean canSpare(GroupRecord group, List<String> leavers) {
    return group.getLiveBlocks() == 0 || copies.counts(group).canSpare(copies.infos(leavers));
  }

  void addStandIns(GroupRecord group, int parts, List<StandIn> added) {
    StandInChange.Builder change = StandInChange.newBuilder().setParts(parts).addAllAdd(added);
    take(group, GroupStep.newBuilder().setStandIns(change));
  }

  /** The same for workers that have copies already. */
  void adoptStandIns(GroupRecord group, int parts, List<StandIn> added) {
    StandInChange.Builder change = StandInChange.newBuilder().setParts(parts).addAllAdd(added);
    change.setHaveCopies(format >= Strays.DRAINING_SINCE_FORMAT);
    take(group, GroupStep.newBuilder().setStandIns(change));
  }

  /** Lets one go from each part that can spare one, the latest first. Returns whether any does. */
  boolean dropStandIns(GroupRecord group, CopyCounts counts) {
    StandInChange.Builder change = StandInChange.newBuilder().setParts(group.getParts());
    Set<Integer> thinned = new HashSet<>();
    for (StandIn standIn : group.getStandInsList().reversed()) {
      List<WorkerInfo> leaver = List.of(topology.info(standIn.getWorker()));
      if (group.getLiveBlocks() == 0
          || (counts.in(standIn.getPart()).allMatch(keepers -> keepers.canSpare(leaver))
              && thinned.add(standIn.getPart()))) {
        change.addDrop(standIn);
      }
    }
    if (change.getDropCount() > 0) {
      take(group, GroupStep.newBuilder().setStandIns(change));
    }
    return change.getDropCount() > 0;
  }

  boolean hasStepFor(GroupRecord group) {
    return stepped.contains(group.getId());
  }

  private void take(GroupRecord group, GroupStep.Builder step) {
    stepped.add(group.getId());
    steps.add(step.setGroup(group.getId()).setEpoch(group.getEpoch()).build());
  }

  void countRepair(GroupRecord group, String joiner) {
    movesByTarget.merge(joiner, 1, Integer::sum);
    countBusy(group, joiner);
  }

  /** They take no slots, since a part is small and each disk has its own queue of repairs. */
  void countStandIns(GroupRecord group, List<StandIn> filling) {
    filling.forEach(standIn -> countBusy(group, standIn.getWorker()));
  }

  private void countBusy(GroupRecord group, String target) {
    repairing += repaired.add(group.getId()) ? 1 : 0;
    busyWithRepair.add(target);
    busyWithRepair.addAll(group.getHoldersList());
  }

  /** Whether a holder lacks some of the group, and more than a part's worth in all. */
  boolean isFarBehind(String holder, GroupRecord group) {
    return roster.isWorking(holder)
        && roster.backlogBytes(holder) > sizes.partBytes()
        && !roster.isWhole(holder, group);
  }

  void countRelief(String joiner, String relieved) {
    if (topology.draining().contains(relieved)) {
      draining++;
    } else {
      rebalancing++;
    }
    movesByTarget.merge(joiner, 1, Integer::sum);
  }

  long bytesToCopy(GroupRecord group, String target) {
    return group.getStandbysList().contains(target) && roster.serves(target, group)
        ? roster.damagedBytes(target, group)
        : Math.max(0, roster.bytes(group) - bytesKept(group, target) - bytesInParts(group, target));
  }

  /** About what a worker has of the group as a stand-in. */
  long bytesInParts(GroupRecord group, String worker) {
    long bytes = 0;
    for (StandIn standIn : group.getStandInsList()) {
      if (standIn.getWorker().equals(worker)) {
        long usual = roster.bytes(group) / group.getParts();
        bytes +=
            roster
                .copyOf(standIn, group)
                .map(copy -> Math.max(0, usual - copy.lackingBytes()))
                .orElse(0L);
      }
    }
    return bytes;
  }

  /**
   * The share of the group's bytes that a worker outside it keeps: it frees those only once the
   * repair is over. If that share is too hopeful, the joiner stops before its disk is full.
   */
  long bytesKept(GroupRecord group, String target) {
    long kept = roster.strayBlocks(target).getOrDefault(group.getId(), List.of()).size();

    long blocks = Math.max(1, group.getLiveBlocks());
    return kept == 0 ? 0 : roster.bytes(group) / blocks * Math.min(kept, blocks);
  }

  int movesTo(WorkerInfo target) {
    return movesByTarget.getOrDefault(target.getName(), 0);
  }

  /** Whether a move that is no repair may start to this worker. */
  boolean hasSlot(WorkerInfo target) {
    String name = target.getName();
    return movesTo(target) < Repair.MOVES_PER_TARGET
        && !busyWithRepair.contains(name)
        && !roster.isUnsteady(name)
        && !isResting(name);
  }

  /** A nearly full joiner is dropped at its first failure, and must not come straight back. */
  boolean mayTryAgain(WorkerInfo target) {
    return roster.space.hasRoom(target.getName()) || !isResting(target.getName());
  }

  private boolean isResting(String target) {
    return failedTargets.isResting(target, roster.nowMillis());
  }

  /** Whether the group's joiner gets nowhere. If so, later moves avoid it for a while. */
  boolean givesUpJoiner(GroupRecord group) {
    String joiner = group.getJoining();
    boolean hopeless =
        roster.isStuck(joiner, group)
            || roster.isUnsteady(joiner)
            || (roster.isFailing(joiner, group) && roster.cutOff().contains(joiner));
    if (hopeless) {
      failedTargets.add(joiner, roster.nowMillis());
    }
    return hopeless;
  }

  /** The greatest value if the worker has not failed as a joiner lately. */
  long millisSinceFailure(WorkerInfo target) {
    return failedTargets.millisSince(target.getName(), roster.nowMillis());
  }

  boolean isQuick(WorkerInfo target) {
    return !roster.isSlow(target.getName());
  }

  /**
   * Whether a swap could give the group a second holder that may stop. The check that allowed both
   * can't have seen a move that was still on its way into the log.
   */
  boolean joinsMaintenance(String joiner, List<String> staying) {
    Set<String> stopping = roster.inMaintenance();
    return stopping.contains(joiner) && !Collections.disjoint(stopping, staying);
  }

  boolean repairNeedsAny(List<String> workers) {
    return !Collections.disjoint(busyWithRepair, workers);
  }

  boolean isAtRest(GroupRecord group) {
    return Topology.isSettled(group) && !stepped.contains(group.getId());
  }

  boolean hasSource(GroupRecord group) {
    return Topology.sources(group).stream().anyMatch(source -> roster.isWhole(source, group))
        || (group.getStandInsCount() > 0 && copies.counts(group).fewest() > 0);
  }
}

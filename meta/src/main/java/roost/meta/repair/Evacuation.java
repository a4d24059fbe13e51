package roost.meta.repair;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import roost.meta.blocks.Topology;
import roost.meta.placement.Candidates;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.WorkerInfo;

/** Starts to move groups off draining workers, and says what stands in the way. */
final class Evacuation {
  /** Each looks at every worker. */
  private static final int MOST_SEARCHES = 50;

  private record Copy(String worker, GroupRecord group) {}

  private final Round round;
  private final Shares shares;
  private final Candidates targets;
  private final long racksInService;
  private final Map<String, String> blockers = new HashMap<>();
  private int searches;

  private Evacuation(Round round, Shares shares) {
    this.round = round;
    this.shares = shares;
    targets = new Candidates(round.roster.workersTakingData());
    racksInService =
        round.topology.workers().stream()
            .filter(worker -> !worker.getDraining())
            .map(WorkerInfo::getRack)
            .distinct()
            .count();
  }

  /** Returns a blocker for each draining worker that has one. */
  static Map<String, String> plan(Round round, Shares shares) {
    List<Copy> left = new ArrayList<>();
    for (String worker : new TreeSet<>(round.topology.draining())) {
      round.topology.groupsOf(worker).stream()
          .filter(group -> group.getLiveBlocks() > 0)
          .forEach(group -> left.add(new Copy(worker, group)));
    }
    // So that those which can't move don't use up every round's searches.
    Collections.shuffle(left, round.random);
    Evacuation evacuation = new Evacuation(round, shares);
    left.forEach(copy -> evacuation.move(copy.worker, copy.group));
    evacuation.replaceCutOffHolders();
    return evacuation.blockers;
  }

  /**
   * Repair leaves a holder that is cut off in place, since it has lost nothing. But its copies
   * don't count, so a draining worker that has left the holders could not give up its own.
   */
  private void replaceCutOffHolders() {
    if (round.roster.cutOff().isEmpty()) {
      return;
    }
    List<Copy> awaited = new ArrayList<>();
    Set<Integer> kept = groupsKeptByLeavers();
    for (String holder : new TreeSet<>(round.roster.cutOff())) {
      round.topology.groupsOf(holder).stream()
          .filter(group -> kept.contains(group.getId()) && group.getLiveBlocks() > 0)
          .filter(group -> group.getHoldersList().contains(holder))
          .forEach(group -> awaited.add(new Copy(holder, group)));
    }
    Collections.shuffle(awaited, round.random);
    Candidates dependable = targets.require(target -> round.roster.isDependable(target.getName()));
    for (Copy copy : awaited) {
      GroupRecord group = copy.group;
      List<String> staying = Relief.without(copy.worker, group);
      if (group.getJoining().isEmpty()
          && !round.hasStepFor(group)
          && round.copies.areWhole(staying, group)
          && !round.repairNeedsAny(Topology.members(group))
          && searches++ < MOST_SEARCHES) {
        search(copy.worker, group, staying, dependable);
      }
    }
  }

  /** Those of which a draining worker has copies without being a holder. */
  private Set<Integer> groupsKeptByLeavers() {
    Set<Integer> kept = new HashSet<>();
    for (String worker : round.topology.draining()) {
      Set<Integer> own = new HashSet<>(round.roster.groupsOnDisks(worker).orElse(List.of()));
      for (GroupRecord group : round.topology.groupsOf(worker)) {
        if (group.getHoldersList().contains(worker)) {
          own.remove(group.getId());
        } else {
          own.add(group.getId());
        }
      }
      kept.addAll(own);
    }
    return kept;
  }

  private void move(String leaver, GroupRecord group) {
    List<String> staying = Relief.without(leaver, group);
    List<String> needed = new ArrayList<>(staying);
    if (!group.getJoining().isEmpty() && !round.roster.isLive(group.getJoining())) {
      needed.add(group.getJoining());
    }
    for (String worker : needed) {
      if (!round.roster.isWhole(worker, group)) {
        String trouble = round.roster.isLive(worker) ? "lacks some of it" : "is silent";
        block(leaver, group, "waits for %s, which %s".formatted(worker, trouble));
        return;
      }
    }
    if (!round.isAtRest(group) && !holdsUpStandbys(leaver, group)) {
      if (group.getJoining().isEmpty() && group.getStandbysList().contains(leaver)) {
        block(leaver, group, "waits for three verified copies on steady workers, in two racks");
      }
      return;
    }
    if (round.repairNeedsAny(Topology.members(group))) {
      block(leaver, group, "waits for repairs to end");
    } else if (searches++ < MOST_SEARCHES) {
      search(leaver, group, staying, targets);
    }
  }

  /** Standbys stay while a holder's copy doesn't count, so that holder can't wait for them. */
  private boolean holdsUpStandbys(String leaver, GroupRecord group) {
    return group.getHoldersList().contains(leaver)
        && !round.roster.isDependable(leaver)
        && group.getJoining().isEmpty()
        && group.getStandInsCount() == 0
        && !round.hasStepFor(group);
  }

  private void search(String leaver, GroupRecord group, List<String> staying, Candidates among) {
    ToLongFunction<WorkerInfo> racks =
        target -> round.copies.racks(new Relief(group, leaver, target.getName()).outcome());
    Candidates roomy =
        among
            .onOtherMachinesThan(staying.stream().map(round.topology::info).toList())
            .require(target -> shares.fits(group, target.getName()));
    Candidates spread =
        roomy
            .require(target -> racks.applyAsLong(target) >= Math.min(2, racksInService))
            .greatest(round::millisSinceFailure)
            .prefer(target -> round.roster.isDependable(target.getName()))
            .prefer(target -> racks.applyAsLong(target) == 2)
            .prefer(round::isQuick)
            .inOtherClassesThan(staying.stream().map(round.topology::info).toList());
    if (spread.workers().isEmpty()) {
      String where = roomy.workers().isEmpty() ? "on a third machine" : "in a second rack";
      block(
          leaver,
          group,
          "needs a live worker %s with %,d MiB free"
              .formatted(where, (shares.bytes(group) + round.roster.space.reserveBytes()) >> 20));
    }
    spread
        .require(round::hasSlot)
        .least(comparingDouble(this::fill), round.random)
        .ifPresent(target -> new Relief(group, leaver, target.getName()).start(round, shares));
  }

  private double fill(WorkerInfo target) {
    return Objects.requireNonNull(shares.of(target.getName())).fill();
  }

  /** Keeps one reason, and the same in each round, whatever the order of the groups. */
  private void block(String leaver, GroupRecord group, String reason) {
    blockers.merge(
        leaver,
        "group " + group.getId() + " " + reason,
        (one, other) -> one.compareTo(other) < 0 ? one : other);
  }
}

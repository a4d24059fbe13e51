package roost.meta.repair;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Comeback;
import roost.meta.liveness.Copies;
import roost.meta.liveness.LogFacts;
import roost.meta.liveness.Roster;
import roost.meta.stored.GroupRecord;
import roost.wire.GroupParts;
import roost.wire.health.Status;
import roost.wire.health.Vitals;
import roost.wire.proto.Assignment;
import roost.wire.proto.Drain;
import roost.wire.proto.GroupStep;
import roost.wire.proto.WorkerList;

/**
 * Decides which groups change machines, for one leader: repairs first, then drains, then
 * rebalancing. Not thread-safe.
 */
public final class Moves {
  /** Choosing by load adds up every group, and nothing but repair is in a hurry. */
  private static final long BETWEEN_CHOICES_MILLIS = 1000;

  /**
   * While no data is being drained or evened out, a large cluster's balance is checked less often.
   */
  private static final int GROUPS_WEIGHED_PER_MILLI = 2;

  /** While some is, adding the groups up takes the same share of the time at any size. */
  private static final int TIMES_AS_OFTEN_WHILE_MOVING = 4;

  private final Topology topology;
  private final Roster roster;
  private final Copies copies;
  private final long delayMillis;
  private final Sizes sizes;
  private final RandomGenerator random;
  private final Comeback comeback;
  private final Rebalancing rebalancing;
  private final FailedTargets failedTargets;
  private final Agenda agenda;
  private final AwaitedBlocks awaited = new AwaitedBlocks();
  private Round last;
  private Map<Integer, Cover> covers = Map.of();
  private Map<String, String> drainBlockers = Map.of();
  private long nextBalanceMillis;
  private long nextChoiceMillis;

  public Moves(
      Topology topology, Roster roster, Duration delay, Sizes sizes, RandomGenerator random) {
    this.topology = topology;
    this.roster = roster;
    this.random = random;
    this.sizes = sizes;
    copies = new Copies(topology, roster);
    delayMillis = delay.toMillis();
    comeback = new Comeback(topology, roster, delayMillis);
    rebalancing = new Rebalancing(sizes.blockBytes());
    failedTargets = new FailedTargets(delayMillis);
    agenda = new Agenda(topology);
    last = new Round(topology, roster, delayMillis, sizes, 0, failedTargets, random);
  }

  /** See {@link AwaitedBlocks}. */
  public void hurry(long block) {
    awaited.add(block, roster.nowMillis());
  }

  public boolean isHurried(int group) {
    return !awaited.in(group).isEmpty();
  }

  /** What a member is told of its group. Its stand-ins are judged as of the last round. */
  public Assignment.Builder assignment(String member, GroupRecord group) {
    Assignment.Builder assignment =
        Assignment.newBuilder()
            .setGroup(group.getId())
            .setEpoch(group.getEpoch())
            .setRevision(group.getRevision());
    Set<Long> blocks = awaited.in(group.getId());
    Cover cover = group.getStandInsCount() == 0 ? null : covers.get(group.getId());
    if (cover == null || cover.group.getParts() != group.getParts()) {
      boolean lacksAny =
          !blocks.isEmpty()
              && Topology.sources(group).contains(member)
              && !roster.isWhole(member, group);
      if (lacksAny) {
        assignment.addAllAwaited(blocks);
      }
      // The proof that lets standbys go must not hold up other groups' repairs.
      boolean onlyProves =
          group.getStandbysCount() > 0
              && group.getJoining().isEmpty()
              && copies.areWhole(group.getHoldersList(), group);
      return assignment.setUrgent(isUrgent(group)).setCovered(onlyProves);
    }
    List<Integer> parts = Topology.partsOf(member, group);
    boolean mendsItself =
        Topology.sources(group).contains(member)
            && !roster.isWhole(member, group)
            && !last.isFarBehind(member, group);
    blocks.stream()
        .filter(block -> mendsItself || parts.contains(GroupParts.of(block, group.getParts())))
        .forEach(assignment::addAwaited);
    return assignment
        .setUrgent(cover.fewestCopies <= 1 && mayBeUrgent(group))
        .setCovered(cover.isSpread)
        .setFillsParts(parts.stream().anyMatch(cover::isToBeFilled));
  }

  /** The steps to take now. */
  public List<GroupStep> plan(LogFacts log) {
    comeback.look();
    Round round =
        new Round(topology, roster, delayMillis, sizes, log.format(), failedTargets, random);
    awaited.expire(roster.nowMillis());
    Repair repair = new Repair(round, awaited, log.trust());
    for (GroupRecord group : repair.plan(!comeback.isUnderWay(), agenda, last.stuck)) {
      Relief.underWayIn(group).follow(round);
    }
    if (roster.nowMillis() >= nextChoiceMillis
        && !comeback.isUnderWay()
        && !roster.awaitsAny(Vitals.FIRST_CONTACT_MILLIS)) {
      nextChoiceMillis =
          roster.nowMillis()
              + Math.max(
                  BETWEEN_CHOICES_MILLIS, betweenBalancesMillis() / TIMES_AS_OFTEN_WHILE_MOVING);
      if (roster.nowMillis() >= nextBalanceMillis || isRelieving(round)) {
        startReliefs(round);
      }
    }
    last = round;
    covers = repair.covers();
    return round.steps;
  }

  private boolean isRelieving(Round round) {
    return round.rebalancing > 0
        || rebalancing.unevenBytes() > 0
        || topology.draining().stream().anyMatch(roster::holdsData);
  }

  private void startReliefs(Round round) {
    Shares shares = new Shares(round);
    drainBlockers = Evacuation.plan(round, shares);
    rebalancing.plan(round, shares);
    nextBalanceMillis = roster.nowMillis() + betweenBalancesMillis();
  }

  private long betweenBalancesMillis() {
    return topology.groups().size() / GROUPS_WEIGHED_PER_MILLI;
  }

  /** Whether a group's repair may take more than its usual share. */
  private boolean isUrgent(GroupRecord group) {
    return last.isDoubtful(group) && copies.isUrgent(group) && mayBeUrgent(group);
  }

  /**
   * Holders that have yet to report are no reason: each change of the answer sends all three for a
   * manifest.
   */
  private boolean mayBeUrgent(GroupRecord group) {
    return !comeback.isUnderWay()
        && group.getHoldersList().stream()
            .noneMatch(holder -> roster.status(holder) == Status.AWAITED);
  }

  /** The moves under way, as of the last round. */
  public WorkerList.Builder summary() {
    return WorkerList.newBuilder()
        .setRepairing(last.repairing)
        .setDraining(last.draining)
        .setRebalancing(last.rebalancing)
        .setUnevenBytes(rebalancing.unevenBytes())
        .setRepairObstacle(repairObstacle());
  }

  /** Why some repair found no target in the last round. Empty if all did. */
  public String repairObstacle() {
    return last.stuck.describe();
  }

  /** See {@link RoomNeeds#of}. */
  public Optional<RoomNeeds> roomNeeds() {
    return RoomNeeds.of(last, sizes.blockBytes());
  }

  /** How far a draining worker's data has gone. */
  public Drain.Builder drainOf(String worker) {
    List<GroupRecord> left =
        topology.groupsOf(worker).stream().filter(group -> group.getLiveBlocks() > 0).toList();
    String blocker =
        comeback.isUnderWay()
            ? "waits while many workers come back"
            : drainBlockers.getOrDefault(worker, "");
    return Drain.newBuilder()
        .setSince(topology.worker(worker).getDrainingSince())
        .setGroupsLeft(left.size())
        .setBytesLeft(left.stream().mapToLong(roster::bytes).sum())
        .setBlocker(left.isEmpty() ? "" : blocker);
  }
}

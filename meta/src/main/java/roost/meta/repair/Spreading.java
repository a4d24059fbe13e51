package roost.meta.repair;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import roost.meta.liveness.Roster;
import roost.meta.placement.Candidates;
import roost.meta.repair.RoomNeeds.Need;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.WorkerInfo;

/**
 * Repairs a group that fits on no one worker, by sharing its blocks out among several.
 *
 * <p>A joiner copies what it has room for, the blocks with the fewest copies first. It then takes
 * the place of a holder, which stays as a standby, and the next joiner goes on. The parts stay
 * until three holders are whole. See journal/repair-without-room.md.
 */
final class Spreading {
  /** A reader may have to ask each source for a block. */
  private static final int MOST_STANDBYS = 12;

  private final Round round;
  private final Roster roster;
  private final RepairLoad load;

  Spreading(Round round, RepairLoad load) {
    this.round = round;
    this.load = load;
    roster = round.roster;
  }

  /**
   * The worker to take the next part, among {@code targets}. If the repair is stuck, notes why.
   *
   * <p>A part fills its worker, so it begins only if the rest fits too, or to save a last copy.
   */
  Optional<WorkerInfo> nextTarget(
      GroupRecord group, Candidates targets, Predicate<WorkerInfo> wellPlaced) {
    Shortfall shortfall = Shortfall.worstOf(group, round).orElse(null);
    if (shortfall == null) {
      return Optional.empty();
    }
    List<String> sources = round.copies.serving(group);
    Candidates outsiders =
        targets
            .onOtherMachinesThan(sources.stream().map(round.topology::info).toList())
            .require(worker -> !group.getHoldersList().contains(worker.getName()));
    ToLongFunction<WorkerInfo> room =
        worker -> roster.space.repairRoom(worker.getName(), shortfall.hasLastCopy());
    Candidates useful =
        outsiders.require(worker -> room.applyAsLong(worker) >= shortfall.leastBytes());
    int parts = Math.max(0, MOST_STANDBYS - group.getStandbysCount());
    long together =
        useful.workers().stream()
            .map(room::applyAsLong)
            .sorted(Comparator.reverseOrder())
            .limit(parts)
            .reduce(0L, Long::sum);
    if (together < Math.max(1, shortfall.hasLastCopy() ? 0 : shortfall.bytes())) {
      List<String> names = outsiders.workers().stream().map(WorkerInfo::getName).toList();
      noteStuck(group, new Need(shortfall, names, parts), sources);
      return Optional.empty();
    }
    // How much room a move leaves is known only once it has ended.
    Predicate<WorkerInfo> idle = worker -> load.writesOf(worker) == 0;
    if (!shortfall.hasLastCopy() && !useful.workers().stream().allMatch(idle)) {
      return Optional.empty();
    }
    return useful
        .require(idle.and(round::mayTryAgain))
        .greatest(round::millisSinceFailure)
        .prefer(wellPlaced)
        .least(Comparator.comparingLong(room).reversed(), round.random);
  }

  private void noteStuck(GroupRecord group, Need outside, List<String> sources) {
    if (outside.workers().isEmpty()) {
      round.stuck.lacksMachine(group.getId());
    } else {
      round.stuck.lacksRoom(outside);
    }
    for (String source : sources) {
      if (roster.lacksRoomForRest(source, group)) {
        Shortfall.at(source, group, round)
            .ifPresent(own -> round.stuck.lacksRoom(new Need(own, List.of(source), 1)));
      }
    }
  }
}

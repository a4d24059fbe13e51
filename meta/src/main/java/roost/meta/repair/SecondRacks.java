package roost.meta.repair;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.meta.repair.RoomNeeds.Need;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.proto.WorkerInfo;

/** Tells whether a worker of another rack has room for a group that lies in one. */
final class SecondRacks {
  private record Outside(List<String> workers, long mostRoom) {}

  private final Round round;
  private final List<WorkerInfo> usable;
  private final Map<String, Outside> byRack = new HashMap<>();

  SecondRacks(Round round, List<WorkerInfo> usable) {
    this.round = round;
    this.usable = usable;
  }

  /** A joiner's room shrinks as it copies, so it counts whatever is left. */
  boolean canTake(GroupRecord group) {
    Outside outside = outside(group);
    return round.copies.racks(group.getHoldersList()) == 1
        && !outside.workers.isEmpty()
        && (hasRoom(outside, group) || outside.workers.contains(group.getJoining()));
  }

  /** A former holder keeps its copies while they are its rack's only ones, and needs no more. */
  private boolean hasRoom(Outside outside, GroupRecord group) {
    return outside.mostRoom >= round.roster.bytes(group)
        || outside.workers.stream()
            .filter(name -> round.bytesKept(group, name) > 0)
            .anyMatch(
                name ->
                    round.roster.space.repairRoom(name, false) >= round.bytesToCopy(group, name));
  }

  /** For a group with three sound copies. */
  void noteIfStuck(GroupRecord group) {
    if (group.getLiveBlocks() == 0 || round.copies.racks(group.getHoldersList()) > 1) {
      return;
    }
    Outside outside = outside(group);
    long bytes = round.roster.bytes(group);
    if (!outside.workers.isEmpty() && !hasRoom(outside, group)) {
      Shortfall all =
          new Shortfall(
              group.getId(), _ -> true, Frames.COPIES, bytes, bytes / group.getLiveBlocks());
      round.stuck.lacksRoom(new Need(all, outside.workers, 1));
    }
  }

  private Outside outside(GroupRecord group) {
    return byRack.computeIfAbsent(
        round.topology.info(group.getHolders(0)).getRack(), this::outside);
  }

  private Outside outside(String rack) {
    List<String> workers =
        usable.stream()
            .filter(worker -> !worker.getRack().equals(rack))
            .map(WorkerInfo::getName)
            .toList();
    return new Outside(
        workers,
        workers.stream()
            .mapToLong(name -> round.roster.space.repairRoom(name, false))
            .max()
            .orElse(0));
  }
}

package roost.meta.repair;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.meta.repair.RoomNeeds.Need;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
import roost.wire.proto.WorkerInfo;

/** Notes the groups that stay in one rack because no worker of another has room for them. */
final class SecondRacks {
  private record Outside(List<String> workers, long mostRoom) {}

  private final Round round;
  private final List<WorkerInfo> usable;
  private final Map<String, Outside> byRack = new HashMap<>();

  SecondRacks(Round round, List<WorkerInfo> usable) {
    this.round = round;
    this.usable = usable;
  }

  /** For a group with three sound copies. */
  void noteIfStuck(GroupRecord group) {
    if (group.getLiveBlocks() == 0 || round.copies.racks(group.getHoldersList()) > 1) {
      return;
    }
    Outside outside =
        byRack.computeIfAbsent(round.topology.info(group.getHolders(0)).getRack(), this::outside);
    long bytes = round.roster.bytes(group);
    if (!outside.workers.isEmpty() && outside.mostRoom < bytes) {
      Shortfall all =
          new Shortfall(
              group.getId(), _ -> true, Frames.COPIES, bytes, bytes / group.getLiveBlocks());
      round.stuck.lacksRoom(new Need(all, outside.workers, 1));
    }
  }

  private Outside outside(String rack) {
    List<String> workers =
        usable.stream()
            .filter(worker -> !worker.getRack().equals(rack))
            .map(WorkerInfo::getName)
            .toList();
    return new Outside(
        workers,
        workers.stream().mapToLong(name -> round.roster.repairRoom(name, false)).max().orElse(0));
  }
}

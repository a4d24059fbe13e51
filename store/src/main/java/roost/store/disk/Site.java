package roost.store.disk;

import roost.throttle.Throttle;
import roost.wire.WorkerFolder;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.WorkerInfo;

/** The worker that a part of the store runs on: its labels, its folder and its disk. */
public record Site(WorkerInfo self, WorkerFolder folder, Disk disk, Throttle throttle) {
  public boolean is(WorkerInfo worker) {
    return worker.getName().equals(self.getName());
  }

  public boolean holds(GroupLocation location) {
    return location.getHoldersList().stream().anyMatch(this::is);
  }

  public GroupLocation withoutSelf(GroupLocation location) {
    return location.toBuilder()
        .clearHolders()
        .addAllHolders(location.getHoldersList().stream().filter(holder -> !is(holder)).toList())
        .build();
  }

  public boolean isAcrossRacksFrom(String rack) {
    return Throttle.crossesRacks(self.getRack(), rack);
  }

  /** A request that this worker makes for a stored range. */
  public ReadRequest.Builder request(long block, long offset, long end) {
    return ReadRequest.newBuilder()
        .setBlock(block)
        .setOffset(offset)
        .setStoredLength(end - offset)
        .setRack(self.getRack())
        .setMachine(self.getMachine());
  }
}

package roost.meta.leader;

import java.util.UUID;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Derived;
import roost.meta.liveness.Roster;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/**
 * The list of workers that every client and worker keeps asking for. It is built once for all of
 * them, and sent only to those whose version is out of date. Not thread-safe.
 */
final class PeerList {
  private final Topology topology;
  private final Roster roster;
  private final long blockSize;
  private final Derived<WorkerList> current;

  PeerList(Topology topology, Roster roster, long blockSize) {
    this.topology = topology;
    this.roster = roster;
    this.blockSize = blockSize;
    current = new Derived<>(roster, this::build);
  }

  /** Has only its version, if that is the known one. */
  WorkerList since(long knownVersion) {
    WorkerList list = current.get();
    return list.getVersion() == knownVersion
        ? WorkerList.newBuilder().setVersion(knownVersion).build()
        : list;
  }

  private WorkerList build() {
    WorkerList.Builder list = WorkerList.newBuilder().setBlockSize(blockSize);
    for (WorkerInfo worker : topology.workers()) {
      String name = worker.getName();
      list.addWorkers(
          WorkerState.newBuilder()
              .setWorker(roster.withHints(worker))
              .setFull(roster.isLive(name) && !roster.space.hasRoom(name))
              .setInMaintenance(roster.inMaintenance().contains(name))
              .setHung(roster.isHung(name))
              .setUnsteady(roster.isUnsteady(name)));
    }
    // A digest means the same to every leader. This half of one is never 0.
    long digest = UUID.nameUUIDFromBytes(list.build().toByteArray()).getLeastSignificantBits();
    return list.setVersion(digest).build();
  }
}

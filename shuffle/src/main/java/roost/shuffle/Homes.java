package roost.shuffle;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerInfo;

/**
 * Where a job's reducers are expected to run, as one worker sees it. Never changed once made.
 *
 * @param here the partitions whose home is this worker
 * @param others the other homes' partitions
 * @param mate keeps what this worker makes for partitions that would otherwise stay on its machine
 */
record Homes(BitSet here, Map<WorkerInfo, BitSet> others, @Nullable WorkerInfo mate) {
  static final Homes NONE = new Homes(new BitSet(), Map.of(), null);

  static Homes of(List<PartitionHome> homes, WorkerInfo self) {
    BitSet here = new BitSet();
    Map<WorkerInfo, BitSet> others = new LinkedHashMap<>();
    WorkerInfo mate = null;
    for (PartitionHome home : homes) {
      BitSet partitions = new BitSet();
      home.getPartitionsList().forEach(partitions::set);
      if (home.getWorker().getName().equals(self.getName())) {
        here = partitions;
        mate = home.hasMate() ? home.getMate() : null;
      } else {
        others.put(home.getWorker(), partitions);
      }
    }
    return new Homes(here, others, mate);
  }

  /** Splits partitions by their home, leaving out those whose home is here. */
  Map<WorkerInfo, BitSet> split(BitSet partitions) {
    Map<WorkerInfo, BitSet> shares = new LinkedHashMap<>();
    others.forEach(
        (home, owned) -> {
          if (owned.intersects(partitions)) {
            BitSet share = (BitSet) owned.clone();
            share.and(partitions);
            shares.put(home, share);
          }
        });
    return shares;
  }

  /** Where this worker's own output goes, so that all of it is on a second machine. */
  Map<WorkerInfo, BitSet> destinations(String ownMachine) {
    Map<WorkerInfo, BitSet> destinations = new LinkedHashMap<>(others);
    if (mate != null) {
      BitSet forMate = (BitSet) here.clone();
      others.forEach(
          (home, owned) -> {
            if (home.equals(mate) || home.getMachine().equals(ownMachine)) {
              forMate.or(owned);
            }
          });
      destinations.put(mate, forMate);
    }
    destinations.values().removeIf(BitSet::isEmpty);
    return destinations;
  }
}

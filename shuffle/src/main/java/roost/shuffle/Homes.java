package roost.shuffle;

import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerInfo;

/**
 * Where a job's reducers are expected to run, as one worker sees it. Never changed once made.
 *
 * @param here the partitions whose home is this worker
 * @param others the other homes' partitions
 * @param mate keeps what this worker makes for partitions that would otherwise stay on its machine
 * @param secondMate the mate's mate, if the three are on three machines of one rack
 */
record Homes(
    BitSet here,
    Map<WorkerInfo, BitSet> others,
    @Nullable WorkerInfo mate,
    @Nullable WorkerInfo secondMate) {
  static final Homes NONE = new Homes(new BitSet(), Map.of(), null, null);

  private static final int WIDE = 64;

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
    if (here.isEmpty() && others.size() >= WIDE) {
      mate = neighbour(others.keySet(), self);
    }
    return new Homes(here, others, mate, secondMate(homes, self, mate));
  }

  /** The scheduler names mates only for homes. This choice stands until that neighbour is lost. */
  private static @Nullable WorkerInfo neighbour(Set<WorkerInfo> homes, WorkerInfo self) {
    return homes.stream()
        .filter(home -> home.getRack().equals(self.getRack()))
        .filter(home -> !home.getMachine().equals(self.getMachine()))
        .max(Comparator.comparingLong(home -> affinity(self, home)))
        .orElse(null);
  }

  private static long affinity(WorkerInfo self, WorkerInfo home) {
    return new SplittableRandom((self.getName() + "/" + home.getName()).hashCode()).nextLong();
  }

  /** Whether a connection between each pair of workers is a cost worth avoiding. */
  boolean isWide() {
    return others.size() >= WIDE;
  }

  boolean hasMateIn(String rack) {
    return mate != null && mate.getRack().equals(rack);
  }

  private static @Nullable WorkerInfo secondMate(
      List<PartitionHome> homes, WorkerInfo self, @Nullable WorkerInfo mate) {
    return homes.stream()
        .filter(home -> home.getWorker().equals(mate) && home.hasMate())
        .filter(home -> home.getWorker().getRack().equals(self.getRack()))
        .map(PartitionHome::getMate)
        .filter(second -> second.getRack().equals(self.getRack()))
        .filter(second -> !second.getMachine().equals(self.getMachine()))
        .findFirst()
        .orElse(null);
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

  /**
   * Where third copies go, none of which leaves the rack. The mate gets what it lacks, and the
   * second mate what only the mate has.
   */
  Map<WorkerInfo, BitSet> spareDestinations(WorkerInfo self) {
    Map<WorkerInfo, BitSet> spares = new LinkedHashMap<>();
    if (hasMateIn(self.getRack())) {
      BitSet atMate = destinations(self.getMachine()).getOrDefault(mate, new BitSet());
      BitSet rest = new BitSet();
      others.values().forEach(rest::or);
      rest.andNot(atMate);
      spares.put(mate, rest);
      if (secondMate != null) {
        spares.put(secondMate, atMate);
      }
    }
    spares.values().removeIf(BitSet::isEmpty);
    return spares;
  }
}

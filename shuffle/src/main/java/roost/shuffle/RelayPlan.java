package roost.shuffle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import roost.shuffle.held.OutputId;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.WorkerInfo;

/**
 * Decides who relays a small shuffle for whom. Each home has one relay among the homes of every
 * other rack, by its place in its own rack, so a loss changes little elsewhere. All workers work it
 * out alike from the list of homes. Immutable.
 */
final class RelayPlan {
  /** Below this, a connection costs more than passing a pair's bytes through a third worker. */
  static final long SMALL_PAIR_BYTES = 64 << 10;

  static final int FEWEST_SOURCES = 8;

  private static final Comparator<WorkerInfo> BY_NAME = Comparator.comparing(WorkerInfo::getName);

  private final WorkerInfo self;
  private final List<PartitionHome> homes;
  private final Map<String, List<WorkerInfo>> homesByRack = new HashMap<>();

  RelayPlan(WorkerInfo self, List<PartitionHome> homes) {
    this.self = self;
    this.homes = homes;
    for (PartitionHome home : homes) {
      WorkerInfo worker = home.getWorker();
      homesByRack.computeIfAbsent(worker.getRack(), _ -> new ArrayList<>()).add(worker);
    }
    homesByRack.values().forEach(rack -> rack.sort(BY_NAME));
  }

  /** For each relay that is worth asking, the outputs on each source in its rack. */
  Map<WorkerInfo, Map<WorkerInfo, List<OutputId>>> toAsk(MapOutputs outputs) {
    int place = placeOf(self);
    long pairs = (long) homes.size() * outputs.getWorkersCount();
    Map<WorkerInfo, Map<WorkerInfo, List<OutputId>>> byRelay = new LinkedHashMap<>();
    if (place < 0 || outputs.getBytes() == 0 || outputs.getBytes() >= pairs * SMALL_PAIR_BYTES) {
      return byRelay;
    }
    for (int map = 0; map < outputs.getSourcesCount(); map++) {
      WorkerInfo source =
          outputs.getSources(map) < 0 ? self : outputs.getWorkers(outputs.getSources(map));
      List<WorkerInfo> relays = homesByRack.get(source.getRack());
      if (relays != null && !source.getRack().equals(self.getRack())) {
        byRelay
            .computeIfAbsent(relays.get(place % relays.size()), _ -> new LinkedHashMap<>())
            .computeIfAbsent(source, _ -> new ArrayList<>())
            .add(new OutputId(map, outputs.getMapDigests(map)));
      }
    }
    byRelay.values().removeIf(sources -> sources.size() < FEWEST_SOURCES);
    return byRelay;
  }

  /** The partitions of the homes whose relay this worker is. */
  BitSet relayed() {
    List<WorkerInfo> relays = homesByRack.getOrDefault(self.getRack(), List.of());
    BitSet partitions = new BitSet();
    int own = placeOf(self);
    for (PartitionHome home : homes) {
      WorkerInfo worker = home.getWorker();
      boolean elsewhere = !worker.getRack().equals(self.getRack());
      if (own >= 0 && elsewhere && placeOf(worker) % relays.size() == own) {
        home.getPartitionsList().forEach(partitions::set);
      }
    }
    return partitions;
  }

  /** Among the homes of its rack; negative if it is no home. */
  private int placeOf(WorkerInfo worker) {
    return Collections.binarySearch(
        homesByRack.getOrDefault(worker.getRack(), List.of()), worker, BY_NAME);
  }
}

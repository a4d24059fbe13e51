package roost.store.cache;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.WorkerInfo;

/**
 * Who caches a chunk, as a pure function of the live workers, so that they agree without talking.
 *
 * <p>In a rack, the owner is chosen by rendezvous hash. Across racks, each chunk spreads down its
 * own binary tree from the racks that hold a copy, so that every uplink sends about what it takes.
 */
final class CacheOwners {
  private static final int FAN_OUT = 2;

  private final Map<String, List<WorkerInfo>> workersByRack;

  CacheOwners(List<WorkerInfo> workers) {
    workersByRack =
        workers.stream()
            .filter(worker -> !worker.getSilent())
            .collect(groupingBy(WorkerInfo::getRack));
  }

  /** The rack's workers: the chunk's owner, then who stands in for it, and so on. */
  Stream<WorkerInfo> owners(Chunk chunk, String rack) {
    return workersByRack.getOrDefault(rack, List.of()).stream()
        .sorted(Comparator.comparingLong(worker -> chunk.rank(worker.getName())));
  }

  int workersIn(String rack) {
    return workersByRack.getOrDefault(rack, List.of()).size();
  }

  /** The racks that lie between this one and a copy, nearest first. None if it has a copy. */
  List<String> ancestors(Chunk chunk, String rack, GroupLocation location) {
    List<String> roots =
        inRankOrder(
            chunk,
            location.getHoldersList().stream()
                .filter(holder -> !holder.getSilent())
                .map(WorkerInfo::getRack));
    // A parent always ranks before its child, so workers whose lists differ still form no cycle.
    List<String> others =
        inRankOrder(chunk, workersByRack.keySet().stream().filter(other -> !roots.contains(other)));
    int place = others.indexOf(rack);
    List<String> ancestors = new ArrayList<>();
    if (place >= 0 && !roots.isEmpty()) {
      while (place >= FAN_OUT) {
        place = place / FAN_OUT - 1;
        ancestors.add(others.get(place));
      }
      ancestors.add(roots.get(place % roots.size()));
    }
    return ancestors;
  }

  private static List<String> inRankOrder(Chunk chunk, Stream<String> racks) {
    return racks.distinct().sorted(Comparator.comparingLong(chunk::rank)).toList();
  }
}

package roost.scheduler.core.shuffle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import roost.wire.Layout;

/**
 * Which partitions each reduce reads, and which reduces read each partition. A follow-up reads one
 * of thousands, so only those that a reduce reads are named.
 */
record Overlaps(
    List<List<Integer>> partitionsByReduce, Map<Integer, List<Integer>> reducesByPartition) {
  static final Overlaps NONE = new Overlaps(List.of(), Map.of());

  static Overlaps of(Layout layout, int reduces) {
    List<List<Integer>> partitions =
        IntStream.range(0, reduces).mapToObj(layout::partitionsOf).toList();
    Map<Integer, List<Integer>> readers = new HashMap<>();
    for (int reduce = 0; reduce < reduces; reduce++) {
      for (int partition : partitions.get(reduce)) {
        readers.computeIfAbsent(partition, _ -> new ArrayList<>(1)).add(reduce);
      }
    }
    return new Overlaps(partitions, readers);
  }
}

package roost.scheduler.core.shuffle;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import roost.wire.Layout;

/** Which partitions each reduce reads, and which reduces read each partition but the notices'. */
record Overlaps(List<List<Integer>> partitionsByReduce, List<List<Integer>> reducesByPartition) {
  static final Overlaps NONE = new Overlaps(List.of(), List.of());

  static Overlaps of(Layout layout, int reduces) {
    List<List<Integer>> partitions =
        IntStream.range(0, reduces).mapToObj(layout::partitionsOf).toList();
    List<List<Integer>> readers = new ArrayList<>();
    IntStream.range(0, layout.notices()).forEach(_ -> readers.add(new ArrayList<>(1)));
    for (int reduce = 0; reduce < reduces; reduce++) {
      for (int partition : partitions.get(reduce)) {
        readers.get(partition).add(reduce);
      }
    }
    return new Overlaps(partitions, readers);
  }
}

package roost.shuffle;

import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Says which of a job's pieces will be read together, so that a spill lays them side by side.
 * Thread-safe.
 *
 * <p>A partition whose home is here has a shelf to itself, for its reducer. All of another home's
 * partitions share one, since they leave in one stream. What this worker's maps made lies apart
 * from what it received, which a push would have to skip.
 */
final class Shelves {
  private volatile int[] byPartition = {};

  void arrange(Homes homes, int partitions) {
    int[] shelves = IntStream.range(0, partitions).toArray();
    for (BitSet owned : homes.others().values()) {
      int first = owned.nextSetBit(0);
      owned.stream().forEach(partition -> shelves[partition] = first);
    }
    byPartition = shelves;
  }

  int forReceived(int partition) {
    int[] shelves = byPartition;
    return partition < shelves.length ? shelves[partition] : partition;
  }

  int forMade(int partition) {
    return ~forReceived(partition);
  }
}

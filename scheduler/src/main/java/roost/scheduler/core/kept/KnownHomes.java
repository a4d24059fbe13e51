package roost.scheduler.core.kept;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import roost.scheduler.core.workers.Worker;

/**
 * Where earlier follow-ups found the partitions of kept shuffles, so that the next need not ask
 * every worker. It is only a hint: the home still has to say that it has them.
 */
public final class KnownHomes {
  private static final int MOST_BASES = 32;

  /** A kept shuffle, as one night left it. */
  record Base(long layout, long digest) {}

  /** A worker that had so many map outputs in a partition. */
  record Home(Worker worker, int outputs) {}

  private final SequencedMap<Base, Map<Integer, Home>> byBase = new LinkedHashMap<>();

  void remember(Base base, Map<Integer, Home> homes) {
    Map<Integer, Home> known = byBase.getOrDefault(base, new HashMap<>());
    known.putAll(homes);
    byBase.putLast(base, known);
    if (byBase.size() > MOST_BASES) {
      byBase.pollFirstEntry();
    }
  }

  /** Empty unless all are known. */
  Map<Integer, Home> of(Base base, Set<Integer> partitions) {
    Map<Integer, Home> known = byBase.getOrDefault(base, Map.of());
    Map<Integer, Home> homes = new HashMap<>();
    for (int partition : partitions) {
      Home home = known.get(partition);
      if (home == null) {
        return Map.of();
      }
      homes.put(partition, home);
    }
    return homes;
  }
}

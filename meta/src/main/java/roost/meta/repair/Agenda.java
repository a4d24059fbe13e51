package roost.meta.repair;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;

/**
 * Which groups each round of repair looks at, so that a round's work doesn't grow with the groups
 * that are well, nor with the product of workers and waiting groups. Not thread-safe.
 */
final class Agenda {
  /** A group whose workers seem well may be bunched. So all groups get a look, a few at a time. */
  private static final int SWEPT_PER_ROUND = 256;

  /** A search for a target weighs every worker, and heartbeats wait meanwhile. */
  private static final int MOST_WEIGHED_PER_ROUND = 100_000;

  private final Topology topology;

  /** For each group that waited for a target in the last round, the round of its last search. */
  private Map<Integer, Long> lastSearches = Map.of();

  private int lastSwept;
  private long rounds;

  Agenda(Topology topology) {
    this.topology = topology;
  }

  /** The groups that may need a step, in id order. */
  Collection<GroupRecord> next(Collection<GroupRecord> doubtful) {
    rounds++;
    List<GroupRecord> swept = new ArrayList<>();
    Iterator<GroupRecord> later = topology.groupsAfter(lastSwept).iterator();
    while (later.hasNext() && swept.size() < SWEPT_PER_ROUND) {
      swept.add(later.next());
    }
    lastSwept = later.hasNext() ? swept.getLast().getId() : 0;
    List<GroupRecord> waited =
        lastSearches.keySet().stream().map(topology::findGroup).filter(Objects::nonNull).toList();
    Map<Integer, GroupRecord> all = new TreeMap<>();
    for (Collection<GroupRecord> some :
        List.of(doubtful, swept, waited, topology.groups(Topology.Attention.MOVING))) {
      some.forEach(group -> all.put(group.getId(), group));
    }
    return all.values();
  }

  /** Those of the waiting groups whose turn it is to be searched for. Last copies win a tie. */
  Set<Integer> toSearch(List<GroupRecord> waiting, Set<Integer> urgent, int workers) {
    Map<Integer, Long> searches = new HashMap<>();
    waiting.forEach(
        group -> searches.put(group.getId(), lastSearches.getOrDefault(group.getId(), 0L)));
    Set<Integer> chosen =
        waiting.stream()
            .map(GroupRecord::getId)
            .sorted(
                Comparator.comparing((Integer id) -> searches.getOrDefault(id, 0L))
                    .thenComparing(id -> !urgent.contains(id)))
            .limit(Math.max(1, MOST_WEIGHED_PER_ROUND / Math.max(1, workers)))
            .collect(Collectors.toSet());
    chosen.forEach(id -> searches.put(id, rounds));
    lastSearches = searches;
    return chosen;
  }
}

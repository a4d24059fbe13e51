package roost.scheduler.core;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.wire.proto.WorkerInfo;

/**
 * Whose kept output a map may adopt. Immutable.
 *
 * @param barred those that failed to deliver what this map had adopted before
 */
public record KeptSources(Map<Integer, List<WorkerInfo>> byGroup, Set<String> barred) {
  static final KeptSources NONE = new KeptSources(Map.of(), Set.of());

  List<WorkerInfo> of(Collection<Integer> groups) {
    return groups.stream()
        .flatMap(group -> byGroup.getOrDefault(group, List.of()).stream())
        .filter(source -> !barred.contains(source.getName()))
        .distinct()
        .toList();
  }
}

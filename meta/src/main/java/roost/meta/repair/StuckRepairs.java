package roost.meta.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import roost.meta.repair.RoomNeeds.Need;

/** The repairs for which one round found no target, and why. */
final class StuckRepairs {
  private static final long MIB = 1 << 20;

  private final List<Need> needs = new ArrayList<>();
  private final Map<String, Long> keptByWorker = new HashMap<>();
  private final NavigableMap<Integer, String> reasons = new TreeMap<>();

  void lacksMachine(int group) {
    reasons.putIfAbsent(group, "needs a live worker on another machine. Start or add one");
  }

  /** {@code kept} gives the bytes of the blocks that a worker has already, outside their group. */
  void lacksRoom(Need need, ToLongFunction<String> kept) {
    needs.add(need);
    List<String> workers = need.workers();
    workers.forEach(worker -> keptByWorker.merge(worker, kept.applyAsLong(worker), Long::sum));
    reasons.put(
        need.shortfall().group(),
        "has %,d MiB to copy, and %s too little room. Free space there, or add a worker"
            .formatted(
                Math.ceilDiv(need.shortfall().bytes(), MIB),
                workers.size() == 1 ? workers.getFirst() + " has" : "the other workers have"));
  }

  List<Need> needs() {
    return needs;
  }

  /** Those on which room would help. */
  Set<String> workers() {
    return keptByWorker.keySet();
  }

  long bytesKeptOn(String worker) {
    return keptByWorker.getOrDefault(worker, 0L);
  }

  /** For operators. Empty if no repair is stuck. */
  String describe() {
    Map.Entry<Integer, String> first = reasons.firstEntry();
    if (first == null) {
      return "";
    }
    String which = reasons.size() == 1 ? "" : " for " + reasons.size() + " groups";
    return "Repair is stuck%s: group %d %s".formatted(which, first.getKey(), first.getValue());
  }
}

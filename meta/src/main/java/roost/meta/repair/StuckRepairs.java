package roost.meta.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import roost.meta.repair.RoomNeeds.Need;

/** The repairs for which one round found no target, and why. */
final class StuckRepairs {
  private static final long MIB = 1 << 20;

  private final Map<Integer, List<Need>> needsByGroup = new TreeMap<>();
  private final NavigableMap<Integer, String> reasons = new TreeMap<>();

  void lacksMachine(int group) {
    reasons.putIfAbsent(group, "needs a live worker on another machine. Start or add one");
  }

  void lacksRoom(Need need) {
    needsByGroup.computeIfAbsent(need.shortfall().group(), _ -> new ArrayList<>()).add(need);
    List<String> workers = need.workers();
    reasons.put(
        need.shortfall().group(),
        "has %,d MiB to copy, and %s too little room. Free space there, or add a worker"
            .formatted(
                Math.ceilDiv(need.shortfall().bytes(), MIB),
                workers.size() == 1 ? workers.getFirst() + " has" : "the other workers have"));
  }

  /** Takes what an earlier round found of the group, if anything. */
  void carryOver(int group, StuckRepairs earlier) {
    reasons.computeIfAbsent(group, earlier.reasons::get);
    needsByGroup.computeIfAbsent(group, earlier.needsByGroup::get);
  }

  boolean anyLacksRoom() {
    return !needsByGroup.isEmpty();
  }

  List<Need> needs() {
    return needsByGroup.values().stream().flatMap(List::stream).toList();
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

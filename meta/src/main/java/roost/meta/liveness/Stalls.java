package roost.meta.liveness;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.Mending;

/**
 * Which of one worker's copies make no progress, across its restarts. Time alone proves nothing,
 * since a repair may wait long for its share of a disk or a link. So a copy has stalled once two
 * tries, the repair delay apart, have failed with no byte gained in between.
 */
final class Stalls {
  private record Stall(long firstFailureMillis, long lastFailureMillis) {}

  private final long delayMillis;
  private Map<Integer, Mending> reports = new HashMap<>();
  private Map<Integer, Stall> stalls = new HashMap<>();

  Stalls(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  /** A new process counts from zero. */
  void restart() {
    reports = new HashMap<>();
  }

  /**
   * Takes the report of a worker that is in these groups.
   *
   * @param couldGain whether the worker lacks bytes of a group that another serves
   */
  void hear(
      List<Mending> mendings,
      List<GroupRecord> groups,
      Predicate<GroupRecord> couldGain,
      long nowMillis) {
    Map<Integer, Mending> earlier = reports;
    Map<Integer, Stall> known = stalls;
    reports = new HashMap<>();
    stalls = new HashMap<>();
    mendings.forEach(mending -> reports.put(mending.getGroup(), mending));
    for (GroupRecord group : groups) {
      Mending before = earlier.getOrDefault(group.getId(), Mending.getDefaultInstance());
      Mending now = reports.getOrDefault(group.getId(), Mending.getDefaultInstance());
      Stall stall =
          now.getGainedBytes() > before.getGainedBytes() ? null : known.get(group.getId());
      if (now.getFailures() > before.getFailures()) {
        stall = new Stall(stall == null ? nowMillis : stall.firstFailureMillis, nowMillis);
      }
      if (stall != null && couldGain.test(group)) {
        stalls.put(group.getId(), stall);
      }
    }
  }

  /** Whether a try has failed since the last gain. */
  boolean isFailing(int group) {
    return stalls.containsKey(group);
  }

  boolean hasStalled(int group) {
    Stall stall = stalls.get(group);
    return stall != null && stall.lastFailureMillis - stall.firstFailureMillis >= delayMillis;
  }
}

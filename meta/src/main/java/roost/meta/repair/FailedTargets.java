package roost.meta.repair;

import java.util.HashMap;
import java.util.Map;

/** When each worker was last given up as a joiner, so that moves try the others first. */
final class FailedTargets {
  /** Repair only prefers others, so it can afford a long memory. */
  private static final int DELAYS_REMEMBERED = 30;

  /** A drain may have no other target, and waits this long. */
  private static final int DELAYS_OF_REST = 2;

  private final long delayMillis;
  private final Map<String, Long> failures = new HashMap<>();

  FailedTargets(long delayMillis) {
    this.delayMillis = delayMillis;
  }

  void add(String worker, long nowMillis) {
    failures.values().removeIf(at -> nowMillis - at >= DELAYS_REMEMBERED * delayMillis);
    failures.put(worker, nowMillis);
  }

  /** The time since the worker's last failure, or the greatest value if none is remembered. */
  long millisSince(String worker, long nowMillis) {
    Long at = failures.get(worker);
    return at == null || nowMillis - at >= DELAYS_REMEMBERED * delayMillis
        ? Long.MAX_VALUE
        : nowMillis - at;
  }

  boolean isResting(String worker, long nowMillis) {
    return millisSince(worker, nowMillis) < DELAYS_OF_REST * delayMillis;
  }
}

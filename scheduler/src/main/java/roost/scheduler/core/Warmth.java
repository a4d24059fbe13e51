package roost.scheduler.core;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Tells a stage's first attempts on each worker from its later ones. The first may have to copy
 * references and build shared values, which can take far longer than a task.
 */
final class Warmth {
  private final Map<Worker, Long> warmSince = new LinkedHashMap<>();
  private long quickestFirstNanos = Long.MAX_VALUE;
  private double laterNanos;
  private double laterCost;

  void finished(Attempt attempt, long now) {
    long nanos = attempt.elapsed(now);
    Long since = warmSince.putIfAbsent(attempt.worker, now);
    if (since == null) {
      quickestFirstNanos = Math.min(quickestFirstNanos, nanos);
    } else if (now - nanos >= since) {
      laterNanos += (double) nanos;
      laterCost += attempt.task.cost * attempt.timedShare();
    }
  }

  Optional<Worker> first() {
    return warmSince.keySet().stream().findFirst();
  }

  boolean has(Worker worker) {
    return warmSince.containsKey(worker);
  }

  /** What a worker's first attempt takes. */
  double firstNanos(double ifUnknown) {
    return warmSince.isEmpty() ? ifUnknown : (double) quickestFirstNanos;
  }

  /** What a unit of cost takes the later ones. */
  double nanosPerCost(double ifUnknown) {
    return laterCost == 0 ? ifUnknown : laterNanos / laterCost;
  }
}

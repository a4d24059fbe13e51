package roost.scheduler.core.tasks;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import roost.scheduler.core.workers.Worker;

/**
 * Tells a phase's first attempts on each worker from its later ones. The first may have to copy
 * references and build shared values, which can take far longer than a task.
 */
public final class Warmth {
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

  public Optional<Worker> first() {
    return warmSince.keySet().stream().findFirst();
  }

  public boolean has(Worker worker) {
    return warmSince.containsKey(worker);
  }

  /** What a worker's first attempt takes. */
  public double firstNanos(double ifUnknown) {
    return warmSince.isEmpty() ? ifUnknown : (double) quickestFirstNanos;
  }

  /** What a unit of cost takes the later ones. */
  public double nanosPerCost(double ifUnknown) {
    return laterCost == 0 ? ifUnknown : laterNanos / laterCost;
  }
}

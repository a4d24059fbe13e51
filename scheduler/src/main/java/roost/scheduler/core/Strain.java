package roost.scheduler.core;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells overload from deaths. Machines die one by one, or a rack at a time. When many workers in
 * several racks fall silent together they are more likely busy, and giving them up would hand their
 * work to others that are as busy.
 */
final class Strain {
  /** How long a silence counts, and how much longer a worker may be silent under strain. */
  static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final int FEWEST_WORKERS = 8;
  private static final int FEWEST_RACKS = 4;

  private final Map<Worker, Long> overdueAt = new HashMap<>();
  private boolean high;

  void noteOverdue(Worker worker) {
    overdueAt.put(worker, worker.deadline);
  }

  /** Returns whether the strain has just become high. */
  boolean update(long now) {
    boolean before = high;
    overdueAt.values().removeIf(at -> now - at >= PATIENCE_NANOS);
    high =
        overdueAt.size() >= FEWEST_WORKERS
            && overdueAt.keySet().stream().map(Worker::rack).distinct().count() >= FEWEST_RACKS;
    return high && !before;
  }

  boolean isHigh() {
    return high;
  }
}

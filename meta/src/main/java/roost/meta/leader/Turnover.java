package roost.meta.leader;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/**
 * Says when a worker may have lost what it kept, and has since been calm for long enough to make
 * that again. Any restart counts, since it may have been on an empty disk. Not thread-safe.
 */
public final class Turnover {
  /** Half an hour by default. Repair goes first, and a worker that returns saves the work. */
  private static final int CALM_DELAYS = 15;

  private static final long ABSENT = -1;
  private static final String UNKNOWN_WORKER = "";

  private final long calmMillis;
  private Map<String, Long> incarnations = Map.of();

  /** By worker, so that one which keeps coming and going puts off no other's loss. */
  private final Map<String, Long> changedMillis = new HashMap<>();

  public Turnover(Duration repairDelay) {
    calmMillis = CALM_DELAYS * repairDelay.toMillis();
  }

  /** Counts as a change, for a loss that may be unmended though no worker shows it. */
  public void suspectALoss(long nowMillis) {
    changedMillis.putIfAbsent(UNKNOWN_WORKER, nowMillis);
  }

  /** True once for all the changes so far. */
  public boolean hasSettled(WorkerList workers, long nowMillis) {
    Map<String, Long> latest = new HashMap<>();
    for (WorkerState worker : workers.getWorkersList()) {
      String name = worker.getWorker().getName();
      boolean absent = worker.getWorker().getSilent() || worker.getDrain().getDone();
      long incarnation = absent ? ABSENT : worker.getIncarnation();
      latest.put(name, incarnation);
      if (incarnation != incarnations.getOrDefault(name, worker.getIncarnation())) {
        changedMillis.put(name, nowMillis);
      }
    }
    incarnations = latest;
    boolean settled = changedMillis.values().stream().anyMatch(at -> nowMillis - at >= calmMillis);
    if (settled) {
      changedMillis.clear();
    }
    return settled;
  }
}

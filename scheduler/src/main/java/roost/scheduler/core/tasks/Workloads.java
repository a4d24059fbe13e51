package roost.scheduler.core.tasks;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Lane;
import roost.wire.proto.AttemptId;

/** The attempts that each worker is believed to run, of all jobs. */
public final class Workloads {
  private final Map<Worker, Map<AttemptId, Attempt>> byWorker = new HashMap<>();

  /** In the order of their starts. */
  public Stream<Attempt> on(Worker worker) {
    return byId(worker).values().stream();
  }

  public @Nullable Attempt find(Worker worker, AttemptId id) {
    return byId(worker).get(id);
  }

  /** The cost that a worker's attempts in one phase still have to get through. */
  double costLeft(Worker worker, TaskSet taskSet) {
    double cost = 0;
    for (Attempt attempt : byId(worker).values()) {
      cost += attempt.taskSet.equals(taskSet) ? attempt.costLeft() : 0;
    }
    return cost;
  }

  void add(Attempt attempt, Lane lane) {
    byId(attempt.worker).put(attempt.id, attempt);
    attempt.worker.add(attempt, attempt.task.cost, lane);
  }

  void remove(Attempt attempt, long now) {
    byId(attempt.worker).remove(attempt.id);
    attempt.worker.remove(attempt, attempt.task.cost, now);
  }

  private Map<AttemptId, Attempt> byId(Worker worker) {
    return byWorker.computeIfAbsent(worker, _ -> new LinkedHashMap<>());
  }
}

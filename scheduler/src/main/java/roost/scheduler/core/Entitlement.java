package roost.scheduler.core;

import java.time.Duration;
import roost.scheduler.plan.Plan;
import roost.wire.Priorities;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Priority;

/** One job's claim to slots: its priority, its owner, and what it has had. */
final class Entitlement {
  /** A job is small until it has had this much of the slots' time. */
  private static final long ALLOWANCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Charged ahead, so that a large job is known for one before it has taken its time. */
  private static final long NANOS_PER_COST = 10;

  /** Where tasks are short, slots come free within this, and no work need be lost. */
  private static final int PATIENCE_TICKS = 10;

  final Priority priority;
  final int rank;
  final String owner;
  private long usedNanos;
  private int waitingTicks;

  Entitlement(JobRecord job, Plan plan) {
    priority = job.getSpec().getPriority();
    rank = Priorities.rank(priority);
    owner = job.getOwner();
    // A kept pipeline may need little of its input.
    if (job.getSpec().getKeptForm().isEmpty()) {
      plan.maps().forEach(map -> charge(map.cost()));
    }
  }

  void launched(Task task) {
    charge(task.cost);
  }

  private void charge(long cost) {
    use(NANOS_PER_COST * Math.min(cost, ALLOWANCE_NANOS));
  }

  void tick(int attemptsRunning, boolean hasWaitingTasks) {
    use(attemptsRunning * Event.Tick.INTERVAL.toNanos());
    waitingTicks = hasWaitingTasks ? Math.min(waitingTicks + 1, PATIENCE_TICKS) : 0;
  }

  private void use(long nanos) {
    usedNanos = Math.min(ALLOWANCE_NANOS, usedNanos + nanos);
  }

  /** The same for all jobs that are not small. */
  long usedNanos() {
    return usedNanos;
  }

  boolean isSmall() {
    return usedNanos < ALLOWANCE_NANOS;
  }

  /** Whether it has waited long enough to take slots from jobs of lower priority. */
  boolean isOverdue() {
    return waitingTicks == PATIENCE_TICKS;
  }
}

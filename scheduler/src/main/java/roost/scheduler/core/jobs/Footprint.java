package roost.scheduler.core.jobs;

import java.util.stream.Stream;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.plan.Plan;
import roost.wire.proto.GenerationSummary;

/** About what jobs take of the leader's heap, and how much of it they may have together. */
final class Footprint {
  /** Holds one job at the limits of maps and reduces. Jobs that don't fit wait for their turn. */
  static final long MOST_FOR_TASKS = 640L << 20;

  /** Past this, the job that has most fails. */
  static final long MOST_FOR_RESULTS = 256L << 20;

  private static final long BYTES_FOR_A_TASK = 500;
  private static final long BYTES_FOR_A_KEY = 80;

  /** Its key, its home, and its share of what the workers say that they have kept. */
  private static final long BYTES_FOR_A_KEPT_PARTITION = 1000;

  /** A name is in its phase's totals, and in the last report and the next. */
  private static final long COPIES_OF_A_COUNTER = 8;

  private Footprint() {}

  static long ofTasks(Plan plan) {
    long recalledKeys =
        plan.start().map(Plan.Start::summary).map(GenerationSummary::getSampledKeysCount).orElse(0);
    long keptPartitions = plan.start().map(start -> start.layout().getKeysCount()).orElse(0);
    return plan.reduces() * BYTES_FOR_A_TASK
        + keptPartitions * BYTES_FOR_A_KEPT_PARTITION
        + recalledKeys * BYTES_FOR_A_KEY
        + Stream.concat(plan.maps().stream(), plan.sample().tasks().stream())
            .mapToLong(task -> BYTES_FOR_A_TASK + task.heldBytes())
            .sum();
  }

  static long ofResults(Job job) {
    // Pieces are not known until the maps are done, so no memory was set aside for them.
    long pieces = job.tasks.joins.tasks.isEmpty() ? 0 : job.tasks.reduces.tasks.size();
    return pieces * BYTES_FOR_A_TASK
        + COPIES_OF_A_COUNTER * job.counterNames.reportBytes()
        + job.tasks.sets.stream().mapToLong(TaskSet::resultBytes).sum();
  }
}

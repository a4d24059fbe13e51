package roost.scheduler.core;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.scheduler.plan.Sample;
import roost.scheduler.plan.WeightedKeys;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.TaskResult;

/**
 * Says when a job's range boundaries can be logged, and what they are.
 *
 * <p>A plain job logs them once, from its sample. A kept pipeline logs its partitions first, which
 * may be those of an earlier job, and cuts its parts from the keys that its maps report. So its
 * parts don't depend on the sample, and a later job needs only enough of that to see that a kept
 * shuffle suits it. See journal/parts-after-maps.md.
 */
final class Ranges {
  private static final int TASKS_PER_GLANCED_TASK = 8;
  private static final int FEWEST_GLANCED_TASKS = 12;

  private final Plan plan;
  private final TaskTable tasks;
  private final KeptSurvey kept;
  private boolean glanced;

  /** The kept shuffle that a glance found to suit the job. */
  private @Nullable KeptLayout suiting;

  Ranges(Plan plan, TaskTable tasks, KeptSurvey kept) {
    this.plan = plan;
    this.tasks = tasks;
    this.kept = kept;
  }

  /** The boundaries to log now, if any. They may be worked out on any thread. */
  @Nullable Supplier<Boundaries> due(JobRecord job) {
    Boundaries logged = job.getBoundaries();
    if (logged.getUncut()) {
      return tasks.maps.complete() ? parts(logged) : null;
    }
    if (!Planner.needsBoundaries(job, reduces()) || !kept.settled()) {
      return null;
    }
    KeptLayout layout = suiting;
    if (layout != null) {
      return tasks.samples.tasks.getFirst().done() ? () -> uncut(layout) : null;
    }
    return tasks.samples.complete() ? fromSample(job.getSpec()) : null;
  }

  private Supplier<Boundaries> fromSample(JobSpec spec) {
    List<TaskResult> results = tasks.samples.results();
    Supplier<List<ByteString>> keys = () -> plan.sample().weigh(results).cut(reduces());
    if (spec.getKeptForm().isEmpty()) {
      return () -> Boundaries.newBuilder().addAllKeys(keys.get()).build();
    }
    KeptChoice choice = kept.choice(plan);
    return () -> uncut(choice.choose(keys.get(), Sample.outputPerByte(results)));
  }

  /** The first sample task runs the job's check, which maps wait for in any case. */
  boolean needs(Task sample) {
    return suiting == null || sample.index == 0;
  }

  /** Looks once, when some of the sample is in, and drops the rest if a kept shuffle suits. */
  void glance() {
    Stage samples = tasks.samples;
    int enough = Math.max(FEWEST_GLANCED_TASKS, samples.tasks.size() / TASKS_PER_GLANCED_TASK);
    if (glanced || samples.done() < enough || samples.complete() || !kept.settled()) {
      return;
    }
    glanced = true;
    KeptChoice choice = kept.choice(plan);
    if (choice.coversMostOfTheInput()) {
      List<TaskResult> results =
          samples.tasks.stream().map(task -> task.result).filter(Objects::nonNull).toList();
      suiting =
          choice
              .best(Sample.weighSome(results).cut(reduces()), Sample.outputPerByte(results))
              .orElse(null);
    }
    for (Task task : samples.tasks) {
      if (!needs(task)) {
        List.copyOf(task.attempts).forEach(samples::kill);
        samples.reconsider(task, task.cost);
      }
    }
  }

  private Supplier<Boundaries> parts(Boundaries logged) {
    List<TaskResult> maps = tasks.maps.results();
    return () ->
        logged.toBuilder()
            .clearUncut()
            .addAllKeys(WeightedKeys.ofMaps(maps).cut(reduces()))
            .build();
  }

  private int reduces() {
    return plan.reduces();
  }

  private static Boundaries uncut(KeptLayout partitions) {
    return Boundaries.newBuilder().setKept(partitions).setUncut(true).build();
  }
}

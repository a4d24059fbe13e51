package roost.scheduler.core.kept;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.plan.PartCutter;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.scheduler.plan.Sample;
import roost.scheduler.plan.WeightedKeys;
import roost.wire.KeyRanges;
import roost.wire.proto.Boundaries;
import roost.wire.proto.GenerationSummary;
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
public final class Ranges {
  private static final int TASKS_PER_GLANCED_TASK = 8;
  private static final int FEWEST_GLANCED_TASKS = 12;

  private final Plan plan;
  private final TaskTable tasks;
  private final KeptSurvey kept;
  private final boolean followUp;

  private boolean checkPlaced;
  private boolean surveyed;
  private boolean glanced;
  private boolean baseWeighed;

  /** The kept shuffle of the job's base, or one that a glance found to suit it. */
  private @Nullable KeptLayout suiting;

  public Ranges(
      Plan plan, JobSpec spec, TaskTable tasks, KeptSurvey kept, boolean checkAwaitsHomes) {
    followUp = KeyRanges.isFollowUp(spec);
    this.plan = plan;
    this.tasks = tasks;
    this.kept = kept;
    suiting = plan.start().map(Plan.Start::layout).orElse(null);
    surveyed = suiting != null;
    checkPlaced = !checkAwaitsHomes;
  }

  /**
   * The boundaries to log now, if any. They may be worked out on any thread.
   *
   * @param recalled what stands for the maps, if anything does
   */
  public @Nullable Supplier<Boundaries> due(JobRecord job, @Nullable GenerationSummary recalled) {
    if (job.getBoundaries().getUncut()) {
      if (recalled != null) {
        return () -> parts(job, recalled);
      }
      List<TaskResult> maps = tasks.maps.complete() ? tasks.maps.results() : null;
      return maps == null
          ? null
          : () -> parts(job, WeightedKeys.within(job.getSpec(), WeightedKeys.ofMaps(maps).build()));
    }
    if (!Planner.needsBoundaries(job, plan.reduces()) || !kept.trySettle()) {
      return null;
    }
    KeptLayout layout = suiting;
    if (layout != null) {
      TaskResult check = tasks.samples.tasks.getFirst().result;
      return check == null ? null : () -> uncut(layout, check);
    }
    return tasks.samples.complete() ? fromSample(job.getSpec()) : null;
  }

  private Supplier<Boundaries> fromSample(JobSpec spec) {
    List<TaskResult> results = tasks.samples.results();
    IntFunction<List<ByteString>> keys = ranges -> plan.sample().weigh(results).cut(ranges);
    if (spec.getKeptForm().isEmpty()) {
      return () -> Boundaries.newBuilder().addAllKeys(keys.apply(partitions())).build();
    }
    KeptChoice choice = kept.choice(plan);
    int ranges = spec.getInPieces() ? choice.evenlyShared(partitions()) : partitions();
    return () ->
        uncut(choice.choose(keys.apply(ranges), Sample.outputPerByte(results)), results.getFirst());
  }

  /**
   * The first sample task runs the job's check, which maps wait for in any case. A job with key
   * ranges most likely finds its input kept, so it waits to hear of that before it reads any.
   */
  public boolean needs(Task sample) {
    return sample.index == 0 ? checkPlaced : suiting == null && (surveyed || !followUp);
  }

  /** True once, if the base's partitions have grown so uneven that only a sample can choose. */
  public boolean findsBaseCrowded() {
    boolean due = !baseWeighed && !followUp && kept.trySettle();
    baseWeighed |= due;
    return due && plan.start().filter(base -> kept.isCrowded(base.layout())).isPresent();
  }

  /** Drops the rest of the sample as soon as a kept shuffle is seen to suit. */
  public void glance() {
    TaskSet samples = tasks.samples;
    if (!checkPlaced && kept.trySettle()) {
      checkPlaced = true;
      samples.tasks.forEach(check -> samples.reconsider(check, check.cost));
    }
    if (!surveyed && kept.trySettle()) {
      surveyed = true;
      settle(kept.choice(plan).ofTheSameInput(partitions()));
    }
    int enough = Math.max(FEWEST_GLANCED_TASKS, samples.tasks.size() / TASKS_PER_GLANCED_TASK);
    if (!surveyed || glanced || suiting != null || samples.done() < enough || samples.complete()) {
      return;
    }
    glanced = true;
    KeptChoice choice = kept.choice(plan);
    if (choice.coversMostOfTheInput()) {
      List<TaskResult> results =
          samples.tasks.stream().map(task -> task.result).filter(Objects::nonNull).toList();
      settle(
          choice.best(Sample.weighSome(results).cut(partitions()), Sample.outputPerByte(results)));
    }
  }

  private void settle(Optional<KeptLayout> found) {
    suiting = found.orElse(null);
    for (Task task : tasks.samples.tasks) {
      if (!needs(task)) {
        List.copyOf(task.attempts).forEach(tasks.samples::kill);
      }
      if (found.isPresent() || followUp) {
        tasks.samples.reconsider(task, task.cost);
      }
    }
  }

  private Boundaries parts(JobRecord job, GenerationSummary maps) {
    return PartCutter.cut(job, plan.shape(), WeightedKeys.of(maps));
  }

  private int partitions() {
    return plan.shape().partitions();
  }

  private static Boundaries uncut(KeptLayout partitions, TaskResult check) {
    Boundaries.Builder uncut = Boundaries.newBuilder().setKept(partitions).setUncut(true);
    return (check.hasPieceCost() ? uncut.setPieceCost(check.getPieceCost()) : uncut).build();
  }
}

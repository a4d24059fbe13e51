package roost.scheduler.core;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scheduler.plan.Sample;
import roost.scheduler.plan.WeightedKeys;
import roost.wire.proto.Boundaries;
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

  private final Job job;
  private boolean glanced;

  /** The kept shuffle that a glance found to suit the job. */
  private @Nullable KeptLayout suiting;

  Ranges(Job job) {
    this.job = job;
  }

  /** The boundaries to log now, if any. They may be worked out on any thread. */
  @Nullable Supplier<Boundaries> due() {
    Boundaries logged = job.record().getBoundaries();
    if (logged.getUncut()) {
      return job.tasks.maps.complete() ? parts(logged) : null;
    }
    if (!job.needsBoundaries() || !job.shuffle.kept.settled()) {
      return null;
    }
    KeptLayout layout = suiting;
    if (layout != null) {
      return job.tasks.samples.tasks.getFirst().done() ? () -> uncut(layout) : null;
    }
    return job.tasks.samples.complete() ? fromSample() : null;
  }

  private Supplier<Boundaries> fromSample() {
    List<TaskResult> results = job.tasks.samples.results();
    Supplier<List<ByteString>> keys = () -> job.plan.sample().weigh(results).cut(reduces());
    if (job.record().getSpec().getKeptForm().isEmpty()) {
      return () -> Boundaries.newBuilder().addAllKeys(keys.get()).build();
    }
    KeptChoice choice = job.shuffle.kept.choice(job.plan);
    return () -> uncut(choice.choose(keys.get()));
  }

  /** The first sample task runs the job's check, which maps wait for in any case. */
  boolean needs(Task sample) {
    return suiting == null || sample.index == 0;
  }

  /** Looks once, when some of the sample is in, and drops the rest if a kept shuffle suits. */
  void glance() {
    Stage samples = job.tasks.samples;
    int enough = Math.max(FEWEST_GLANCED_TASKS, samples.tasks.size() / TASKS_PER_GLANCED_TASK);
    if (glanced || samples.done() < enough || samples.complete() || !job.shuffle.kept.settled()) {
      return;
    }
    glanced = true;
    KeptChoice choice = job.shuffle.kept.choice(job.plan);
    if (choice.coversMostOfTheInput()) {
      List<TaskResult> results =
          samples.tasks.stream().map(task -> task.result).filter(Objects::nonNull).toList();
      suiting = choice.best(Sample.weighSome(results).cut(reduces())).orElse(null);
    }
    for (Task task : samples.tasks) {
      if (!needs(task)) {
        List.copyOf(task.attempts).forEach(samples::kill);
        samples.reconsider(task, task.cost);
      }
    }
  }

  private Supplier<Boundaries> parts(Boundaries logged) {
    List<TaskResult> maps = job.tasks.maps.results();
    return () ->
        logged.toBuilder()
            .clearUncut()
            .addAllKeys(WeightedKeys.ofMaps(maps).cut(reduces()))
            .build();
  }

  private int reduces() {
    return job.plan.reduces();
  }

  private static Boundaries uncut(KeptLayout partitions) {
    return Boundaries.newBuilder().setKept(partitions).setUncut(true).build();
  }
}

package roost.scheduler.core.jobs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.shuffle.MapSources;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.plan.ChangePlanner;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.ReduceShape;
import roost.scheduler.plan.WeightedKeys;
import roost.wire.MapInputs;
import roost.wire.proto.Counter;
import roost.wire.proto.Generation;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptMap;
import roost.wire.proto.LogGeneration;
import roost.wire.proto.MapInput;
import roost.wire.proto.TaskResult;

/**
 * A kept pipeline's dealings with the catalogue: it may recall its base's summary in place of
 * running its maps, it may have to abandon its base, and it logs a generation of its own. See
 * journal/catalogue.md.
 */
final class Succession {
  /** A log entry must hold the maps too. */
  private static final int MOST_SUMMARY_BYTES = 20 << 20;

  private final Plan plan;
  private final TaskTable tasks;
  private final MapSources sources;
  private boolean abandoning;

  // How many outputs the maps had given when the generation was proposed, and when it was logged.
  private int proposedAt;
  private int loggedAt = -1;

  Succession(Plan plan, TaskTable tasks, MapSources sources) {
    this.plan = plan;
    this.tasks = tasks;
    this.sources = sources;
  }

  /** The base's summary, if it stands for the maps and agrees with the job's results so far. */
  Optional<GenerationSummary> recallable() {
    return plan.start()
        .map(Plan.Start::summary)
        .filter(_ -> tasks.gatherer.complete())
        .filter(
            summary ->
                Stream.of(tasks.gatherer, tasks.reduces)
                    .flatMap(taskSet -> taskSet.tasks.stream())
                    .allMatch(
                        task ->
                            task.result == null || task.result.getDigest() == summary.getDigest()));
  }

  /**
   * Whether the finished maps cover the input, and the plan divides the reducing as a plan of the
   * whole input would.
   */
  boolean planHolds(JobRecord job) {
    if (plan.start().isEmpty()) {
      return true;
    }
    List<KeptMap> maps = keptMaps();
    MapInput covered = MapInputs.sum(maps.stream().map(KeptMap::getInput).toList());
    return covered.getFiles() == job.getKeptInput().getFiles()
        && covered.getBytes() == job.getKeptInput().getBytes()
        && plan.shape()
            .equals(
                ReduceShape.of(
                    job.getSpec(), ChangePlanner.groupsOf(maps).size(), covered.getBytes()));
  }

  void abandon() {
    abandoning = true;
    tasks.stop();
  }

  /** The job does nothing more until it is planned again. */
  boolean isAbandoning() {
    return abandoning;
  }

  /**
   * What to log now, if anything. It may be worked out on any thread. A generation is logged again
   * after maps have run again, since their inventories are then elsewhere.
   */
  @Nullable Supplier<LogGeneration.Builder> due(JobRecord job) {
    if (abandoning) {
      return () -> LogGeneration.newBuilder().setAbandonBase(true);
    }
    if (!job.hasKeptInput()
        || job.getBoundaries().getKept().getId() == 0
        || loggedAt == sources.outputsTaken()
        || !sources.isSealed()
        || !tasks.maps.complete()
        || !tasks.gatherer.tasks.stream().allMatch(Task::logged)) {
      return null;
    }
    proposedAt = sources.outputsTaken();
    Generation generation =
        Generation.newBuilder()
            .setLayout(job.getBoundaries().getKept())
            .addAllMaps(keptMaps())
            .setPartitionsWanted(
                plan.start().map(Plan.Start::partitionsWanted).orElse(plan.shape().partitions()))
            .setMillis(job.getSubmittedMillis())
            .build();
    List<TaskResult> results = tasks.maps.results();
    List<Counter> counters = tasks.maps.counters.toList();
    long digest = sources.digest().orElseThrow();
    if (Stream.concat(results.stream(), tasks.gatherer.results().stream())
        .anyMatch(TaskResult::getOpenedFiles)) {
      // No later job would hear that those have changed.
      return () -> LogGeneration.newBuilder().setGeneration(generation);
    }
    return () -> {
      GenerationSummary summary =
          WeightedKeys.ofMaps(results)
              .setDigest(digest)
              .addAllCounters(counters)
              .setKeyShare(plan.keyShare())
              .build();
      LogGeneration.Builder command = LogGeneration.newBuilder().setGeneration(generation);
      return summary.getSerializedSize() > MOST_SUMMARY_BYTES
          ? command
          : command.setSummary(summary);
    };
  }

  /** The log has taken the generation, or never will. */
  void settled() {
    loggedAt = proposedAt;
  }

  /** Those that still have files. */
  private List<KeptMap> keptMaps() {
    List<KeptMap> maps = new ArrayList<>();
    for (Task task : tasks.maps.tasks) {
      MapInput input = requireNonNull(task.result).getInput();
      if (input.getFiles() > 0 || input.getBytes() > 0) {
        maps.add(
            KeptMap.newBuilder()
                .setOutput(sources.outputOf(task.index))
                .setGroup(task.group())
                .setInput(input)
                .build());
      }
    }
    return maps;
  }
}

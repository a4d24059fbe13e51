package roost.scheduler.core;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.PlannedTask;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Phase;

/** A job's tasks, in one stage for each phase. */
final class TaskTable {
  static final long SMALL_COST = 1 << 20;

  final Stage samples;
  final Stage maps;
  final Stage gatherer;
  final Stage reduces;
  final Stage joins;
  final Stage finisher;

  /** In the order of their priority: lost maps, and joins, go before reduces. */
  final List<Stage> stages;

  TaskTable(Plan plan, JobSpec spec, Crew crew, Function<List<Task>, Stage> stageOf) {
    int gatherers = spec.getHasGatherer() && plan.reduces() > 0 ? 1 : 0;
    samples = stageOf.apply(reading(Phase.SAMPLE, plan.sample().tasks(), crew));
    maps = stageOf.apply(reading(Phase.MAP, plan.maps(), crew));
    gatherer = stageOf.apply(alike(Phase.GATHER, gatherers, crew));
    reduces = stageOf.apply(alike(Phase.REDUCE, plan.reduces(), crew));
    joins = stageOf.apply(List.of());
    finisher = stageOf.apply(alike(Phase.FINISH, spec.getHasFinisher() ? 1 : 0, crew));
    stages = List.of(samples, maps, gatherer, joins, reduces, finisher);
  }

  private static List<Task> reading(Phase phase, List<PlannedTask> inputs, Crew crew) {
    return IntStream.range(0, inputs.size())
        .mapToObj(i -> new Task(phase, i, inputs.get(i).cost(), inputs.get(i), crew))
        .toList();
  }

  static List<Task> alike(Phase phase, int count, Crew crew) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Task(phase, i, SMALL_COST, null, crew))
        .toList();
  }

  Stage of(Task task) {
    return of(task.phase);
  }

  Stage of(Phase phase) {
    return switch (phase) {
      case SAMPLE -> samples;
      case MAP -> maps;
      case GATHER -> gatherer;
      case REDUCE -> reduces;
      case JOIN -> joins;
      case FINISH -> finisher;
      case UNRECOGNIZED -> throw new IllegalArgumentException("An unknown phase");
    };
  }

  /** The stage whose tasks write the parts of the output. */
  Stage parts() {
    return reduces.tasks.isEmpty() ? maps : reduces;
  }

  /** Whether this stage's results go into the log. Other results are soft state. */
  boolean isLogged(Stage stage) {
    return stage.equals(parts()) || !(stage.equals(samples) || stage.equals(maps));
  }

  /** Whether any task lacks only a slot. */
  boolean anyWaiting() {
    return stages.stream().anyMatch(stage -> !stage.backlog.isEmpty());
  }

  int attemptsRunning() {
    int running = 0;
    for (Stage stage : stages) {
      running += stage.running().size();
    }
    return running;
  }

  /** Kills all attempts, and empties the backlogs. */
  void stop() {
    for (Stage stage : stages) {
      stage.setOpen(false);
      stage.killAll();
    }
  }
}

package roost.scheduler.core;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.PlannedTask;
import roost.scheduler.plan.Planner;
import roost.wire.proto.Counter;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerInfo;

/**
 * A planned job, and the rule for which of its stages are open.
 *
 * <p>It succeeds only when every reduce has read the same map outputs, the finisher has seen
 * exactly those reduces, and the log holds all their results.
 */
final class Job {
  private static final long SMALL_COST = 1 << 20;

  final long id;
  final Plan plan;
  final Stage samples;
  final Stage maps;
  final Stage reduces;
  final Stage finisher;

  /** In the order of their phases, which is also their priority: lost maps go before reduces. */
  final List<Stage> stages;

  final MapSources sources;
  final Homes homes;
  final Briefings briefings;
  final Recorder recorder;
  final Tally tally;
  final Chronicle chronicle;
  final Losses losses;
  private final Context context;
  private final Roster roster;
  private JobRecord record;
  private boolean started;

  /** The counters of the maps that reducers read, which outlast the loss of those maps' output. */
  private @Nullable List<Counter> mapTotals;

  /** An earlier scheduler recorded all reduces, on one digest, so no map is needed again. */
  private boolean reducedEarlier;

  Job(Context context, Roster roster, JobRecord record, Plan plan, Tally tally) {
    this.context = context;
    this.record = record.toBuilder().clearProgress().build();
    this.plan = plan;
    this.tally = tally;
    id = record.getId();
    sources = new MapSources(id, plan.maps().size());
    this.roster = roster;
    homes = new Homes(id, plan.reduces(), roster);
    briefings = new Briefings(context, this);
    recorder = new Recorder(context, this);
    chronicle = new Chronicle(context, this, record.getProgress().getMarks());
    losses = new Losses(roster, this);

    long inputCost = plan.maps().stream().mapToLong(PlannedTask::cost).sum();
    long reduceCost = Math.max(SMALL_COST, inputCost / Math.max(1, plan.reduces()));
    int finishers = record.getSpec().getHasFinisher() ? 1 : 0;
    samples =
        new Stage(
            context,
            roster,
            chronicle,
            reading(Phase.SAMPLE, plan.sample().tasks()),
            this::placeOf);
    maps = new Stage(context, roster, chronicle, reading(Phase.MAP, plan.maps()), this::placeOf);
    reduces =
        new Stage(
            context,
            roster,
            chronicle,
            alike(Phase.REDUCE, plan.reduces(), reduceCost),
            this::placeOf);
    finisher =
        new Stage(
            context, roster, chronicle, alike(Phase.FINISH, finishers, SMALL_COST), this::placeOf);
    stages = List.of(samples, maps, reduces, finisher);
  }

  private static List<Task> reading(Phase phase, List<PlannedTask> inputs) {
    return IntStream.range(0, inputs.size())
        .mapToObj(i -> new Task(phase, i, inputs.get(i).cost(), inputs.get(i)))
        .toList();
  }

  private static List<Task> alike(Phase phase, int count, long cost) {
    return IntStream.range(0, count).mapToObj(i -> new Task(phase, i, cost, null)).toList();
  }

  /** The workers that have what a task reads; none if it is the same from everywhere. */
  List<String> placeOf(Task task) {
    if (task.phase == Phase.REDUCE) {
      return homes.holdersOf(task.index);
    }
    if (task.group() == PlannedTask.NO_GROUP) {
      return List.of();
    }
    return context.holdersOf(task.group(), this::usableHolders);
  }

  private List<String> usableHolders(GroupLocation location) {
    List<String> all = new ArrayList<>();
    for (WorkerInfo holder : location.getHoldersList()) {
      if (!roster.isDraining(holder.getName())) {
        all.add(holder.getName());
      }
    }
    all.sort(null);
    List<String> complete = new ArrayList<>(all);
    complete.removeAll(location.getIncompleteList());
    return List.copyOf(complete.isEmpty() ? all : complete);
  }

  JobRecord record() {
    return record;
  }

  Stage stage(Phase phase) {
    return stages.get(phase.getNumber());
  }

  /** The stage whose tasks write the parts of the output. */
  Stage lastStage() {
    return plan.reduces() == 0 ? maps : reduces;
  }

  /** Whether this stage's results go into the log. Other results are soft state. */
  boolean records(Stage stage) {
    return stage.equals(lastStage()) || stage.equals(finisher);
  }

  int attemptsRunning() {
    int running = 0;
    for (Stage stage : stages) {
      running += stage.running().size();
    }
    return running;
  }

  boolean started() {
    return started;
  }

  boolean needsBoundaries() {
    return Planner.needsBoundaries(record, plan.reduces());
  }

  /** Whether the parts of the output are all made, and agree. */
  boolean partsDone() {
    return lastStage().complete()
        && (plan.reduces() == 0 || reducedEarlier || sources.digest().isPresent());
  }

  /** Whether reducers may be waiting for the maps that are not done. */
  boolean reducersWait() {
    return sources.digest().isPresent() || !reduces.running().isEmpty();
  }

  Lane laneOf(Task task) {
    return task.phase == Phase.MAP && reducersWait() ? Lane.RESCUE : Lane.SLOT;
  }

  @Nullable List<Counter> mapTotals() {
    return mapTotals;
  }

  /** Counts each task once. */
  List<Counter> counters() {
    Counters all = new Counters();
    all.add(mapTotals != null ? mapTotals : maps.counters.toList());
    all.add(reduces.counters.toList());
    all.add(finisher.counters.toList());
    return all.toList();
  }

  /** Takes over what earlier schedulers recorded. The finisher is short, and simply runs again. */
  void inherit(List<TaskResult> recorded) {
    if (recorded.stream()
        .anyMatch(r -> r.hasHandover() && r.getHandover().getPlan() != plan.fingerprint())) {
      fail(
          ErrorCode.INTERNAL,
          "The job began under a version of Roost that cut its input differently. It wrote no output; submit it again.");
      return;
    }
    Stage stage = lastStage();
    for (TaskResult result : recorded) {
      tally.inherit(result.getHandover());
      if (stage(result.getAttempt().getPhase()).equals(stage)) {
        stage.accept(stage.tasks.get(result.getAttempt().getTask()), result);
      }
    }
    if (reduces.complete()
        && reduces.results().stream().map(TaskResult::getDigest).distinct().count() == 1) {
      reduces.results().stream()
          .map(TaskResult::getHandover)
          .filter(handover -> handover.getMapsCounted())
          .findFirst()
          .ifPresent(handover -> mapTotals = handover.getMapCountersList());
      reducedEarlier = mapTotals != null;
    }
  }

  void start() {
    started = true;
    context.note(
        "Job " + id + " starts, with " + maps.done() + " of " + maps.tasks.size() + " maps done");
    homes.repair();
    briefings.announceSetup();
  }

  void boundariesLogged(JobRecord withBoundaries) {
    record = withBoundaries;
    briefings.announceSetup();
  }

  /** Opens and shuts stages to fit the results so far, and logs what there is to log. */
  void advance() {
    if (started && !recorder.ending()) {
      samples.setOpen(needsBoundaries());
      if (!needsBoundaries()) {
        advancePastSample();
      }
    }
    recorder.flush();
  }

  private void advancePastSample() {
    if (plan.reduces() > 0 && !reducedEarlier && maps.complete() && sources.digest().isEmpty()) {
      sealMaps();
    }
    if (sources.digest().isEmpty() && !reducedEarlier) {
      mapTotals = null;
    }
    boolean partsDone = partsDone();
    maps.setOpen(!partsDone);
    reduces.setOpen(sources.digest().isPresent());
    finisher.setOpen(partsDone);
    if (!partsDone) {
      finisher.tasks.forEach(finisher::undo);
    } else if (finisher.complete() && recorder.idle()) {
      recorder.end(JobState.SUCCEEDED, Reports.of(this).build());
    }
  }

  private void sealMaps() {
    // Reducers that run on the old digest go first: shutting their stage kills them.
    reduces.setOpen(false);
    long digest = sources.seal();
    mapTotals = maps.counters.toList();
    for (Task task : reduces.tasks) {
      if (task.result != null && task.result.getDigest() != digest) {
        reduces.undo(task);
      }
    }
    briefings.announceOutputs();
  }

  void fail(ErrorCode code, String error) {
    stop();
    JobReport report = Reports.of(this).setError(error).setErrorCode(code).build();
    recorder.end(JobState.FAILED, report);
  }

  /** Kills all attempts, and empties the backlogs. */
  void stop() {
    for (Stage stage : stages) {
      stage.setOpen(false);
      stage.killAll();
    }
  }
}

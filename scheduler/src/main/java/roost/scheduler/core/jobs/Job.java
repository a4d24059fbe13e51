package roost.scheduler.core.jobs;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.figures.Chronicle;
import roost.scheduler.core.figures.CounterNames;
import roost.scheduler.core.figures.Counters;
import roost.scheduler.core.figures.Tally;
import roost.scheduler.core.kept.FallbackTurns;
import roost.scheduler.core.kept.FollowUp;
import roost.scheduler.core.kept.KnownHomes;
import roost.scheduler.core.kept.Ranges;
import roost.scheduler.core.shuffle.ShuffleTracker;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.HomePaces;
import roost.scheduler.core.tasks.Parts;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Crew;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.scheduler.slots.Entitlement;
import roost.wire.Runs;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Counter;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.GenerationSummary;
import roost.wire.proto.Handover;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.LogGeneration;
import roost.wire.proto.Phase;
import roost.wire.proto.Reply;
import roost.wire.proto.TaskResult;

/**
 * A planned job, and the rule for which of its phases are open.
 *
 * <p>It succeeds only when the gatherer and every reduce have read the same map outputs, the
 * finisher and the joins have seen exactly those reduces, and the log holds all their results.
 */
public final class Job {

  public final long id;
  public final Plan plan;
  public final Entitlement entitlement;
  public final Crew crew;
  public final TaskTable tasks;
  public final Parts parts;
  public final Places places;
  public final Divisions divisions;
  public final HomePaces homePaces = new HomePaces();
  public final ShuffleTracker shuffle;
  final Recorder recorder;
  public final Tally tally;
  final Chronicle chronicle;
  final JobSpace space;
  final FailedStarts failedStarts;
  final Verdicts verdicts;
  final CounterNames counterNames = new CounterNames();
  final Forecast forecast = new Forecast();
  final Succession succession;
  final FollowUp followUp;
  private final Ranges ranges;
  private final Context context;

  private final Workloads workloads;
  private JobRecord record;
  private boolean started;
  private boolean isPastSample;

  /** The counters of the maps that reducers read, which outlast the loss of those maps' output. */
  private @Nullable List<Counter> mapTotals;

  /** What stands for the maps, until they have all run after all. */
  private @Nullable GenerationSummary recalled;

  /** An earlier scheduler recorded all reduces, on one digest, so no map is needed again. */
  private boolean reducedEarlier;

  Job(
      Context context,
      Roster roster,
      Workloads workloads,
      KnownHomes knownHomes,
      FallbackTurns fallbackTurns,
      JobRecord record,
      Plan plan,
      Tally tally) {
    this.context = context;

    this.workloads = workloads;
    this.record = record.toBuilder().clearProgress().build();
    this.plan = plan;
    this.tally = tally;
    id = record.getId();
    entitlement = new Entitlement(record, plan);
    crew = new Crew(context, roster, record.getSpec().getJobCode());
    failedStarts = new FailedStarts(roster);
    Chronicle timeline = new Chronicle(context, id, record.getProgress().getMarks());
    chronicle = timeline;
    Places where = new Places(context, roster, this);
    places = where;
    tasks =
        new TaskTable(
            plan,
            record.getSpec(),
            crew,
            each ->
                new TaskSet(
                    context,
                    roster,
                    workloads,
                    timeline,
                    counterNames,
                    each,
                    where::of,
                    this::canStart));
    divisions = new Divisions(context, tasks, crew);
    parts = new Parts(tasks, crew, divisions, this.record);
    shuffle = new ShuffleTracker(context, roster, crew, tasks, this.record, plan);
    succession = new Succession(plan, tasks, shuffle.sources);
    followUp =
        new FollowUp(record, plan, roster, crew, tasks, shuffle.kept, knownHomes, fallbackTurns);
    ranges = new Ranges(plan, record.getSpec(), tasks, shuffle.kept, followUp.sitsAtHome());
    space = new JobSpace(context, roster, this, record.getEarlierStages().getWrittenBytes());
    recorder = new Recorder(context, id, tasks, parts);
    verdicts = new Verdicts(context, roster, workloads, this);
  }

  private boolean canStart(Task task) {
    return switch (task.phase) {
      case SAMPLE -> ranges.needs(task);
      case GATHER, REDUCE, FRAGMENT ->
          Divisions.mends(task) || (Divisions.readsItsKeys(task) && shuffle.reads.isReady(task));
      case JOIN -> parts.canStart(task);
      default -> true;
    };
  }

  /** Of the map outputs that reducers must read, while that is known. */
  public OptionalLong digest() {
    return shuffle.sources.digest();
  }

  boolean started() {
    return started;
  }

  /** What the job says that its reduces cost, or 0. */
  double statedNanosPerByte() {
    return record.getBoundaries().getPieceCost().getNanosPerByte();
  }

  boolean needsBoundaries() {
    return Planner.needsBoundaries(record, plan.reduces());
  }

  /** Whether the parts of the output are all made, and agree. */
  boolean partsDone() {
    return tasks.parts().complete()
        && (plan.reduces() == 0 || reducedEarlier || digest().isPresent());
  }

  /** The maps until they have all been done once, and then the tasks that write the parts. */
  TaskSet mainStage() {
    return digest().isPresent() || reducedEarlier ? tasks.parts() : tasks.maps;
  }

  /** Whether its maps adopt kept output, so that their costs say little of their lengths. */
  public boolean adopts(TaskSet taskSet) {
    return taskSet.equals(tasks.maps) && !shuffle.kept.sourcesByGroup().isEmpty();
  }

  /** Whether this phase's waiting tasks are lost maps, which hold up reduces. */
  public boolean isUrgent(TaskSet taskSet) {
    return taskSet.equals(tasks.maps)
        && !(tasks.reduces.running().isEmpty() && tasks.fragments.running().isEmpty());
  }

  JobReport.Builder figures() {
    int maps = shuffle.isRecalling() ? 0 : tasks.maps.tasks.size();
    JobReport.Builder report =
        parts
            .count(tally.report())
            .setMaps(maps)
            .setMapsDone(partsDone() ? maps : tasks.maps.done())
            .setMapShare(partsDone() || shuffle.isRecalling() ? 1 : tasks.maps.shareDone())
            .setReduceShare(tasks.reduces.shareDone())
            .setWrittenBytes(space.outputBytes())
            .setAttemptsRunning(tasks.attemptsRunning())
            .addAllCounters(counters());
    if (recalled != null) {
      report.getUsageBuilder().setReusedInput(plan.start().orElseThrow().input().getCellBytes());
    }
    if (tasks.finisher.complete()) {
      tasks.finisher.results().stream().map(TaskResult::getSummary).forEach(report::setSummary);
    }
    return report;
  }

  /** Counts each task once. */
  public List<Counter> counters() {
    Counters all = new Counters();
    all.add(mapTotals != null ? mapTotals : tasks.maps.counters.toList());
    all.add(tasks.gatherer.counters.toList());
    all.add(tasks.reduces.counters.toList());
    all.add(tasks.joins.counters.toList());
    all.add(tasks.finisher.counters.toList());
    return all.toList();
  }

  /** Takes over what earlier schedulers recorded. The finisher is short, and simply runs again. */
  void inherit(List<TaskResult> recorded) {
    if (recorded.stream()
        .anyMatch(r -> r.hasHandover() && r.getHandover().getPlan() != cutOfResults())) {
      fail(
          ErrorCode.INTERNAL,
          "The job began under a version of Roost that cut its input differently. It wrote no output; submit it again.");
      return;
    }
    for (TaskResult result : recorded) {
      tally.inherit(result.getHandover());
      TaskSet taskSet = tasks.of(result.getAttempt().getPhase());
      if (!taskSet.equals(tasks.finisher)) {
        Task task = taskSet.tasks.get(result.getAttempt().getTask());
        taskSet.accept(task, result);
        taskSet.logged(task);
      }
    }
    if (tasks.reduces.complete() && tasks.gatherer.complete()) {
      List<TaskResult> readers =
          recorded.stream().filter(r -> r.getAttempt().getPhase() != Phase.FINISH).toList();
      if (readers.stream().map(TaskResult::getDigest).distinct().count() == 1) {
        readers.stream()
            .map(TaskResult::getHandover)
            .filter(handover -> handover.getMapsCounted())
            .findFirst()
            .ifPresent(handover -> mapTotals = handover.getMapCountersList());
        reducedEarlier = mapTotals != null;
      }
    }
    recalled = succession.recallable().orElse(null);
    if (recalled != null) {
      shuffle.recall(recalled.getDigest());
      mapTotals = recalled.getCountersList();
    }
  }

  /** What the recorded results depend on. In a series, that is not how the maps are cut. */
  private long cutOfResults() {
    return record.hasKeptInput() ? plan.reduces() : plan.fingerprint();
  }

  /** Once the log knows that it has abandoned its base: what to plan it from again. */
  Optional<JobRecord> toPlanAgain() {
    return succession.isAbandoning() && record.getKeptInput().getAbandoned() && !recorder.ending()
        ? Optional.of(
            record.toBuilder().setProgress(chronicle.handOver(tally.progress(figures()))).build())
        : Optional.empty();
  }

  void abandonBase(String why) {
    context.note("Job %s will plan its whole input: %s".formatted(Runs.name(id), why));
    recalled = null;
    succession.abandon();
    tally.forgetMaps();
  }

  /** Reduces keep failing, and what they read of an earlier job's gatherer may be lost. */
  void gatherAgain() {
    if (tasks.reduces.done() == 0
        && tasks.gatherer.complete()
        && tasks.gatherer.results().stream().anyMatch(TaskResult::getKept)) {
      shuffle.stopRecalling();
      tasks.gatherer.tasks.forEach(tasks.gatherer::undo);
    }
  }

  void start() {
    started = true;
    context.note(
        shuffle.isRecalling()
            ? "Job %s starts, on the maps of job %d"
                .formatted(Runs.name(id), record.getKeptInput().getBase())
            : "Job %s starts, with %d of %d maps done"
                .formatted(Runs.name(id), tasks.maps.done(), tasks.maps.tasks.size()));
    followUp.survey(shuffle.isRecalling());
    shuffle.start();
  }

  /** Takes the log's answer to the recorder's last command. */
  void replied(Reply reply) {
    if (recorder.awaitsGeneration()) {
      generationReplied(reply);
      return;
    }
    if (recorder.awaitsBoundaries() && !reply.hasFailure()) {
      record = reply.getJob();
      parts.setRecord(record);
      shuffle.setRecord(record);
    }
    recorder.replied(reply).ifPresent(this::failFor);
  }

  private void failFor(Failure refusal) {
    // The code ALREADY_EXISTS would tell the user that the output's path is taken.
    if (record.getSpec().hasEach() && refusal.getCode() == ErrorCode.ALREADY_EXISTS) {
      fail(ErrorCode.INTERNAL, Errors.sameName(refusal.getMessage()));
    } else {
      fail(refusal.getCode(), "The job's results were refused: " + refusal.getMessage());
    }
  }

  /** A job can do without a generation of its own. */
  private void generationReplied(Reply reply) {
    Optional<Failure> refusal = recorder.replied(reply);
    if (!reply.hasFailure() || refusal.isPresent()) {
      succession.settled();
    }
    if (reply.getJob().getKeptInput().getAbandoned() && succession.isAbandoning()) {
      record = reply.getJob();
    }
  }

  List<Attempt> attemptsOn(Worker worker) {
    return workloads.on(worker).filter(attempt -> attempt.id.getJob() == id).toList();
  }

  /** What this worker has yet to do of these tasks. */
  double costAhead(TaskSet taskSet, Worker worker) {
    return taskSet.backlog.shareOf(worker)
        + attemptsOn(worker).stream()
            .filter(attempt -> attempt.taskSet.equals(taskSet))
            .mapToDouble(Attempt::costLeft)
            .sum();
  }

  @Nullable Attempt attemptOn(Worker worker, AttemptId attempt) {
    return workloads.find(worker, attempt);
  }

  /** Writes off all that the job has on these workers, in one round of reruns. */
  void doWithout(List<Worker> workers) {
    for (Worker worker : workers) {
      for (Attempt attempt : attemptsOn(worker)) {
        if (worker.live) {
          attempt.taskSet.kill(attempt);
        } else {
          attempt.taskSet.abandon(attempt);
        }
      }
      shuffle.lost(worker);
      tasks.sets.forEach(taskSet -> taskSet.backlog.refileWithout(worker));
    }
  }

  /** Does what can wait for a tick, or is better done for many changes at once. */
  void tick() {
    if (crew.staysOutdated() && !recorder.ending()) {
      fail(
          ErrorCode.INTERNAL,
          "The job began under a version of Roost that no worker runs any more, and the present one may compute other results. It wrote no output; submit it again.");
    }
    if (!space.refusals().pausesWriters()) {
      tasks.sets.forEach(TaskSet::endBackOffs);
    }
    shuffle.kept.askAgainIfOutdated();
    if (started) {
      followUp.tick();
    }
    shuffle.wave.tick();
    shuffle.houseHomeless();
    advance();
    shuffle.announceSetup();
    space.tick();
    forecast.follow(mainStage(), context.now());
    tally.tick(context.now(), !mainStage().equals(tasks.maps), tasks.attemptsRunning() > 0);
    chronicle.logIfDue(() -> tally.progress(figures()));
  }

  /** Opens and shuts phases to fit the results so far, and logs what there is to log. */
  void advance() {
    if (started && !recorder.ending() && !succession.isAbandoning()) {
      tasks.samples.setOpen(needsBoundaries());
      if (needsBoundaries() && ranges.findsBaseCrowded()) {
        abandonBase("one of its kept partitions has grown crowded");
      } else if (needsBoundaries()) {
        ranges.glance();
      } else if (isPastSample || mayCollect()) {
        isPastSample = true;
        advancePastSample();
      }
      Supplier<Boundaries> boundaries =
          recorder.isBusy() || succession.isAbandoning() ? null : ranges.due(record, recalled);
      if (boundaries != null) {
        recorder.proposeBoundaries(boundaries);
      }
    }
    Supplier<LogGeneration.Builder> generation =
        recorder.isBusy() || recorder.ending() ? null : succession.due(record);
    if (generation != null) {
      recorder.proposeGeneration(generation);
    }
    recorder.flush(this::handover);
  }

  /** A follow-up that must map after all asks every worker first, and waits for its turn. */
  private boolean mayCollect() {
    return partsDone()
        || (shuffle.kept.trySettle()
            && followUp.mayGoOn(shuffle.isRecalling(), entitlement.rank, context.now()));
  }

  private Handover handover(TaskResult result) {
    Handover.Builder handover = tally.handover().setPlan(cutOfResults());
    // A successor that lacks a reduce needs the maps again, and so counts them itself.
    if (mapTotals != null
        && tasks.reduces.complete()
        && digest().stream().anyMatch(d -> d == result.getDigest())) {
      handover.setMapsCounted(true).addAllMapCounters(mapTotals);
    }
    return handover.build();
  }

  private void advancePastSample() {
    boolean collects = mayCollect();
    if (collects) {
      shuffle.startCollecting();
    }
    if (plan.reduces() > 0
        && !reducedEarlier
        && tasks.maps.complete()
        && !shuffle.sources.isSealed()) {
      if (!succession.planHolds(record)) {
        abandonBase("what has gone changes how it is divided");
        return;
      }
      sealMaps();
    }
    if (digest().isEmpty() && !reducedEarlier) {
      mapTotals = null;
    }
    if (!tasks.gatherer.complete() && tasks.reduces.done() > 0) {
      // They read what an earlier attempt gathered. The log drops them with it.
      tasks.reduces.tasks.forEach(parts::undo);
    }
    boolean partsDone = partsDone();
    boolean gathered = tasks.gatherer.tasks.stream().allMatch(recorder::hasLogged);
    tasks.maps.setOpen(collects && !partsDone && !shuffle.isRecalling());
    tasks.gatherer.setOpen(digest().isPresent());
    tasks.reduces.setOpen(digest().isPresent() && gathered && !record.getBoundaries().getUncut());
    divisions.setOpen(tasks.reduces.isOpen(), parts.stated().getDivisible());
    tasks.joins.setOpen(tasks.reduces.isOpen() || partsDone);
    // It reads the parts' notes from the log.
    tasks.finisher.setOpen(
        partsDone && tasks.joins.complete() && recorder.hasLogged(tasks.parts()));
    if (!partsDone) {
      tasks.finisher.tasks.forEach(tasks.finisher::undo);
      shuffle.announceOutputs();
    } else if (tasks.joins.complete() && tasks.finisher.complete() && recorder.idle()) {
      recorder.end(JobState.SUCCEEDED, figures().build());
    }
  }

  private void sealMaps() {
    OptionalLong expected = digest();
    long digest = shuffle.sources.seal();
    mapTotals = tasks.maps.counters.toList();
    recalled = null;
    if (expected.equals(OptionalLong.of(digest))) {
      return;
    }
    divisions.setOpen(false, false);
    for (TaskSet taskSet : List.of(tasks.gatherer, tasks.reduces)) {
      // Attempts that run on the old digest go first: shutting their phase kills them.
      taskSet.setOpen(false);
      for (Task task : taskSet.tasks) {
        if (task.result != null && task.result.getDigest() != digest) {
          parts.undo(task);
        }
      }
    }
    shuffle.houseHomeless();
  }

  void fail(ErrorCode code, String error) {
    tasks.stop();
    JobReport report = figures().setError(error).setErrorCode(code).build();
    recorder.end(JobState.FAILED, report);
  }
}

package roost.scheduler.core.jobs;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.figures.Tally;
import roost.scheduler.core.kept.FallbackTurns;
import roost.scheduler.core.kept.KnownHomes;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Workloads;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.Plan;
import roost.scheduler.space.Arbiter;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.Priority;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;

/** The running jobs, from submission through planning to their end. */
public final class Jobs {
  private static final int TICKS_PER_SECOND = 10;

  /** What a worker said of a job that had no plan yet. It stands only while its session does. */
  private record Deferred(Worker worker, long session, Consumer<Job> step) {}

  private record Unplanned(JobRecord record, long since, List<Deferred> deferred) {
    long awaits() {
      return awaitedBy(record);
    }
  }

  private final Context context;
  private final Roster roster;
  private final Workloads workloads;
  private final KnownHomes knownHomes = new KnownHomes();
  private final FallbackTurns fallbackTurns = new FallbackTurns();
  private final Arbiter arbiter;
  private final SortedMap<Long, Unplanned> unplanned = new TreeMap<>();
  private final SortedMap<Long, Job> planned = new TreeMap<>();

  /** By job, the memory for its tasks: what it has been given, or what it waits for. */
  private final Map<Long, Long> given = new HashMap<>();

  private final SortedMap<Long, Long> wanted = new TreeMap<>();
  private final Map<Long, String> planningTroubles = new HashMap<>();
  private long ticks;

  public Jobs(Context context, Roster roster, Workloads workloads) {
    this.context = context;
    this.roster = roster;
    this.workloads = workloads;
    arbiter = new Arbiter(context.ledgers);
  }

  public Collection<Job> planned() {
    return planned.values();
  }

  List<Long> ids() {
    List<Long> ids = new ArrayList<>(planned.keySet());
    ids.addAll(unplanned.keySet());
    return ids;
  }

  boolean isPlanned(long id) {
    return planned.containsKey(id);
  }

  boolean isRunning(long id) {
    return isPlanned(id) || unplanned.containsKey(id);
  }

  Job of(Attempt attempt) {
    return Objects.requireNonNull(planned.get(attempt.id.getJob()));
  }

  /** Writes off the workers whose time has run out, and lets each job move on. */
  public void tick() {
    ticks++;
    List<Worker> lost =
        roster.expire(planned.values().stream().mapToLong(job -> job.plan.cost()).max().orElse(0));
    lost.forEach(worker -> context.ledgers.lost(worker.name()));
    if (ticks % TICKS_PER_SECOND == 0) {
      List<JobSpace> heldAtTheirEnds =
          planned.values().stream()
              .filter(job -> job.recorder.obstacle().isPresent())
              .map(job -> job.space)
              .toList();
      arbiter.decide(going(), heldAtTheirEnds, roster.outlook(), context.now());
    }
    for (Job job : planned.values()) {
      job.doWithout(lost);
      startIfGathered(job);
      boolean itsSecond = (ticks + job.id) % TICKS_PER_SECOND == 0;
      job.verdicts.review(itsSecond);
      if (itsSecond) {
        job.tasks.sets.forEach(taskSet -> taskSet.backlog.refile());
      }
      job.tick();
    }
    failTheOneThatFillsTheHeap();
  }

  /** The jobs that are not ending. */
  List<JobSpace> going() {
    return planned.values().stream()
        .filter(job -> !job.recorder.ending())
        .map(job -> job.space)
        .toList();
  }

  public void changed(JobRecord record) {
    long id = record.getId();
    if (record.getState() != JobState.RUNNING) {
      remove(id);
    } else if (!isRunning(id)) {
      await(new Unplanned(record, context.now(), new ArrayList<>()));
    } else {
      Unplanned waiting = unplanned.get(id);
      if (waiting != null && waiting.awaits() != 0 && awaitedBy(record) == 0) {
        await(new Unplanned(record, context.now(), waiting.deferred));
      }
    }
  }

  /** The job whose generation or whose space this one waits for, or 0. */
  private static long awaitedBy(JobRecord job) {
    return job.hasRewind() ? job.getRewind().getBehind() : job.getKeptInput().getAwaits();
  }

  /** Has the job planned, unless it waits for another. */
  private void await(Unplanned job) {
    unplanned.put(job.record.getId(), job);
    if (job.awaits() == 0) {
      context.act(new Action.PlanJob(job.record));
    }
  }

  public void replied(long id, Reply reply) {
    Job job = planned.get(id);
    if (job != null) {
      job.replied(reply);
      job.toPlanAgain().ifPresentOrElse(record -> planAgain(job, record), job::advance);
    }
  }

  /** It goes on from its recorded results. Its workers keep what they have for it. */
  private void planAgain(Job job, JobRecord record) {
    planned.remove(job.id);
    job.followUp.leave();
    given.remove(job.id);
    context.act(new Action.Release(job.plan));
    List<Deferred> steps = new ArrayList<>();
    for (Worker worker : job.shuffle.briefings.involved()) {
      steps.add(
          new Deferred(worker, worker.session(), next -> next.shuffle.briefings.involve(worker)));
    }
    await(new Unplanned(record, context.now(), steps));
  }

  private void remove(long id) {
    Unplanned early = unplanned.remove(id);
    if (early != null) {
      early.deferred.stream()
          .map(Deferred::worker)
          .distinct()
          .forEach(worker -> context.send(worker, SchedulerOrder.newBuilder().setForgetJob(id)));
    }
    Job job = planned.remove(id);
    if (job != null) {
      job.tasks.stop();
      job.followUp.leave();
      job.chronicle.close(job.figures());
      job.shuffle.briefings.dismissAll();
      context.act(new Action.Release(job.plan));
    }
    planningTroubles.remove(id);
    wanted.remove(id);
    given.remove(id);
    for (long waiting : List.copyOf(wanted.keySet())) {
      if (giveMemory(waiting, Objects.requireNonNull(wanted.get(waiting)))) {
        context.act(new Action.PlanJob(Objects.requireNonNull(unplanned.get(waiting)).record));
      }
    }
  }

  public void planned(long id, Plan plan, List<TaskResult> recorded) {
    planningTroubles.remove(id);
    if (unplanned.containsKey(id)
        && (given.containsKey(id) || giveMemory(id, Footprint.ofTasks(plan)))) {
      admit(id, plan, job -> job.inherit(recorded));
    } else {
      context.act(new Action.Release(plan));
    }
  }

  /**
   * A job that is alone or of high priority always gets it. Another is planned again when it does.
   */
  private boolean giveMemory(long id, long bytes) {
    long taken = given.values().stream().mapToLong(Long::longValue).sum();
    boolean high =
        Objects.requireNonNull(unplanned.get(id)).record.getSpec().getPriority() == Priority.HIGH;
    if (!high && !given.isEmpty() && taken + bytes > Footprint.MOST_FOR_TASKS) {
      wanted.put(id, bytes);
      return false;
    }
    wanted.remove(id);
    given.put(id, bytes);
    return true;
  }

  public void planDelayed(long id, String reason) {
    if (unplanned.containsKey(id)) {
      planningTroubles.put(id, reason);
    }
  }

  private void failTheOneThatFillsTheHeap() {
    List<Job> going = planned.values().stream().filter(job -> !job.recorder.ending()).toList();
    if (going.stream().mapToLong(Footprint::ofResults).sum() > Footprint.MOST_FOR_RESULTS) {
      Job largest = Collections.max(going, Comparator.comparingLong(Footprint::ofResults));
      update(
          largest.id,
          job ->
              job.fail(
                  ErrorCode.INVALID,
                  Errors.outOfMemory(Footprint.MOST_FOR_RESULTS, Footprint.ofResults(job))));
    }
  }

  public void planFailed(long id, Failure failure) {
    Consumer<Job> fail = job -> job.fail(failure.getCode(), failure.getMessage());
    if (unplanned.containsKey(id)) {
      admit(id, Plan.empty(), fail);
    } else {
      update(id, fail);
    }
  }

  private void admit(long id, Plan plan, Consumer<Job> firstStep) {
    Unplanned early = Objects.requireNonNull(unplanned.remove(id));
    Tally tally = new Tally((context.now() - early.since) / 1e9, early.record.getProgress());
    Job job =
        new Job(context, roster, workloads, knownHomes, fallbackTurns, early.record, plan, tally);
    planned.put(id, job);
    firstStep.accept(job);
    for (Deferred deferred : early.deferred) {
      if (deferred.worker.session() == deferred.session) {
        deferred.step.accept(job);
      }
    }
    startIfGathered(job);
    job.advance();
  }

  /** Starts a job as soon as no further worker is expected that could have a part of it. */
  private void startIfGathered(Job job) {
    if (job.started() || job.recorder.ending()) {
      return;
    }
    if (roster.gathered() || job.partsDone() || holdersAttached(job)) {
      job.start();
    }
  }

  private boolean holdersAttached(Job job) {
    return !roster.live().isEmpty()
        && job.tasks.maps.tasks.stream()
            .map(job.places::of)
            .allMatch(holders -> roster.findAll(holders).size() == holders.size());
  }

  /** Applies a step to a job if it is planned, and lets the job move on. */
  void update(long id, Consumer<Job> step) {
    Job job = planned.get(id);
    if (job != null) {
      step.accept(job);
      job.advance();
    }
  }

  /** Like {@link #update}, but keeps the step for later if the job is still being planned. */
  void updateOncePlanned(long id, Worker from, Consumer<Job> step) {
    Unplanned early = unplanned.get(id);
    if (early != null) {
      early.deferred.add(new Deferred(from, from.session(), step));
    }
    update(id, step);
  }

  public @Nullable JobReport report(long id) {
    Job job = planned.get(id);
    if (job != null) {
      return Reports.ofRunning(job, roster, planned.values());
    }
    Unplanned early = unplanned.get(id);
    return early == null
        ? null
        : early.record.getProgress().getReport().toBuilder()
            .addWaiting(whyUnplanned(early))
            .build();
  }

  private String whyUnplanned(Unplanned job) {
    long id = job.record.getId();
    if (job.record.getRewind().getBehind() != 0) {
      return "The disks are full. This job gave its space to job %d, and begins again when that has ended"
          .formatted(job.awaits());
    }
    if (job.awaits() != 0) {
      return "Waiting for the maps of job %d, which reads the same files".formatted(job.awaits());
    }
    return wanted.containsKey(id)
        ? "Waiting for other jobs to end: the scheduler has no memory for more tasks"
        : planningTroubles.getOrDefault(id, "Planning");
  }
}

package roost.scheduler.core.jobs;

import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.tasks.Attempt;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.space.FullHomes;
import roost.scheduler.space.Litter;
import roost.scheduler.space.Prospects;
import roost.scheduler.space.Refusals;
import roost.scheduler.space.Reservations;
import roost.scheduler.space.Tenant;
import roost.wire.Frames;
import roost.wire.Runs;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.SpaceUse;
import roost.wire.proto.TaskResult;

/** Shows one job to {@code roost.scheduler.space}, and carries out what that decides. */
final class JobSpace implements Tenant {
  /** A task that has written so many times the largest finished part may never end. */
  private static final int RUNAWAY = 2;

  final FullHomes fullHomes;

  private final Context context;
  private final Roster roster;
  private final Job job;
  private final Refusals refusals;
  private final Litter litter;
  private final Reservations reservations = new Reservations();
  private final Prospects prospects;

  /** What earlier stages' files still hold. */
  private final long temporaryBytes;

  private int tasksDone;
  private String complaint = "The workers have no room for the job's output";

  JobSpace(Context context, Roster roster, Job job, long temporaryBytes) {
    this.context = context;
    this.roster = roster;
    this.job = job;
    this.temporaryBytes = temporaryBytes;
    refusals = new Refusals(context.ledgers);
    fullHomes = new FullHomes(context.ledgers, refusals);
    prospects = new Prospects(context.ledgers, context.now());
    litter = new Litter(context.ledgers, job.id);
  }

  void refused(Attempt attempt, AttemptEnded ended) {
    attempt.lackedRoom = true;
    Task task = attempt.task;
    Worker worker = attempt.worker;
    complaint = task + " on " + worker.name() + ": " + Errors.messageOf(ended);
    var refusal =
        new Refusals.Refusal(
            task.toString(),
            worker.name(),
            worker.slots(),
            task.lackedRoom || worker.disks == 1,
            ended.getFailure());
    if (ended.getFailure().getNoRoomForBlocks()) {
      refusals.everywhere(refusal, attempt.roomWait(), context.now());
    } else {
      task.lackedRoom = true;
      task.avoided.addAll(names(roster.live()));
      refusals
          .redirect(refusal, names(job.crew.inService()), context.now())
          .forEach(task.avoided::remove);
    }
    clearLitterIfDue();
  }

  /** See {@link Reservations}. Returns whether room is coming. */
  boolean claimRoom(Task task, List<JobSpace> others) {
    Set<String> gaining =
        reservations.claim(this, names(job.crew.inService()), others, context.ledgers);
    task.avoided.removeAll(gaining);
    return !gaining.isEmpty();
  }

  private void clearLitterIfDue() {
    if (litter.noteReach()) {
      fullHomes.forgetMoves();
    }
    long wastedBytes =
        job.tally.report().getUsage().getShuffleBytes() - job.shuffle.sources.logBytes();
    if (refusals.isStuck()
        && !job.shuffle.reads.awaitedHomes().isEmpty()
        && litter.takeTurnToClear(wastedBytes, expectedBytes())) {
      job.shuffle.rehouse(fullHomes.emptyInPlace(job.shuffle.reads.neededPartitions()));
    }
  }

  private long expectedBytes() {
    return (long) job.shuffle.reads.expectedBytes();
  }

  /** Call it before the result is accepted. */
  void succeeded(Task task) {
    if (!task.wasDone) {
      tasksDone++;
      reservations.gotFurther();
      litter.gotFurther();
    }
    if (task.lackedRoom || refusals.isStuck()) {
      refusals.succeeded(task.toString(), !task.wasDone);
    }
  }

  void homeIsFull(Worker home) {
    if (job.shuffle.reads.awaitedOn(home).isEmpty()) {
      return;
    }
    complaint = home.name() + " has no room for the job's shuffle";
    List<Worker> involved =
        job.shuffle.briefings.involved().stream().filter(job.crew::has).toList();
    if (fullHomes.reported(home.name(), names(involved), context.now())) {
      involved.forEach(
          each -> context.send(each, SchedulerOrder.newBuilder().setSizePartitions(job.id)));
    }
    clearLitterIfDue();
  }

  void tick() {
    prospects.noteFirstRooms(context.now());
    if (fullHomes.tick(context.now())) {
      fullHomes
          .plan(job.shuffle.reads.neededPartitions(), names(job.crew.inService()), expectedBytes())
          .ifPresent(job.shuffle::rehouse);
    }
  }

  private static List<String> names(Collection<Worker> workers) {
    return workers.stream().map(Worker::name).toList();
  }

  /** What the job's status says of space. */
  Optional<String> reasonToWait() {
    if (refusals.pausesWriters()) {
      return Optional.of(
          "The output is expected to need more room than the disks have free. Tasks pause for up to"
              + " four minutes, in case stopped attempts still hold it");
    }
    if (reservations.isWaiting()) {
      return Optional.of("A task was refused room that other jobs may hold, and waits for them");
    }
    boolean writersWait = waitingOutputBytes().isPresent();
    boolean getsOn =
        !writersWait
            && running()
                .anyMatch(each -> refusals.roomHasReturned(each.worker.name(), each.outputBytes()));
    if (refusals.isStuck() && !getsOn) {
      return Optional.of("The disks are full. Remove files or add workers. " + complaint);
    }
    return writersWait
        ? Optional.of("The disks are full. Tasks wait for room that is being freed")
        : Optional.empty();
  }

  /** Without the copies. */
  long outputBytes() {
    return finishedParts().getSum();
  }

  private LongSummaryStatistics finishedParts() {
    return job.tasks.parts().tasks.stream()
        .flatMap(task -> Stream.ofNullable(task.result))
        .mapToLong(TaskResult::getFileBytes)
        .summaryStatistics();
  }

  SpaceUse use() {
    return context.ledgers.useOf(job.id).toBuilder()
        .setOutputBytes(Frames.COPIES * (temporaryBytes + outputBytes()))
        .build();
  }

  @Override
  public long run() {
    return job.id;
  }

  @Override
  public int priority() {
    return job.entitlement.rank;
  }

  @Override
  public Refusals refusals() {
    return refusals;
  }

  @Override
  public Prospects prospects() {
    return prospects;
  }

  @Override
  public long storedBytes() {
    return Frames.COPIES * (temporaryBytes + outputBytes() + unfinishedOutput().getSum());
  }

  @Override
  public long usefulBytes() {
    return Frames.COPIES
        * (temporaryBytes + outputBytes() + running().mapToLong(Attempt::outputBytes).sum());
  }

  @Override
  public Reservations reservations() {
    return reservations;
  }

  /** The most that an attempt has written, for each task that is not done and has written any. */
  private LongSummaryStatistics unfinishedOutput() {
    Map<String, Long> byTask = refusals.abandonedBytes();
    job.tasks.sets.stream()
        .flatMap(taskSet -> taskSet.tasks.stream())
        .filter(task -> task.mostOutputBytes > 0 && !task.done())
        .forEach(task -> byTask.merge(task.toString(), task.mostOutputBytes, Math::max));
    return byTask.values().stream().mapToLong(Long::longValue).summaryStatistics();
  }

  @Override
  public long stoppedBytesInItsWay(long roomBytes) {
    TaskSet parts = job.tasks.parts();
    long stopped = parts.stoppedOutput.bytes(context.now());
    if (stopped == 0) {
      return 0;
    }
    OptionalDouble needed = outputToCome();
    double reach = (double) roomBytes / Frames.COPIES + stopped + unfinishedOutput().getSum();
    return needed.isPresent() && needed.getAsDouble() <= reach ? Frames.COPIES * stopped : 0;
  }

  @Override
  public OptionalDouble outputToCome() {
    TaskSet parts = job.tasks.parts();
    if (parts.done() == 0) {
      return parts.expectedOutputBytes();
    }
    LongSummaryStatistics finished = finishedParts();
    return unfinishedOutput().getMax() <= RUNAWAY * finished.getMax()
        ? OptionalDouble.of((parts.tasks.size() - parts.done()) * finished.getAverage())
        : OptionalDouble.empty();
  }

  private Stream<Attempt> running() {
    return job.tasks.sets.stream().flatMap(taskSet -> taskSet.running().stream());
  }

  @Override
  public OptionalLong waitingOutputBytes() {
    if (refusals.pausesWriters()) {
      return OptionalLong.of(refusals.refusedOutputBytes());
    }
    return running()
        .filter(each -> each.roomWait().isPositive())
        .mapToLong(Attempt::outputBytes)
        .max();
  }

  @Override
  public int tasksDone() {
    return tasksDone;
  }

  @Override
  public boolean hasAttempts() {
    return job.tasks.attemptsRunning() > 0;
  }

  @Override
  public boolean helpsItself() {
    return fullHomes.isEmpty()
        ? !refusals.blocksStillLackRoom()
            && running()
                .anyMatch(
                    each ->
                        each.fraction() > 0
                            && !refusals.cameFrom(each.worker.name())
                            && !each.task.lackedRoom)
        : fullHomes.mayMove();
  }

  @Override
  public Set<String> awaitedWorkers() {
    return job.crew.awaited();
  }

  @Override
  public void askTheTrash(long heldBytes) {
    context.act(new Action.WantRoom(heldBytes));
  }

  @Override
  public void yieldTo(Tenant other) {
    long ahead = Runs.jobOf(other.run());
    context.note("Job %s gives its space to job %d".formatted(Runs.name(job.id), ahead));
    job.fail(ErrorCode.NO_SPACE, Errors.gaveItsSpace(ahead));
    job.recorder.yieldTo(ahead);
  }

  @Override
  public void failForSpace() {
    job.fail(ErrorCode.NO_SPACE, Errors.outOfSpace(complaint));
  }
}

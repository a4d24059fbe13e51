package roost.scheduler.core.jobs;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.scheduler.core.tasks.Parts;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.tasks.TaskSet;
import roost.scheduler.core.tasks.TaskTable;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Worker;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.Handover;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.LogGeneration;
import roost.wire.proto.RecordResults;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.SetBoundaries;
import roost.wire.proto.TaskResult;

/**
 * Writes a job's boundaries, results and end to the log. One command is in flight at a time, which
 * keeps a task's results in order, and gathers those that arrive meanwhile into the next batch.
 */
final class Recorder {
  private static final int MOST_BATCH_BYTES = 2 << 20;

  /** A folder may take two bytes of a path, and as much work as a file. */
  private static final int BYTES_FOR_A_FOLDER = 16;

  /** The log reads the piece's list of files again. */
  private static final long BYTES_FOR_A_JOINED_PIECE = 16 << 10;

  private static final Set<ErrorCode> PASSING =
      Set.of(
          ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER, ErrorCode.FENCED);

  /** The scheduler holds a whole result only here. */
  private record Unlogged(Task task, TaskResult result, Worker worker) {
    boolean counts() {
      return task.result != null && task.result.getAttempt().equals(result.getAttempt());
    }
  }

  private final Context context;
  private final long job;
  private final TaskTable tasks;
  private final Parts parts;
  private final SequencedMap<Task, Unlogged> waiting = new LinkedHashMap<>();
  private final Map<Task, Unlogged> batch = new LinkedHashMap<>();
  private long unloggedBytes;
  private @Nullable EndJob end;
  private Command.@Nullable KindCase inFlight;
  private long retryAt;
  private Optional<String> obstacle = Optional.empty();

  Recorder(Context context, long job, TaskTable tasks, Parts parts) {
    this.parts = parts;
    this.context = context;
    this.job = job;
    this.tasks = tasks;
  }

  void record(Task task, TaskResult result, Worker worker) {
    enqueue(new Unlogged(task, result, worker));
  }

  private void enqueue(Unlogged next) {
    if (next.counts()) {
      Unlogged replaced = waiting.put(next.task, next);
      unloggedBytes += next.result.getSerializedSize();
      if (replaced != null) {
        unloggedBytes -= replaced.result.getSerializedSize();
      }
    }
  }

  long unloggedBytes() {
    return unloggedBytes;
  }

  /** Whether the log holds every result of this phase that it was given. */
  boolean hasLogged(TaskSet taskSet) {
    return Stream.concat(batch.keySet().stream(), waiting.keySet().stream())
        .noneMatch(task -> tasks.of(task).equals(taskSet));
  }

  /** Whether the log holds every result that it was given. */
  boolean idle() {
    return inFlight == null && waiting.isEmpty();
  }

  boolean hasLogged(Task task) {
    return task.done() && !waiting.containsKey(task) && !batch.containsKey(task);
  }

  boolean ending() {
    return end != null;
  }

  /** Why the log holds back the job's end. */
  Optional<String> obstacle() {
    return obstacle;
  }

  /** The first verdict stands. */
  void end(JobState state, JobReport report) {
    if (end == null) {
      end =
          EndJob.newBuilder()
              .setJob(job)
              .setEpoch(context.epoch)
              .setState(state)
              .setReport(report)
              .build();
    }
  }

  /** Asks the log to rewind the job in place of its failure. One of an earlier format won't. */
  void yieldTo(long ahead) {
    end = Objects.requireNonNull(end).toBuilder().setYieldsTo(ahead).build();
  }

  boolean isBusy() {
    return inFlight != null || context.now() < retryAt;
  }

  /** It must not be busy. */
  void proposeBoundaries(Supplier<Boundaries> offThisThread) {
    SetBoundaries.Builder command = SetBoundaries.newBuilder().setJob(job).setEpoch(context.epoch);
    propose(
        Command.KindCase.SET_BOUNDARIES,
        () -> Command.newBuilder().setSetBoundaries(command.setBoundaries(offThisThread.get())));
  }

  /** It must not be busy. */
  void proposeGeneration(Supplier<LogGeneration.Builder> offThisThread) {
    propose(
        Command.KindCase.LOG_GENERATION,
        () ->
            Command.newBuilder()
                .setLogGeneration(offThisThread.get().setJob(job).setEpoch(context.epoch)));
  }

  /** Proposes the end or the next results, unless it is busy. A batch's first has a handover. */
  void flush(Function<TaskResult, Handover> handover) {
    if (isBusy()) {
      return;
    }
    if (end != null) {
      propose(Command.newBuilder().setEndJob(end));
    } else if (!waiting.isEmpty()) {
      proposeResults(handover);
    }
  }

  private void proposeResults(Function<TaskResult, Handover> handover) {
    RecordResults.Builder command = RecordResults.newBuilder().setJob(job).setEpoch(context.epoch);
    long bytes = 0;
    while (!waiting.isEmpty() && bytes < MOST_BATCH_BYTES) {
      Unlogged next = waiting.pollFirstEntry().getValue();
      TaskResult result = next.result;
      if (!next.counts()) {
        unloggedBytes -= result.getSerializedSize();
      } else {
        command.addResults(
            batch.isEmpty()
                ? result.toBuilder().setHandover(handover.apply(result)).build()
                : result);
        batch.put(next.task, next);
        bytes += result.getSerializedSize() + BYTES_FOR_A_FOLDER * mostFolders(result);
        bytes +=
            BYTES_FOR_A_JOINED_PIECE * (result.getJoins().getEnd() - result.getJoins().getStart());
      }
    }
    if (!batch.isEmpty()) {
      propose(Command.newBuilder().setRecordResults(command));
    }
  }

  private static long mostFolders(TaskResult result) {
    return result.getFilesList().stream()
        .flatMapToInt(file -> file.getPath().chars())
        .filter(c -> c == '/')
        .count();
  }

  private void propose(Command.Builder command) {
    propose(command.getKindCase(), () -> command);
  }

  private void propose(Command.KindCase kind, Action.Draft draft) {
    inFlight = kind;
    context.act(new Action.Propose(job, draft));
  }

  /** Returns the refusal, if it is one that the job can't get past. */
  Optional<Failure> replied(Reply reply) {
    boolean wasEnd = inFlight == Command.KindCase.END_JOB;
    inFlight = null;
    Optional<Failure> fatal = Optional.empty();
    if (reply.hasFailure()) {
      fatal = refused(reply.getFailure(), wasEnd);
    } else if (wasEnd) {
      // Nothing more to write: the job is removed when its end is announced.
      retryAt = Long.MAX_VALUE;
    } else {
      batch.values().forEach(this::logged);
    }
    batch.values().forEach(each -> unloggedBytes -= each.result.getSerializedSize());
    batch.clear();
    return fatal;
  }

  private void logged(Unlogged done) {
    if (done.counts()) {
      tasks.of(done.task).logged(done.task);
      parts.logged(done.task);
    }
    context.send(done.worker, SchedulerOrder.newBuilder().setLogged(done.result.getAttempt()));
  }

  boolean awaitsGeneration() {
    return inFlight == Command.KindCase.LOG_GENERATION;
  }

  boolean awaitsBoundaries() {
    return inFlight == Command.KindCase.SET_BOUNDARIES;
  }

  private Optional<Failure> refused(Failure failure, boolean wasEnd) {
    if (failure.getCode() == ErrorCode.BLOCK_SEALED) {
      runAgainWhatWasSealed(Set.copyOf(failure.getBlocksList()));
      return Optional.empty();
    }
    retryAt = context.now() + Event.Tick.INTERVAL.toNanos();
    obstacle =
        Optional.of(failure.getMessage())
            .filter(_ -> wasEnd && failure.getCode() == ErrorCode.UNAVAILABLE);
    if (PASSING.contains(failure.getCode())) {
      // Safe even if the batch was logged: recording an attempt again changes nothing.
      batch.values().forEach(this::enqueue);
      return Optional.empty();
    }
    if (wasEnd && end != null && end.getState() == JobState.SUCCEEDED) {
      end = null;
    } else if (wasEnd && end != null) {
      // The job must end, even if its figures can't be logged.
      JobReport.Builder bare =
          JobReport.newBuilder()
              .setError(end.getReport().getError())
              .setErrorCode(end.getReport().getErrorCode());
      end = end.toBuilder().setReport(bare).build();
    }
    return Optional.of(failure);
  }

  private void runAgainWhatWasSealed(Set<Long> sealed) {
    batch.forEach(
        (task, each) -> {
          boolean hit =
              each.result.getFilesList().stream()
                  .flatMap(file -> file.getData().getExtentsList().stream())
                  .anyMatch(extent -> sealed.contains(extent.getBlock()));
          if (hit && each.counts()) {
            tasks.of(task).undo(task);
          } else {
            enqueue(each);
          }
        });
  }
}

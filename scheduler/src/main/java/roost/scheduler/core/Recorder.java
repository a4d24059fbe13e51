package roost.scheduler.core;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.Handover;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.RecordResults;
import roost.wire.proto.Reply;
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

  private static final Set<ErrorCode> PASSING =
      Set.of(
          ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER, ErrorCode.FENCED);

  private final Context context;
  private final long job;
  private final TaskTable tasks;
  private final SequencedSet<Task> waiting = new LinkedHashSet<>();
  private final Map<Task, TaskResult> batch = new LinkedHashMap<>();
  private @Nullable EndJob end;
  private Command.@Nullable KindCase inFlight;
  private long retryAt;

  Recorder(Context context, long job, TaskTable tasks) {
    this.context = context;
    this.job = job;
    this.tasks = tasks;
  }

  void record(Task task) {
    waiting.add(task);
  }

  /** Whether the log holds every result that it was given. */
  boolean idle() {
    return inFlight == null && waiting.isEmpty();
  }

  boolean hasLogged(Task task) {
    return task.done() && !waiting.contains(task) && !batch.containsKey(task);
  }

  boolean ending() {
    return end != null;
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
      Task task = waiting.removeFirst();
      TaskResult result = task.result;
      if (result != null) {
        command.addResults(
            batch.isEmpty()
                ? result.toBuilder().setHandover(handover.apply(result)).build()
                : result);
        batch.put(task, result);
        bytes += result.getSerializedSize() + BYTES_FOR_A_FOLDER * mostFolders(result);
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
    }
    batch.clear();
    return fatal;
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
    if (PASSING.contains(failure.getCode())) {
      // Safe even if the batch was logged: recording an attempt again changes nothing.
      waiting.addAll(batch.keySet());
      return Optional.empty();
    }
    if (wasEnd && end != null && end.getState() == JobState.SUCCEEDED) {
      end = null;
    }
    return Optional.of(failure);
  }

  private void runAgainWhatWasSealed(Set<Long> sealed) {
    batch.forEach(
        (task, result) -> {
          boolean hit =
              result.getFilesList().stream()
                  .flatMap(file -> file.getData().getExtentsList().stream())
                  .anyMatch(extent -> sealed.contains(extent.getBlock()));
          if (hit && result.equals(task.result)) {
            tasks.of(task).undo(task);
          } else {
            waiting.add(task);
          }
        });
  }
}

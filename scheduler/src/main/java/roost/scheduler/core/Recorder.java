package roost.scheduler.core;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Command;
import roost.wire.proto.Counter;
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
  private static final Set<ErrorCode> PASSING =
      Set.of(
          ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER, ErrorCode.FENCED);

  private final Context context;
  private final Job job;
  private final SequencedSet<Task> waiting = new LinkedHashSet<>();
  private final Map<Task, TaskResult> batch = new LinkedHashMap<>();
  private @Nullable EndJob end;
  private Command.@Nullable KindCase inFlight;
  private long retryAt;

  Recorder(Context context, Job job) {
    this.context = context;
    this.job = job;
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
              .setJob(job.id)
              .setEpoch(context.epoch)
              .setState(state)
              .setReport(report)
              .build();
    }
  }

  /** Proposes the next command, if there is one and none is in flight. */
  void flush() {
    if (inFlight != null || context.now() < retryAt) {
      return;
    }
    if (end != null) {
      propose(Command.newBuilder().setEndJob(end));
    } else if (job.started()
        && job.needsBoundaries()
        && job.tasks.samples.complete()
        && job.shuffle.kept.settled()) {
      proposeBoundaries();
    } else if (!waiting.isEmpty()) {
      proposeResults();
    }
  }

  private void proposeBoundaries() {
    List<TaskResult> samples = job.tasks.samples.results();
    UnaryOperator<Boundaries> withKept = job.shuffle.kept.choice(job.plan);
    SetBoundaries.Builder command =
        SetBoundaries.newBuilder().setJob(job.id).setEpoch(context.epoch);
    propose(
        Command.KindCase.SET_BOUNDARIES,
        () ->
            Command.newBuilder()
                .setSetBoundaries(
                    command.setBoundaries(
                        withKept.apply(
                            job.plan.sample().boundaries(samples, job.plan.reduces())))));
  }

  private void proposeResults() {
    RecordResults.Builder command =
        RecordResults.newBuilder().setJob(job.id).setEpoch(context.epoch);
    long bytes = 0;
    while (!waiting.isEmpty() && bytes < MOST_BATCH_BYTES) {
      Task task = waiting.removeFirst();
      TaskResult result = task.result;
      if (result != null) {
        command.addResults(batch.isEmpty() ? withHandover(result) : result);
        batch.put(task, result);
        bytes += result.getSerializedSize();
      }
    }
    if (!batch.isEmpty()) {
      propose(Command.newBuilder().setRecordResults(command));
    }
  }

  private TaskResult withHandover(TaskResult result) {
    Handover.Builder handover = job.tally.handover().setPlan(job.plan.fingerprint());
    List<Counter> mapTotals = job.mapTotals();
    if (mapTotals != null && job.digest().stream().anyMatch(d -> d == result.getDigest())) {
      handover.setMapsCounted(true).addAllMapCounters(mapTotals);
    }
    return result.toBuilder().setHandover(handover).build();
  }

  private void propose(Command.Builder command) {
    propose(command.getKindCase(), () -> command);
  }

  private void propose(Command.KindCase kind, Action.Draft draft) {
    inFlight = kind;
    context.act(new Action.Propose(job.id, draft));
  }

  void replied(Reply reply) {
    Command.KindCase kind = inFlight;
    inFlight = null;
    if (reply.hasFailure()) {
      refused(reply.getFailure(), kind);
    } else if (kind == Command.KindCase.SET_BOUNDARIES) {
      job.boundariesLogged(reply.getJob());
    } else if (kind == Command.KindCase.END_JOB) {
      // Nothing more to write: the job is removed when its end is announced.
      retryAt = Long.MAX_VALUE;
    }
    batch.clear();
  }

  private void refused(Failure failure, Command.@Nullable KindCase kind) {
    if (failure.getCode() == ErrorCode.BLOCK_SEALED) {
      runAgainWhatWasSealed(Set.copyOf(failure.getBlocksList()));
      return;
    }
    retryAt = context.now() + Event.Tick.INTERVAL.toNanos();
    if (PASSING.contains(failure.getCode())) {
      // Safe even if the batch was logged: recording an attempt again changes nothing.
      waiting.addAll(batch.keySet());
    } else {
      if (kind == Command.KindCase.END_JOB && end != null && end.getState() == JobState.SUCCEEDED) {
        end = null;
      }
      job.fail(failure.getCode(), "The job's results were refused: " + failure.getMessage());
    }
  }

  private void runAgainWhatWasSealed(Set<Long> sealed) {
    batch.forEach(
        (task, result) -> {
          boolean hit =
              result.getFilesList().stream()
                  .flatMap(file -> file.getData().getExtentsList().stream())
                  .anyMatch(extent -> sealed.contains(extent.getBlock()));
          if (hit && result.equals(task.result)) {
            job.tasks.of(task).undo(task);
          } else {
            waiting.add(task);
          }
        });
  }
}

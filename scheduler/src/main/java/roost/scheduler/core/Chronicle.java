package roost.scheduler.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import roost.wire.proto.JobProgress;
import roost.wire.proto.JobReport;
import roost.wire.proto.Mark;
import roost.wire.proto.RecordResults;

/**
 * Logs a job's timeline and figures now and then, so that they outlast this scheduler, and so that
 * whoever watches the job reads the log and leaves the scheduler alone. The last entry follows the
 * job's end, which therefore never waits for it.
 */
final class Chronicle {
  /** Attempts that start later are left off the timeline. */
  private static final int MOST_MARKS = 200_000;

  private static final int MOST_MARKS_PER_ENTRY = 4000;
  private static final int MOST_REASON_CHARS = 120;
  private static final long SHORTEST_GAP_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  /** Between those bounds, the gap is this fraction of the job's age. */
  private static final int GAPS_PER_AGE = 200;

  private final Context context;
  private final long job;
  private final long begun;
  private final List<Mark.Builder> unlogged = new ArrayList<>();
  private JobProgress logged = JobProgress.getDefaultInstance();
  private long loggedAt;
  private int marks;

  Chronicle(Context context, long job, int earlierMarks) {
    this.context = context;
    this.job = job;
    begun = context.now();
    loggedAt = begun;
    marks = earlierMarks;
  }

  void started(Attempt attempt) {
    if (marks < MOST_MARKS) {
      attempt.onTimeline = true;
      mark(attempt, Mark.Kind.STARTED).setWorker(attempt.worker.name());
    }
  }

  /** An attempt's first end stands. */
  void ended(Attempt attempt, Mark.Kind how) {
    ended(attempt, how, "");
  }

  void failed(Attempt attempt, String message) {
    ended(attempt, Mark.Kind.FAILED, Excerpts.head(message, MOST_REASON_CHARS));
  }

  private void ended(Attempt attempt, Mark.Kind how, String reason) {
    if (attempt.onTimeline) {
      attempt.onTimeline = false;
      mark(attempt, how).setReason(reason);
    }
  }

  private Mark.Builder mark(Attempt attempt, Mark.Kind kind) {
    marks++;
    unlogged.add(
        Mark.newBuilder()
            .setKind(kind)
            .setPhase(attempt.task.phase)
            .setTask(attempt.task.index)
            .setEpoch((int) attempt.id.getEpoch())
            .setNumber(attempt.id.getNumber())
            .setMillis(nowMillis()));
    return unlogged.getLast();
  }

  void logIfDue(Supplier<JobProgress.Builder> figures) {
    long gap =
        Math.clamp((context.now() - begun) / GAPS_PER_AGE, SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS);
    if (context.now() - loggedAt >= gap || unlogged.size() >= MOST_MARKS_PER_ENTRY) {
      log(figures.get());
    }
  }

  /** For the job's next plan. */
  JobProgress handOver(JobProgress.Builder figures) {
    log(figures);
    return logged;
  }

  /** The job has ended. If it was cancelled, this gives it its report. */
  void close(JobReport.Builder report) {
    log(JobProgress.newBuilder().setReport(report).setLast(true));
  }

  private void log(JobProgress.Builder figures) {
    loggedAt = context.now();
    JobProgress progress = figures.setMarks(marks).build();
    if (progress.equals(logged)) {
      return;
    }
    logged = progress;
    RecordResults.Builder entry =
        RecordResults.newBuilder().setJob(job).setEpoch(context.epoch).setProgress(progress);
    unlogged.forEach(mark -> entry.addMarks(mark.setMillis(mark.getMillis() - nowMillis())));
    unlogged.clear();
    context.act(new Action.Chronicled(entry.build()));
  }

  private long nowMillis() {
    return context.now() / 1_000_000;
  }
}

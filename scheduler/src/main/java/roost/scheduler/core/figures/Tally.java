package roost.scheduler.core.figures;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.workers.Worker;
import roost.wire.JobTotals;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptLog;
import roost.wire.proto.Counter;
import roost.wire.proto.Handover;
import roost.wire.proto.JobProgress;
import roost.wire.proto.JobReport;
import roost.wire.proto.Phase;
import roost.wire.proto.Usage;

/** What a job's attempts have used and logged, whether or not their results count. */
public final class Tally {
  private static final int MOST_FAILURE_LOGS = 20;
  private static final int MOST_OTHER_LOGS = 40;
  private static final int MOST_LOG_CHARS = 8 << 10;

  private final double planSeconds;

  /** Workers repeat an end after attaching again; only the first one is counted. */
  private final Set<AttemptId> unaccounted = new HashSet<>();

  private final Deque<AttemptLog> failureLogs = new ArrayDeque<>();
  private final Deque<AttemptLog> otherLogs = new ArrayDeque<>();
  private final BitSet countedMaps;
  private Usage usage;
  private boolean handedOver;
  private int mapsRerun;
  private double reduceSeconds;
  private @Nullable Long tickedAt;
  private int attemptsFailed;
  private int piecesDivided;
  private final Counters failures = new Counters();

  /** Goes on from what an earlier scheduler logged, if there was one. */
  public Tally(double planSeconds, JobProgress earlier) {
    JobReport report = earlier.getReport();
    this.planSeconds = earlier.hasReport() ? report.getPlanSeconds() : planSeconds;
    countedMaps = BitSet.valueOf(earlier.getCountedMaps().toByteArray());
    usage = report.getUsage();
    mapsRerun = report.getMapsRerun();
    reduceSeconds = report.getReduceSeconds();
    attemptsFailed = report.getAttemptsFailed();
    piecesDivided = report.getPiecesDivided();
    failures.add(report.getFailuresList());
    failureLogs.addAll(report.getLogsList());
  }

  public void expect(AttemptId attempt) {
    unaccounted.add(attempt);
  }

  public void ended(AttemptEnded ended) {
    if (unaccounted.remove(ended.getAttempt())) {
      add(withoutReuse(ended.getUsage()));
      if (ended.hasResult() && ended.getAttempt().getPhase() == Phase.MAP) {
        countMap(ended.getAttempt().getTask(), ended.getUsage());
      }
    }
  }

  /** Input counts as reused once, however often its map runs. False if the map was counted. */
  private boolean countMap(int map, Usage used) {
    if (countedMaps.get(map)) {
      return false;
    }
    countedMaps.set(map);
    add(Usage.newBuilder().setReusedInput(used.getReusedInput()).build());
    return true;
  }

  private static Usage withoutReuse(Usage usage) {
    return usage.toBuilder().clearReusedInput().build();
  }

  /** The job will be planned again, into other maps. */
  public void forgetMaps() {
    countedMaps.clear();
    unaccounted.removeIf(attempt -> attempt.getPhase() == Phase.MAP);
    usage = withoutReuse(usage);
  }

  public void add(Usage more) {
    usage = JobTotals.combine(usage, more, Long::sum);
  }

  /** Counts a map that ended under an earlier scheduler, unless its totals include the map. */
  public void addEarlierMap(int map, Usage used) {
    if (countMap(map, used) && !handedOver) {
      add(withoutReuse(used));
    }
  }

  public void pieceMended() {
    piecesDivided++;
  }

  private static String causeOf(AttemptFailure failure) {
    return switch (failure.getBlame()) {
      case TASK, UNRECOGNIZED -> failure.getSignalled() ? "signal" : "job_code";
      case INPUT -> "bad_input";
      case SPACE -> "disk_full";
      case RUNNER -> "runner_start";
      case INVENTORY -> "kept_input_lost";
      case CLUSTER -> failure.getCause().name().toLowerCase(Locale.ROOT);
    };
  }

  /**
   * Handovers have only the total, so the last failures before a change of leader have no cause.
   */
  private List<Counter> failuresByCause() {
    long unknown = attemptsFailed - failures.toList().stream().mapToLong(Counter::getValue).sum();
    return JobTotals.sum(
        failures.toList(),
        unknown <= 0
            ? List.of()
            : List.of(Counter.newBuilder().setName("unknown").setValue(unknown).build()));
  }

  public void tick(long nowNanos, boolean reducing, boolean active) {
    long nanos = tickedAt == null ? 0 : nowNanos - tickedAt;
    reduceSeconds += reducing ? nanos / 1e9 : 0;
    if (active) {
      add(Usage.newBuilder().setActiveMillis(Math.round(nanos / 1e6)).build());
    }
    tickedAt = nowNanos;
  }

  public void mapRerun() {
    mapsRerun++;
  }

  public void log(AttemptEnded ended, Worker worker) {
    boolean failed = !ended.hasResult();
    if (failed) {
      attemptsFailed++;
      failures.add(
          List.of(Counter.newBuilder().setName(causeOf(ended.getFailure())).setValue(1).build()));
    } else if (ended.getLog().isEmpty()) {
      return;
    }
    Deque<AttemptLog> logs = failed ? failureLogs : otherLogs;
    logs.addLast(
        AttemptLog.newBuilder()
            .setAttempt(ended.getAttempt())
            .setWorker(worker.name())
            .setError(Excerpts.head(ended.getFailure().getMessage(), MOST_LOG_CHARS))
            .setText(Excerpts.tail(ended.getLog(), MOST_LOG_CHARS))
            .build());
    if (logs.size() > (failed ? MOST_FAILURE_LOGS : MOST_OTHER_LOGS)) {
      logs.removeFirst();
    }
  }

  public Handover.Builder handover() {
    return Handover.newBuilder()
        .setUsage(usage)
        .setMapsRerun(mapsRerun)
        .setAttemptsFailed(attemptsFailed);
  }

  /** Every figure only grows, so the largest is the latest. */
  public void inherit(Handover handover) {
    handedOver |= handover.hasUsage();
    // Unless no map is needed again, this scheduler counts what they reused itself.
    Usage used =
        handover.getMapsCounted() ? handover.getUsage() : withoutReuse(handover.getUsage());
    usage = JobTotals.combine(usage, used, Math::max);
    mapsRerun = Math.max(mapsRerun, handover.getMapsRerun());
    attemptsFailed = Math.max(attemptsFailed, handover.getAttemptsFailed());
  }

  /** For a successor. Only failures keep their logs, as this is written again and again. */
  public JobProgress.Builder progress(JobReport.Builder report) {
    return JobProgress.newBuilder()
        .setReport(report.clearLogs().addAllLogs(failureLogs).clearAttemptsRunning())
        .setCountedMaps(ByteString.copyFrom(countedMaps.toByteArray()));
  }

  public JobReport.Builder report() {
    List<AttemptLog> logs = new ArrayList<>(failureLogs);
    logs.addAll(otherLogs);
    return JobReport.newBuilder()
        .setPlanSeconds(planSeconds)
        .setReduceSeconds(reduceSeconds)
        .setMapsRerun(mapsRerun)
        .setAttemptsFailed(attemptsFailed)
        .addAllFailures(failuresByCause())
        .setPiecesDivided(piecesDivided)
        .setUsage(usage)
        .addAllLogs(logs);
  }
}

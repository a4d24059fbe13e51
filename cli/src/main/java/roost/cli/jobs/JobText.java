package roost.cli.jobs;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import roost.api.Finisher;
import roost.cli.terminal.SpaceText;
import roost.stream.StreamWarnings;
import roost.wire.Priorities;
import roost.wire.Runs;
import roost.wire.SpaceUses;
import roost.wire.TimeSpent;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Counter;
import roost.wire.proto.ExpectedEnd;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.Locality;
import roost.wire.proto.Priority;
import roost.wire.proto.StageReport;

/** A job's state in words. */
final class JobText {
  /** A shorter job has too few samples. */
  private static final int LEAST_EXPLAINED_SECONDS = 10;

  private JobText() {}

  static String state(JobRecord job) {
    return job.getState().name().toLowerCase(Locale.ROOT);
  }

  static String name(JobRecord job) {
    JobSpec spec = job.getSpec();
    return spec.getLabel().isEmpty() ? spec.getName() : spec.getName() + ":" + spec.getLabel();
  }

  /**
   * By how much it has missed its deadline, or is expected to. Negative if it has time to spare.
   */
  static long millisLate(JobRecord job) {
    long end =
        job.getState() == JobState.RUNNING
            ? Math.max(System.currentTimeMillis(), job.getExpectedEnd().getMillis())
            : job.getEndedMillis();
    return end - job.getSpec().getDeadlineMillis();
  }

  /** From submission to the end, or to now. */
  static double seconds(JobRecord job) {
    long end =
        job.getState() == JobState.RUNNING ? System.currentTimeMillis() : job.getEndedMillis();
    return Math.max(0, end - job.getSubmittedMillis()) / 1000.0;
  }

  static String progress(JobRecord job) {
    JobReport report = job.getReport();
    String waiting = report.getWaitingCount() == 0 ? "" : "; " + report.getWaiting(0);
    return "Job "
        + job.getId()
        + ": "
        + stage(job)
        + tasks(report)
        + outlook(job)
        + lateness(job)
        + waiting;
  }

  static String describe(JobRecord job) {
    JobReport report = job.getReport();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Job "
            + job.getId()
            + " ("
            + name(job)
            + ") "
            + state(job)
            + " after "
            + tenths(seconds(job))
            + " s: "
            + stage(job)
            + tasks(report)
            + outlook(job)
            + ".");
    if (job.getSpec().getDeadlineMillis() != 0) {
      lines.add("Deadline: " + clockTime(job.getSpec().getDeadlineMillis()) + lateness(job) + ".");
    }
    lines.addAll(endedStages(job));
    Locality input = report.getUsage().getInput();
    double total = (double) input.getLocal() + input.getRack() + input.getRemote();
    if (total > 0) {
      lines.add(
          "Read "
              + tenths(total / 1e6)
              + " MB: "
              + tenths(100.0 * input.getLocal() / total)
              + "% local, "
              + tenths(100.0 * input.getRack() / total)
              + "% same rack, "
              + tenths(100.0 * input.getRemote() / total)
              + "% remote.");
    }
    Map<String, Double> spent = TimeSpent.of(report.getUsage(), seconds(job));
    if (!spent.isEmpty() && seconds(job) >= LEAST_EXPLAINED_SECONDS) {
      lines.add(
          spent.entrySet().stream()
              .map(part -> Math.round(100 * part.getValue() / seconds(job)) + "% " + part.getKey())
              .collect(Collectors.joining(", ", "Its time went to: ", ".")));
    }
    long reused = report.getUsage().getReusedInput();
    if (reused > 0) {
      lines.add("Reused what earlier jobs kept of " + tenths(reused / 1e6) + " MB.");
    }
    if (SpaceUses.total(report.getSpace()) > 0) {
      lines.add("Space: " + SpaceText.of(report.getSpace()));
    }
    report.getWaitingList().forEach(reason -> lines.add("Waiting: " + reason));
    report.getStatusesList().forEach(status -> lines.add("Running: " + status));
    if (!report.getError().isEmpty()) {
      lines.add(report.getError());
    } else if (!report.getSummary().isEmpty()) {
      lines.add(report.getSummary().strip());
    } else {
      for (Counter counter : report.getCountersList()) {
        if (!StreamWarnings.isName(counter.getName())) {
          lines.add("  " + counter.getName() + ": " + counter.getValue());
        }
      }
      JobWarnings.of(job).forEach(warning -> lines.add(Finisher.WARNING + warning));
    }
    if (!report.getFinishedRuns().isEmpty()) {
      lines.add(
          "The finished runs are in the trash, as %s. To keep them, add --resume %d to the command."
              .formatted(report.getFinishedRuns(), job.getId()));
    }
    return String.join("\n", lines);
  }

  private static String stage(JobRecord job) {
    int stages = job.getSpec().getStagesCount();
    return stages == 0
        ? ""
        : "stage " + (job.getStage() + 1) + " of " + stages + named(job, job.getStage()) + ", ";
  }

  private static String named(JobRecord job, int stage) {
    String name = job.getSpec().getStages(stage).getName();
    return name.isEmpty() ? "" : " (" + name + ")";
  }

  private static List<String> endedStages(JobRecord job) {
    List<String> lines = new ArrayList<>();
    long start = 0;
    for (StageReport stage : job.getReport().getEndedStagesList()) {
      lines.add(
          "Stage "
              + (lines.size() + 1)
              + named(job, lines.size())
              + " took "
              + tenths((stage.getEndMillis() - start) / 1000.0)
              + " s: "
              + stage.getMaps()
              + " maps, "
              + stage.getReduces()
              + " reduces, "
              + tenths(stage.getWrittenBytes() / 1e6)
              + " MB of temporary files.");
      start = stage.getEndMillis();
    }
    return lines;
  }

  /** Who asked for what. */
  static String request(JobRecord job) {
    JobSpec spec = job.getSpec();
    String by = job.getOwner().isEmpty() ? "" : " by " + job.getOwner();
    String command = spec.getCommand().isEmpty() ? "." : ": " + spec.getCommand();
    return "Submitted"
        + by
        + (spec.getPriority() == Priority.NORMAL
            ? ""
            : " with " + Priorities.name(spec.getPriority()) + " priority")
        + " at "
        + Instant.ofEpochSecond(job.getSubmittedMillis() / 1000)
        + command;
  }

  /** How far a running job's phase has come. */
  private static String outlook(JobRecord job) {
    JobReport report = job.getReport();
    if (job.getState() != JobState.RUNNING || report.getMaps() == 0) {
      return expectedEnd(job);
    }
    double share = report.getReducing() ? report.getReduceShare() : report.getMapShare();
    String done =
        (report.getReducing() ? "; reduces " : "; maps ") + (int) (100 * share) + "% done";
    return done + expectedEnd(job);
  }

  private static String expectedEnd(JobRecord job) {
    ExpectedEnd end = job.getExpectedEnd();
    double left = Math.max(0, end.getMillis() - System.currentTimeMillis()) / 1000.0;
    return job.hasExpectedEnd()
        ? (end.getOrLater() ? ", at least " : ", about ")
            + roughly(left)
            + " left, until "
            + clockTime(end.getMillis())
        : "";
  }

  private static String lateness(JobRecord job) {
    return job.getSpec().getDeadlineMillis() == 0 || millisLate(job) <= 0
        ? ""
        : "; " + roughly(millisLate(job) / 1000.0) + " late";
  }

  /** Local, and with the date unless that is within half a day. */
  private static String clockTime(long millis) {
    LocalDateTime time =
        LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), ZoneId.systemDefault())
            .truncatedTo(ChronoUnit.MINUTES);
    boolean near = Math.abs(millis - System.currentTimeMillis()) < Duration.ofHours(12).toMillis();
    return near ? time.toLocalTime().toString() : time.toString();
  }

  private static String roughly(double seconds) {
    if (seconds < 100) {
      return (long) Math.ceil(seconds) + " s";
    }
    return seconds < 6000 ? Math.round(seconds / 60) + " min" : tenths(seconds / 3600) + " h";
  }

  static String attempt(JobRecord job, AttemptId id) {
    int stage = Runs.stageOf(id.getJob()) + 1;
    return (job.getSpec().getStagesCount() == 0 ? "" : "stage " + stage + ", ")
        + id.getPhase().name().toLowerCase(Locale.ROOT)
        + " "
        + id.getTask();
  }

  private static String tasks(JobReport report) {
    return report.getMapsDone()
        + "/"
        + report.getMaps()
        + " maps, "
        + report.getReducesDone()
        + "/"
        + report.getReduces()
        + " reduces"
        + (report.getPieces() > 0 ? " in " + report.getPieces() + " pieces" : "");
  }

  /** Without a formatter, whose locale data take longer to load than a small job takes to run. */
  private static String tenths(double value) {
    long tenths = Math.round(value * 10);
    return tenths / 10 + "." + tenths % 10;
  }
}

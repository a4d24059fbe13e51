package roost.cli.jobs;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.cli.terminal.Terminal;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.AttemptLog;
import roost.wire.proto.Empty;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;

/** {@code roost job}. */
@Command(
    name = "job",
    description = "List, inspect, wait for or cancel jobs.",
    footer = "%nExample:%n  roost job status 42")
public final class JobCommand {
  private static final String JSON = "Print JSON, a report on each line.";
  private static final int RECORDS_SINCE_FORMAT = 8;
  private static final String ID = "The job's id.";

  @Command(
      name = "list",
      description = "List running jobs and the latest ended ones.",
      footer = "%nExample:%n  roost job list")
  void list(
      @Mixin Connection connection,
      @Option(
              names = "--label",
              paramLabel = "NAME",
              defaultValue = "",
              description = "List all kept jobs with this label.")
          String label,
      @Option(names = "--json", description = JSON) boolean json)
      throws IOException {
    try (RoostClient client = connection.open()) {
      JobClient jobs = new JobClient(client);
      for (JobRecord job : label.isEmpty() ? jobs.list() : jobs.list(label)) {
        System.out.println(json ? JobJson.of(job) : Terminal.printable(row(job)));
      }
    }
  }

  private static String row(JobRecord job) {
    return "%-8d %-10s %8.1f s  %s  %s"
        .formatted(
            job.getId(),
            JobText.state(job),
            JobText.seconds(job),
            JobText.name(job),
            job.getSpec().getOutput());
  }

  @Command(
      name = "status",
      description = "Show a job's progress, and why its tasks wait.",
      footer = "%nExample:%n  roost job status 42")
  void status(
      @Mixin Connection connection,
      @Parameters(paramLabel = "ID", description = ID) long id,
      @Option(names = "--json", description = JSON) boolean json)
      throws IOException {
    try (RoostClient client = connection.open()) {
      JobRecord job = new JobClient(client).status(id);
      System.out.println(
          json
              ? JobJson.of(job)
              : Terminal.printable(JobText.describe(job) + "\n" + JobText.request(job)));
    }
  }

  @Command(
      name = "wait",
      description = "Wait for a job to end. Exits 0 only if it succeeded.",
      footer = "%nExample:%n  roost job wait 42 --json")
  int await(
      @Mixin Connection connection,
      @Parameters(paramLabel = "ID", description = ID) long id,
      @Option(names = "--json", description = JSON) boolean json)
      throws IOException {
    try (RoostClient client = connection.open()) {
      return JobWait.follow(new JobClient(client), id, json);
    }
  }

  @Command(
      name = "logs",
      description = "Show the ends of the attempts' logs, failures first.",
      footer = "%nExample:%n  roost job logs 42")
  void logs(@Mixin Connection connection, @Parameters(paramLabel = "ID", description = ID) long id)
      throws IOException {
    try (RoostClient client = connection.open()) {
      JobRecord job = new JobClient(client).status(id);
      for (AttemptLog log : job.getReport().getLogsList()) {
        String failure = log.getError().isEmpty() ? "" : " failed: " + log.getError();
        String heading = "== " + JobText.attempt(job, log.getAttempt()) + " on " + log.getWorker();
        System.out.println(Terminal.printable(heading + failure + "\n" + log.getText()).strip());
      }
    }
  }

  @Command(
      name = "record",
      description = "List work that is no job as an ended one, so that alerts watch it.",
      footer = "%nExample:%n  roost job record --label news --failure 'The scan was refused'")
  void record(
      @Mixin Connection connection,
      @Option(names = "--label", required = true, paramLabel = "NAME", description = "Its label.")
          String label,
      @Option(names = "--deadline", paramLabel = "TIME", description = "When it was due.")
          @Nullable String deadline,
      @Option(
              names = "--failure",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Why it failed. Without this, it succeeded.")
          String failure)
      throws IOException {
    JobSpec spec =
        JobSpec.newBuilder()
            .setName("record")
            .setLabel(label)
            .setDeadlineMillis(deadline == null ? 0 : Deadline.millisOf(deadline))
            .build();
    try (RoostClient client = connection.open()) {
      if (client.meta().call(UpgradeMethods.STATE, Empty.getDefaultInstance()).getActiveFormat()
          < RECORDS_SINCE_FORMAT) {
        // A sound night must not fail because an upgrade is under way.
        System.err.println("Nothing is recorded until an admin runs `roost upgrade finish`.");
      } else {
        new JobClient(client).record(spec, failure);
      }
    }
  }

  @Command(
      name = "cancel",
      description = "Stop a running job. It leaves no output.",
      footer = "%nExample:%n  roost job cancel 42")
  int cancel(@Mixin Connection connection, @Parameters(paramLabel = "ID", description = ID) long id)
      throws IOException {
    try (RoostClient client = connection.open()) {
      JobRecord job = new JobClient(client).cancel(id);
      if (job.getState() == JobState.CANCELLED) {
        return 0;
      }
      System.err.println("roost: job " + id + " had already " + JobText.state(job));
      return 1;
    }
  }
}

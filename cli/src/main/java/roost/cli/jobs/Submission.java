package roost.cli.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;
import roost.client.MemoryFile;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.runner.imports.ImportJob;
import roost.wire.RoostException;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Priority;

/** Submits a job, and waits for it unless told not to. */
final class Submission {
  @Spec CommandSpec command = CommandSpec.create();

  @Option(names = "--detach", description = "Print the job's id and return at once.")
  boolean detach;

  @Option(names = "--json", description = "Print the job's report as JSON.")
  boolean json;

  @Option(
      names = "--priority",
      paramLabel = "high|normal|low",
      converter = PriorityName.class,
      description =
          "A job takes slots from those of lower priority. High is for admins and the group high-priority.")
  Priority priority = Priority.NORMAL;

  @Option(
      names = "--label",
      paramLabel = "NAME",
      description = "Name a job that recurs. Its report stays for 90 days, and alerts watch it.")
  String label = "";

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      description =
          "When it should have ended, such as 06:30, 2030-01-31T06:30 or 90m. A late job goes on.")
  @Nullable String deadline;

  /** Returns the exit code. */
  int run(RoostClient client, JobSpec spec, List<Path> attachments) throws IOException {
    return follow(client, submit(client, spec, attachments));
  }

  JobRecord submit(RoostClient client, JobSpec spec, List<Path> attachments, MemoryFile... inMemory)
      throws IOException {
    ParseResult given = command.commandLine().getParseResult();
    ReleasedOptions.require(
        given.commandSpec().name(),
        given.matchedOptions().stream().map(OptionSpec::longestName).toList(),
        () -> client.meta().call(UpgradeMethods.STATE, Empty.getDefaultInstance()));
    JobSpec.Builder whole =
        spec.toBuilder().setCommand(commandLine()).setPriority(priority).setLabel(label);
    if (deadline != null) {
      whole.setDeadlineMillis(Deadline.millisOf(deadline));
    }
    JobRecord record = new JobClient(client).submit(whole.build(), attachments, List.of(inMemory));
    if (record.getJoined() && spec.getJobClass().equals(ImportJob.class.getName())) {
      // From format 8 on, the cluster refuses this itself.
      throw new RoostException(
          ErrorCode.ALREADY_EXISTS,
          "Job %d is already making %s, and may miss new files. Wait for it, or choose another report"
              .formatted(record.getId(), spec.getOutput()));
    }
    if (record.getJoined()) {
      System.err.println("Joined job " + record.getId() + ", which is already doing the same.");
    }
    return record;
  }

  /** Returns the exit code. */
  int follow(RoostClient client, JobRecord record) throws IOException {
    JobClient jobs = new JobClient(client);
    if (detach) {
      System.out.println(json ? JobJson.of(record) : Long.toString(record.getId()));
      return 0;
    }
    try {
      return JobWait.follow(jobs, record, json);
    } catch (RoostException e) {
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "Job %d was submitted and may go on, but can't be followed. %s"
              .formatted(record.getId(), e.getMessage()),
          e);
    }
  }

  /** Quoted for a shell. */
  private String commandLine() {
    return command.root().commandLine().getParseResult().originalArgs().stream()
        .map(word -> word.matches("[\\w./,:=+@-]+") ? word : "'" + word.replace("'", "'\\''") + "'")
        .collect(Collectors.joining(" ", "roost ", ""));
  }
}

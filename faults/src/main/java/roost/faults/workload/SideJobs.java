package roost.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import roost.client.RoostOutputStream;
import roost.client.jobs.JobClient;
import roost.faults.history.History;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.proto.WorkerInfo;

/** Jobs that a fault runs and judges itself. They stay out of the record, and leave nothing. */
public final class SideJobs {
  private static final byte[] LINE = ("x".repeat(99) + "\n").getBytes(UTF_8);
  private static final int LINES_OF_A_LARGE_FILE = 3_000_000;

  private static final Duration TO_SUBMIT = Duration.ofSeconds(60);

  private final Session session;
  private final Inputs inputs;
  private final String folder;

  SideJobs(Session session, Inputs inputs) {
    this.session = session;
    this.inputs = inputs;
    folder = session.base() + "/side";
  }

  /** The workers without whom some map of the routine jobs can't run. */
  public Set<String> holdersOfSomeInput() throws IOException {
    String file = session.files(inputs.lines()).getFirst();
    return session.client().locate(file).getFirst().replicas().stream()
        .map(WorkerInfo::getName)
        .collect(toSet());
  }

  /** Runs a stream job whose mapper starts once for each of the routine input's files. */
  public Result streamOverInput(Duration limit, String... options)
      throws IOException, InterruptedException {
    try {
      return stream(inputs.lines(), limit, options);
    } finally {
      clear();
    }
  }

  /** Submits a job that shuffles so many lines of 77 bytes for each file, and counts them. */
  public Result submitShuffle(String name, int lines) throws IOException, InterruptedException {
    return session
        .cli()
        .runWithin(
            TO_SUBMIT,
            List.of(
                "stream",
                "--detach",
                "--whole-file",
                "--input=" + inputs.lines(),
                "--output=" + folder + "/" + name,
                "--mapper=head -c " + 57L * lines + " /dev/urandom | base64",
                "--reducer=wc -l",
                "--reduces=12"));
  }

  public Result someJobGaveItsSpace() throws IOException {
    return Result.unless(
        running().stream().noneMatch(job -> job.getRewind().getBehind() != 0),
        "none waits behind another");
  }

  /** Checks the output of {@link #submitShuffle}, and removes it. */
  public Result counted(String name, int lines) throws IOException {
    long count = 0;
    for (String part : session.files(folder + "/" + name)) {
      count += Long.parseLong(new String(session.bytes(part), UTF_8).strip());
    }
    return count == (long) lines * session.files(inputs.lines()).size()
        ? session.discard(folder + "/" + name)
        : Result.of(Outcome.FAILED, "it counted " + count);
  }

  public Result saveSmallFile() throws IOException {
    try (RoostOutputStream out = session.client().create(folder + "/small")) {
      out.write(LINE);
    }
    return session.discard(folder);
  }

  /** Saves 300 MB, and counts its lines in one map. */
  public Result countNewLargeFile(Duration limit) throws IOException, InterruptedException {
    String input = folder + "/large";
    try {
      try (RoostOutputStream out = session.client().create(input)) {
        for (int i = 0; i < LINES_OF_A_LARGE_FILE; i++) {
          out.write(LINE);
        }
      }
      Result ended = stream(input, limit, "--mapper=wc -l", "--reduces=1");
      if (!ended.succeeded()) {
        return ended;
      }
      String count = new String(session.bytes(folder + "/output/part-00000"), UTF_8).strip();
      return Result.unless(!count.equals("" + LINES_OF_A_LARGE_FILE), "it counted " + count);
    } finally {
      clear();
    }
  }

  private Result stream(String input, Duration limit, String... options)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("stream", "--whole-file", "--input=" + input));
    command.add("--output=" + folder + "/output");
    command.addAll(List.of(options));
    Result ended = session.cli().runWithin(limit, command);
    return ended.outcome() == Outcome.HUNG
        ? Result.of(
            Outcome.HUNG, ended.detail() + ": " + running().toString().replaceAll("\\s+", " "))
        : ended;
  }

  private List<JobRecord> running() throws IOException {
    return new JobClient(session.client())
        .list().stream()
            .filter(job -> job.getState() == JobState.RUNNING)
            .filter(job -> job.getSpec().getOutput().startsWith(folder))
            .toList();
  }

  private void clear() throws IOException {
    for (JobRecord job : running()) {
      new JobClient(session.client()).cancel(job.getId());
    }
    var _ = History.attempt(() -> session.discard(folder));
  }
}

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
import roost.faults.history.Result;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.proto.WorkerInfo;

/** Jobs that a fault runs and judges itself. They stay out of the record, and leave nothing. */
public final class SideJobs {
  private static final byte[] LINE = ("x".repeat(99) + "\n").getBytes(UTF_8);
  private static final int LINES_OF_A_LARGE_FILE = 3_000_000;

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

  /** Runs a stream job with a map for each of the routine input's files. */
  public Result streamOverInput(Duration limit, String... options)
      throws IOException, InterruptedException {
    try {
      return stream(inputs.lines(), limit, options);
    } finally {
      clear();
    }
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
    List<String> command = new ArrayList<>(List.of("stream", "--per-file", "--input=" + input));
    command.add("--output=" + folder + "/output");
    command.addAll(List.of(options));
    return session.cli().runWithin(limit, command);
  }

  private void clear() throws IOException {
    JobClient jobs = new JobClient(session.client());
    for (JobRecord job : jobs.list()) {
      if (job.getState() == JobState.RUNNING && job.getSpec().getOutput().startsWith(folder)) {
        jobs.cancel(job.getId());
      }
    }
    var _ = History.attempt(() -> session.discard(folder));
  }
}

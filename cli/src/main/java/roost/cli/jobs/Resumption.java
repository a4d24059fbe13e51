package roost.cli.jobs;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import roost.cli.terminal.Terminal;
import roost.client.RoostClient;
import roost.client.jobs.JobClient;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;

/**
 * Takes an earlier job's finished runs out of the trash, for just as long as a new job needs to pin
 * them.
 *
 * @param path empty if there are none
 * @param borrowed false if the user has restored them herself
 */
record Resumption(RoostClient client, String path, boolean borrowed) implements AutoCloseable {
  static Resumption of(RoostClient client, @Nullable Long id) throws IOException {
    if (id == null) {
      return new Resumption(client, "", false);
    }
    JobRecord job = new JobClient(client).status(id);
    boolean ended = job.getState() == JobState.FAILED || job.getState() == JobState.CANCELLED;
    if (!job.getSpec().hasEach() || !ended) {
      throw new IllegalArgumentException(
          "--resume takes a job of `roost each` that has failed or was cancelled, and job %d is not one"
              .formatted(id));
    }
    String path = job.getReport().getFinishedRuns();
    if (path.isEmpty()) {
      System.err.println("Job " + id + " has kept no finished run, so all run again.");
      return new Resumption(client, "", false);
    }
    if (client.exists(path)) {
      return new Resumption(client, path, false);
    }
    try {
      client.trash().restore(client.trash().latest(path), path);
      return new Resumption(client, path, true);
    } catch (RoostException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "The finished runs of job %d are no longer in the trash, as %s. Leave out --resume"
              .formatted(id, path),
          e);
    }
  }

  void addTo(JobSpec.Builder spec) {
    if (!path.isEmpty()) {
      spec.addPinned(path).getEachBuilder().setResumes(path);
    }
  }

  /** The new job may be running, so a failure here must not pass for its refusal. */
  @Override
  public void close() {
    try {
      if (borrowed) {
        client.remove(path, true);
      }
    } catch (IOException e) {
      System.err.println(
          Terminal.printable("Cannot put " + path + " back in the trash. " + e.getMessage()));
    }
  }
}

package roost.cli.jobs;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import roost.cli.Main;
import roost.cli.ProgressLine;
import roost.cli.Terminal;
import roost.client.jobs.JobClient;
import roost.runner.imports.ImportJob;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;

/** Follows a job to its end, and tells the user how it went. */
final class JobWait {
  private JobWait() {}

  /** Returns the exit code. */
  static int follow(JobClient jobs, long id, boolean json) throws IOException {
    JobRecord job;
    AtomicReference<String> progress = new AtomicReference<>("Job " + id);
    try (var _ = ProgressLine.start(progress::get)) {
      job = jobs.await(id, running -> progress.set(JobText.progress(running)));
    } catch (RoostException e) {
      if (e.code() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "Lost sight of job %d, which goes on when it can: see 'roost job wait %d'. %s"
              .formatted(id, id, e.getMessage()),
          e);
    }
    if (json) {
      System.out.println(JobJson.of(job));
    }
    System.err.println(Terminal.printable(JobText.describe(job)));
    if (job.getState() == JobState.SUCCEEDED) {
      return isFlawedImport(job) ? 1 : 0;
    }
    boolean lostRace = job.getReport().getErrorCode() == ErrorCode.ALREADY_EXISTS;
    return lostRace ? Main.exitCode(ErrorCode.ALREADY_EXISTS) : 1;
  }

  private static boolean isFlawedImport(JobRecord job) {
    return job.getSpec().getName().equals(ImportCommand.NAME)
        && job.getReport().getCountersList().stream()
            .anyMatch(counter -> counter.getName().equals(ImportJob.PROBLEMS));
  }
}

package roost.cli.jobs;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import roost.cli.terminal.ExitCodes;
import roost.cli.terminal.ProgressLine;
import roost.cli.terminal.Terminal;
import roost.client.jobs.JobClient;
import roost.wire.JobProblems;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;

/** Follows a job to its end, and tells the user how it went. */
final class JobWait {
  private static final Duration PAUSE_IN_AN_OUTAGE = Duration.ofSeconds(1);

  private JobWait() {}

  /** Returns the exit code. */
  static int follow(JobClient jobs, long id, boolean json) throws IOException {
    return tell(awaitEnd(jobs, id, null), json);
  }

  static int follow(JobClient jobs, JobRecord submitted, boolean json) throws IOException {
    return tell(awaitEnd(jobs, submitted.getId(), submitted), json);
  }

  private static int tell(JobRecord job, boolean json) {
    if (json) {
      System.out.println(JobJson.of(job));
    }
    System.err.println(Terminal.printable(JobText.describe(job)));
    if (job.getState() == JobState.SUCCEEDED) {
      return isFlawedImport(job) ? 1 : 0;
    }
    ErrorCode cause = job.getReport().getErrorCode();
    return cause == ErrorCode.ALREADY_EXISTS || cause == ErrorCode.DENIED ? ExitCodes.of(cause) : 1;
  }

  /** A job outlives any outage of the metadata nodes, so the wait does too. */
  private static JobRecord awaitEnd(JobClient jobs, long id, @Nullable JobRecord known)
      throws IOException {
    String outage = "Still waiting for job %d, which goes on when it can".formatted(id);
    AtomicReference<String> progress = new AtomicReference<>("Job " + id);
    try (ProgressLine line = ProgressLine.start(progress::get)) {
      while (true) {
        try {
          known = known == null ? jobs.status(id) : known;
          return jobs.await(known, running -> progress.set(JobText.progress(running)));
        } catch (RoostException e) {
          if (e.code() != ErrorCode.UNAVAILABLE) {
            throw e;
          }
          if (!progress.getAndSet(outage).equals(outage)) {
            line.println(Terminal.printable(outage + ". " + e.getMessage()));
          }
          Thread.sleep(PAUSE_IN_AN_OUTAGE);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for job " + id);
    }
  }

  private static boolean isFlawedImport(JobRecord job) {
    return job.getSpec().getName().equals(ImportCommand.NAME)
        && JobProblems.in(job.getReport()) > 0;
  }
}

package roost.wire;

import roost.wire.proto.JobSpec;

/** How long a job's code may go without progress. */
public final class TaskTimeout {
  private static final int DEFAULT_SECONDS = 600;

  private TaskTimeout() {}

  public static int secondsOf(JobSpec spec) {
    return spec.getTaskTimeoutSeconds() > 0 ? spec.getTaskTimeoutSeconds() : DEFAULT_SECONDS;
  }
}

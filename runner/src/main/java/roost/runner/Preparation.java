package roost.runner;

import java.time.Duration;
import roost.runner.attempt.Attempt;
import roost.wire.TaskTimeout;

/**
 * A job's check, run again so that its shared values are ready for the reducers. Those wait for it
 * with no limit, and the worker doesn't know of it, so the runner holds it to the job's timeout.
 */
final class Preparation {
  private static final Duration KILL_GRACE = Duration.ofSeconds(60);

  private final Attempt attempt;
  private final Duration timeout;
  private Duration quiet = Duration.ZERO;

  Preparation(Attempt attempt) {
    this.attempt = attempt;
    timeout = Duration.ofSeconds(TaskTimeout.secondsOf(attempt.job().setup().getJob().getSpec()));
  }

  long job() {
    return attempt.id().getJob();
  }

  void kill() {
    attempt.kill();
  }

  /** Stops it once it has stalled. Time comes in steps, so that a pause is not held against it. */
  void watch(Duration step) {
    if (quiet.compareTo(timeout) > 0) {
      quiet = quiet.plus(step);
      kill();
    } else {
      quiet = attempt.progress().takeIfAdvanced() == null ? quiet.plus(step) : Duration.ZERO;
    }
  }

  boolean ignoresItsKill() {
    return quiet.compareTo(timeout.plus(KILL_GRACE)) > 0;
  }
}

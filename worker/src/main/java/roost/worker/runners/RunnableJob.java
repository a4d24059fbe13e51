package roost.worker.runners;

import roost.wire.proto.RunnerJob;

/**
 * A job whose files are staged.
 *
 * @param code what it runs, and for whom unless that is {@link #BUILT_IN}. Equal ones share runners
 */
public record RunnableJob(RunnerJob description, String code) {
  public static final String BUILT_IN = "";
  private static final int DEFAULT_TIMEOUT_SECONDS = 600;

  long id() {
    return description.getJob().getId();
  }

  int timeoutSeconds() {
    int seconds = description.getJob().getSpec().getTaskTimeoutSeconds();
    return seconds > 0 ? seconds : DEFAULT_TIMEOUT_SECONDS;
  }
}

package roost.worker.runners;

import roost.wire.Priorities;
import roost.wire.TaskTimeout;
import roost.wire.proto.RunnerJob;

/**
 * A job whose files are staged.
 *
 * @param code what it runs, and for whom unless that is {@link #BUILT_IN}. Equal ones share runners
 */
public record RunnableJob(RunnerJob description, String code) {
  public static final String BUILT_IN = "";

  long id() {
    return description.getJob().getId();
  }

  int rank() {
    return Priorities.rank(description.getJob().getSpec().getPriority());
  }

  int timeoutSeconds() {
    return TaskTimeout.secondsOf(description.getJob().getSpec());
  }
}

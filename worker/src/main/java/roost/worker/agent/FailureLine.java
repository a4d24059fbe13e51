package roost.worker.agent;

import java.util.Optional;
import roost.wire.Runs;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.worker.runners.Supervisor;

/** What a worker's log says of a failed attempt. A task's own words could outlast a purge there. */
final class FailureLine {
  private FailureLine() {}

  static Optional<String> of(AttemptEnded ended) {
    if (!ended.hasFailure() || ended.getFailure().getMessage().equals(Supervisor.KILLED)) {
      return Optional.empty();
    }
    AttemptId id = ended.getAttempt();
    return Optional.of(
        "Job %s: an attempt of %s %d failed: %s"
            .formatted(
                Runs.name(id.getJob()), id.getPhase(), id.getTask(), reason(ended.getFailure())));
  }

  private static String reason(AttemptFailure failure) {
    boolean spokeOfSpace = failure.hasUnprovenBytes() || failure.getWrittenBytes() > 0;
    return switch (spokeOfSpace ? Blame.SPACE : failure.getBlame()) {
      case CLUSTER, RUNNER, INVENTORY -> failure.getMessage().lines().findFirst().orElse("");
      case SPACE -> "A disk was full";
      case INPUT -> "Its input was refused. See roost job logs";
      case TASK, UNRECOGNIZED -> "Its code failed or hung. See roost job logs";
    };
  }
}

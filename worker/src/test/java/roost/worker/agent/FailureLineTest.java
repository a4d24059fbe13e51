package roost.worker.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.Phase;
import roost.worker.runners.Supervisor;

class FailureLineTest {
  @Test
  void everyFailureHasALineAndOnlyTheClustersOwnWordsAreInIt() {
    assertThat(line(Blame.CLUSTER, "Connection reset\nat some depth"))
        .contains("Job 7: an attempt of REDUCE 3 failed: Connection reset");
    for (Blame blame : List.of(Blame.TASK, Blame.INPUT, Blame.SPACE)) {
      assertThat(line(blame, "a genotype").orElseThrow()).doesNotContain("genotype");
    }
    assertThat(line(Blame.CLUSTER, Supervisor.KILLED)).isEmpty();
  }

  private static Optional<String> line(Blame blame, String message) {
    AttemptEnded.Builder ended = AttemptEnded.newBuilder();
    ended.getAttemptBuilder().setJob(7).setPhase(Phase.REDUCE).setTask(3);
    ended.getFailureBuilder().setBlame(blame).setMessage(message);
    return FailureLine.of(ended.build());
  }
}

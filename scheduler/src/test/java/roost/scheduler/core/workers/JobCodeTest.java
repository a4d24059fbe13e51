package roost.scheduler.core.workers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.Phase;

/** Workers are upgraded to other job code under a running job. */
class JobCodeTest {
  private final Script script = new Script("a1", "a2", "a3", "b1");

  @Test
  void aJobGoesOnWithoutWorkersThatCameBackWithOtherCode() {
    submit();
    upgrade("a1", "a2", "b1");

    assertThat(runAll(Phase.MAP)).containsExactly("a3");
    script.collect();
    assertThat(runAll(Phase.REDUCE)).containsExactly("a3");
    script.commitResults();
    assertThat(script.proposed.element().getEndJob().getState()).isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void aJobWhoseCodeNoWorkerHasFailsAndSaysWhy() {
    submit();
    upgrade("a1", "a2", "a3", "b1");

    script.pass(Duration.ofMinutes(1));

    assertThat(script.runs).isEmpty();
    assertThat(script.proposed.element().getEndJob().getReport().getError())
        .contains("no worker runs any more", "submit it again");
  }

  @Test
  void aJobWaitsWhileThereAreNoWorkersAtAll() {
    submit();
    List.of("a1", "a2", "a3", "b1").forEach(script::kill);

    script.pass(Duration.ofMinutes(1));

    assertThat(script.proposed).isEmpty();
  }

  private void submit() {
    script.submit(
        JobSpec.newBuilder().setInput("/in").setSplittable(true).setMaps(8).setReduces(8));
  }

  /** Each is back before it is given up. */
  private void upgrade(String... workers) {
    for (String worker : workers) {
      script.runs.removeIf(run -> run.worker().equals(worker));
      script.attach(Script.hello(worker).setIncarnation(2).setJobCode("newer"));
    }
  }

  private Set<String> runAll(Phase phase) {
    Set<String> used = new TreeSet<>();
    script.pass(Duration.ofSeconds(2));
    while (!script.running(phase).isEmpty()) {
      Script.Run run = script.running(phase).getFirst();
      used.add(run.worker());
      script.finish(run);
      script.pass(Duration.ofSeconds(1));
    }
    return used;
  }
}

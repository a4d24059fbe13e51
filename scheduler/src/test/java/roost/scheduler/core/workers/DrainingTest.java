package roost.scheduler.core.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.wire.proto.Phase.FINISH;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Phase;

class DrainingTest {
  private final Script script = new Script("a1", "a2", "a3", "b1");

  private static JobSpec.Builder spec(int maps, int reduces) {
    return JobSpec.newBuilder()
        .setInput("/in")
        .setSplittable(true)
        .setMaps(maps)
        .setReduces(reduces);
  }

  @Test
  void aLaterJobLeavesADrainingHolderAlone() {
    script.on(new Event.Draining(Set.of("a1")));
    script.submit(spec(40, 8).setHasFinisher(true));

    assertThat(runAll(MAP)).containsExactly("a2", "a3", "b1");
    assertThat(runAll(REDUCE)).containsExactly("a2", "a3", "b1");
    assertThat(runAll(FINISH)).hasSize(1).doesNotContain("a1");
    assertThat(script.ordersTo("a1")).noneMatch(order -> order.hasSetup());
  }

  @Test
  void aRunningJobGivesItNoMoreMapsButKeepsItsReducersThere() {
    script.submit(spec(40, 8));
    Run running = script.runs.getFirst();
    script.on(new Event.Draining(Set.of(running.worker())));
    script.finish(running);

    assertThat(runAll(MAP)).doesNotContain(running.worker());
    assertThat(runAll(REDUCE)).contains(running.worker());
  }

  @Test
  void tasksWhoseHoldersAllDrainRunElsewhereEvenAfterAFailureThere() {
    script.on(new Event.Draining(Set.of("a1", "a2", "b1")));
    script.submit(spec(1, 0));
    script.pass(Duration.ofSeconds(1));
    script.fail(script.only(MAP), Blame.TASK, "oops");
    script.pass(Duration.ofSeconds(10));

    assertThat(script.only(MAP).worker()).isEqualTo("a3");
  }

  /** Returns the workers that ran the phase's tasks. */
  private Set<String> runAll(Phase phase) {
    Set<String> workers = new TreeSet<>();
    script.pass(Duration.ofSeconds(1));
    while (!script.running(phase).isEmpty()) {
      script.running(phase).forEach(run -> workers.add(run.worker()));
      script.finish(script.running(phase).getFirst());
      script.collect();
      script.commitResults();
      script.pass(Duration.ofMillis(500));
    }
    return workers;
  }
}

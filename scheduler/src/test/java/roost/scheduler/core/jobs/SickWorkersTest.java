package roost.scheduler.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.wire.proto.AttemptFailure.Blame;

/** Workers that answer the scheduler, and do no work. */
class SickWorkersTest {
  private final Script script = new Script("a1", "a2", "b1", "b2");

  @Test
  void theOnlyTaskOfAStageGetsABackupOnceItStandsStill() {
    script.submit(spec().setMaps(1).setReduces(0));
    Run first = script.only(MAP);
    for (int step = 1; step < 10; step++) {
      script.pass(Duration.ofSeconds(20));
      script.progress(first, step / 100f);
    }
    assertThat(script.runs).containsExactly(first);

    script.pass(Duration.ofSeconds(31));
    assertThat(script.runs).hasSize(2);
  }

  @Test
  void aListedWorkerLosesAMapThatStandsStill() {
    script.submit(spec().setMaps(1).setReduces(1));
    String hung = script.only(MAP).worker();

    script.on(new Event.CutOff(Set.of(hung)));
    script.pass(Duration.ofSeconds(16));

    assertThat(script.only(MAP).worker()).isNotEqualTo(hung);
  }

  @Test
  void aListedHomeThatNeverGetsReadyLosesItsPartitions() {
    script.submit(spec().setMaps(3).setReduces(4));
    script.running(MAP).forEach(script::finish);
    List.of("a1", "a2", "b1").forEach(script::collectAt);
    script.finishAll(REDUCE);

    script.on(new Event.CutOff(Set.of("b2")));
    script.pass(Duration.ofSeconds(16));
    List.of("a1", "a2", "b1").forEach(script::collectAt);

    assertThat(script.only(REDUCE).worker()).isNotEqualTo("b2");
  }

  @Test
  void oneWorkerWithoutRunnersDoesNotFailAJobWhoseOtherTasksAreQuiet() {
    script.submit(spec().setMaps(200).setReduces(0));

    for (int second = 0; second < 25; second++) {
      script.running(MAP).stream()
          .filter(run -> run.worker().equals("a1"))
          .forEach(run -> script.fail(run, Blame.RUNNER, "no runner"));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed).isEmpty();
  }

  @Test
  void aJobGetsPastAnyNumberOfWorkersWithoutRunnersWithoutPausing() {
    IntStream.range(0, 40).forEach(index -> script.attach(Script.hello("c" + index)));
    script.submit(spec().setMaps(1).setReduces(0));
    Set<String> broken = new HashSet<>();

    while (broken.size() < 43) {
      Run run = script.only(MAP);
      assertThat(broken.add(run.worker())).isTrue();
      script.fail(run, Blame.RUNNER, "no runner");
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed).isEmpty();
    assertThat(script.only(MAP).worker()).isNotIn(broken);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobWaitsForTheOnlySoundWorkerWhileThatIsDownOrCutOff(boolean down) {
    if (down) {
      script.kill("b2");
    } else {
      script.on(new Event.CutOff(Set.of("b2")));
      script.pass(Duration.ofSeconds(4));
    }
    script.submit(spec().setMaps(1).setReduces(0));

    for (int second = 0; second < 120; second++) {
      script.running(MAP).forEach(run -> script.fail(run, Blame.RUNNER, "no runner"));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed).isEmpty();
  }
}

package roost.scheduler.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.JobState;

/** A map leaves its holders, which are a1, a2 and b1, if those that it may use can't run it. */
class BrokenHoldersTest {
  private final Script script = new Script("a1", "a2", "b1", "c1");

  @Test
  void aFrameThatNoHolderHasRightFailsTheJobWithinAMinute() {
    Script script = new Script("a1", "a2", "b1");
    script.submit(spec().setMaps(1).setReduces(0));
    var failure =
        AttemptFailure.newBuilder()
            .setBlame(AttemptFailure.Blame.CLUSTER)
            .setUnreadable(true)
            .setMessage("block 7");

    for (int second = 0; second < 60; second++) {
      script
          .running(MAP)
          .forEach(run -> script.end(run, AttemptEnded.newBuilder().setFailure(failure)));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed.remove().getEndJob().getReport().getError())
        .contains("can't read a stored file", "block 7");
  }

  @Test
  void theOnlyHolderThatIsNotDrainingStartsNoRunner() {
    script.on(new Event.Draining(Set.of("a1", "a2")));
    assertReachesTheSoundWorker(Blame.RUNNER);
  }

  @Test
  void theOnlyLiveHolderStartsNoRunner() {
    script.kill("a1");
    script.kill("a2");
    assertReachesTheSoundWorker(Blame.RUNNER);
  }

  @Test
  void noHolderStartsARunner() {
    assertReachesTheSoundWorker(Blame.RUNNER);
  }

  @Test
  void notAllTriesAreSpentOnOneMachine() {
    script.on(new Event.Draining(Set.of("a1", "a2")));
    assertReachesTheSoundWorker(Blame.TASK);
  }

  @Test
  void aDrainedWorkerThatIsSwitchedOffIsNoHopeForABrokenInstallation() {
    script.on(new Event.Draining(Set.of("c1")));
    script.kill("c1");
    script.submit(spec().setMaps(1));

    for (int second = 0; second < 120; second++) {
      script.running(MAP).forEach(run -> script.fail(run, Blame.RUNNER, "No such file"));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.proposed)
        .extracting(command -> command.getEndJob().getState())
        .containsExactly(JobState.FAILED);
  }

  private void assertReachesTheSoundWorker(Blame blame) {
    script.submit(spec().setMaps(1));
    for (int second = 0; second < 120; second++) {
      for (Run run : script.running(MAP)) {
        if (run.worker().equals("c1")) {
          script.progress(run, second / 200f);
        } else {
          script.fail(run, blame, "Input/output error");
        }
      }
      script.pass(Duration.ofSeconds(1));
    }
    assertThat(script.proposed).isEmpty();
    assertThat(script.running(MAP)).extracting(Run::worker).contains("c1");
  }
}

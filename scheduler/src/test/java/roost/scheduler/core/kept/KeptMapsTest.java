package roost.scheduler.core.kept;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.Boundaries;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;

/** The sources, failures and backups of a kept pipeline's maps. */
class KeptMapsTest extends KeptScenario {
  @Test
  void onlyAnAcceptedAttemptsOutputIsKeptAndANewSessionHearsOfItAgain() {
    begin(4);
    Run failed = script.running(MAP).getFirst();
    Run accepted = script.running(MAP).getLast();
    script.fail(failed, AttemptFailure.Blame.TASK, "It failed in close()");
    script.finish(accepted);
    TaskResult.Builder held = Script.resultOf(accepted);
    assertThat(keptOutputs()).containsExactly(held.getOutput());

    script.attach(Script.hello(accepted.worker()).addJobs(JOB).addHeldMaps(held));
    assertThat(keptOutputs()).containsExactly(held.getOutput(), held.getOutput());
  }

  private List<Long> keptOutputs() {
    return WORKERS.stream()
        .flatMap(worker -> script.ordersTo(worker).stream())
        .flatMap(order -> order.getKeep().getOutputsList().stream())
        .toList();
  }

  @Test
  void aMapGetsABackupOnANightWhenNoneHasReadItsInput() {
    source("a1", layout(1, "b", "d", "f"), GIB);
    begin(4);
    script.pass(Duration.ofSeconds(1));
    script.running(MAP).subList(0, 2).forEach(script::finish);

    script.pass(Duration.ofSeconds(91));

    assertThat(script.running(MAP)).hasSize(2);
  }

  @Test
  void aSourceThatAttachesLaterIsListedAndUsed() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("a1", layout, GIB / 2);
    source("c1", layout, GIB / 2);
    begin(4);

    script.attach(hello("c1"));
    assertThat(script.ordersTo("c1")).anyMatch(SchedulerOrder::hasKept);
    answer("c1");
    script.fail(script.runs.getFirst(), AttemptFailure.Blame.CLUSTER, "again");
    script.finish(script.runs.getFirst());

    assertThat(sourcesOf(script.runs.getLast())).containsExactly("a1", "c1");
    assertThat(script.setupOf("b2").getMappersList()).contains(Script.info("c1"));
  }

  @Test
  void aMapWhoseKeptSourceFailsRunsAgainWithoutAnyThatCouldFailToo() {
    source("a1", layout(1, "b", "d", "f"), GIB / 2);
    source("b2", layout(1, "b", "d", "f"), GIB / 2);
    begin(4);
    script.running(MAP).forEach(script::finish);

    script.reportMissing("a2", "b2", 1, false);

    assertThat(script.only(MAP).id().getTask()).isEqualTo(1);
    assertThat(sourcesOf(script.only(MAP))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "never, false",
    "long ago, false",
    "in the job, true",
    "and a mirror stands in, true"
  })
  void aMirrorThatLacksASliceIsTakenForDamageUnlessAWorkerOfTheJobHasDied(
      String died, boolean death) {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("a1", layout, GIB / 2);
    source("b2", layout, death ? GIB / 4 : GIB / 2);
    if (died.equals("long ago")) {
      attachAndDie("c1");
    } else if (died.equals("and a mirror stands in")) {
      holding("b2", layout).setMirroredProbes(probes(3 * PROBES / 4, PROBES));
    }
    begin(4);
    if (died.equals("in the job")) {
      attachAndDie("c1");
    }
    script.running(MAP).forEach(script::finish);

    script.say(
        "a2",
        WorkerEvent.newBuilder()
            .setOutputsMissing(script.missing("a2", "b2", 1).setOnlyMirrors(true)));

    assertThat(sourcesOf(script.only(MAP))).hasSize(death ? 2 : 0);
    assertThat(script.only(MAP).launch().getNoMirrors()).isEqualTo(death);
  }

  private void attachAndDie(String worker) {
    script.attach(hello(worker));
    script.kill(worker);
  }

  @Test
  void aNewSchedulerAsksAgainBeforeItStartsAMap() {
    KeptLayout layout = layout(1, "b", "d", "f");
    source("b2", layout, GIB);
    Boundaries logged = Boundaries.newBuilder().setKept(layout).build();
    script.resume(Inputs.job(JOB, kept(4)).toBuilder().setBoundaries(logged).build());
    assertThat(script.runs).isEmpty();

    WORKERS.forEach(this::answer);

    assertThat(script.running(MAP)).hasSize(3).allMatch(run -> sourcesOf(run).contains("b2"));
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "0.02, 2", "1, 1"})
  void aSlowMapIsHeldAgainstWhatItHasToRead(float readShare, int attempts) {
    source("a1", layout(1, "b", "d", "f"), GIB);
    begin(4);
    script.pass(Duration.ofSeconds(2));
    Usage.Builder usage = Usage.newBuilder().setReusedInput(98 * MIB);
    usage.getInputBuilder().setLocal(2 * MIB);
    script.usage = usage.build();
    script.running(MAP).stream().skip(1).forEach(script::finish);

    Run slow = script.only(MAP);
    var progress = AttemptProgress.newBuilder().setAttempt(slow.id()).setReadShare(readShare);
    script.say(slow.worker(), WorkerEvent.newBuilder().setProgress(progress));
    script.pass(Duration.ofSeconds(2));
    assertThat(script.runs).hasSize(1);
    script.pass(Duration.ofSeconds(8));
    assertThat(script.runs).hasSize(attempts);
  }

  @Test
  void aMapThatDecodesIsNoStragglerBesideThoseThatAdopt() {
    source("a1", layout(1, "b", "d", "f"), GIB);
    begin(4);
    script.pass(Duration.ofMillis(100));
    script.usage = Usage.newBuilder().setReusedInput(GIB / 3).build();
    script.running(MAP).stream().skip(1).forEach(script::finish);

    script.pass(Duration.ofSeconds(60));

    assertThat(script.runs).hasSize(1);
  }
}

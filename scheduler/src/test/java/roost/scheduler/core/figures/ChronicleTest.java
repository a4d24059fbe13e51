package roost.scheduler.core.figures;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptLog;
import roost.wire.proto.JobProgress;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobState;
import roost.wire.proto.Mark;
import roost.wire.proto.Mark.Kind;
import roost.wire.proto.NamedFile;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;

class ChronicleTest {
  private static final NamedFile INPUT = Inputs.file("/in/big", Inputs.extent(1, 1, 0, 1L << 30));

  private final Script script = new Script("a1", "a2", "b1");
  private final JobRecord job = script.submit(JOB, spec().setMaps(3).setReduces(1), INPUT);
  private final List<Run> maps = script.running(MAP);

  @Test
  void everyAttemptGetsOneStartAndOneEndThatSaysHow() {
    script.finish(maps.get(0));
    script.fail(maps.get(1), Blame.TASK, "it broke");
    script.kill(maps.get(2).worker());
    List<Run> retries = script.running(MAP);

    script.on(new Event.JobChanged(job.toBuilder().setState(JobState.CANCELLED).build()));

    assertThat(marksOf(maps.get(0))).containsExactly(Kind.STARTED, Kind.SUCCEEDED);
    assertThat(marksOf(maps.get(1))).containsExactly(Kind.STARTED, Kind.FAILED);
    assertThat(marksOf(maps.get(2))).containsExactly(Kind.STARTED, Kind.LOST);
    assertThat(marksOf(retries.getFirst())).containsExactly(Kind.STARTED, Kind.STOPPED);
    assertThat(script.chronicled.getLast().getMarksList())
        .extracting(Mark::getReason)
        .contains("it broke");
    assertThat(script.chronicled.getLast().getProgress().getLast()).isTrue();
  }

  @Test
  void nothingIsLoggedEarlyInAJobOrWhileNothingChanges() {
    script.pass(Duration.ofSeconds(1));
    assertThat(script.chronicled).isEmpty();

    script.pass(Duration.ofSeconds(10));

    assertThat(script.chronicled).hasSize(1);
    assertThat(script.chronicled.getFirst().getMarksList())
        .extracting(Mark::getMillis)
        .containsExactly(-2000L, -2000L, -2000L);
  }

  @Test
  void aSuccessorKeepsTheFailuresAndCountsEachMapOnce() {
    script.finish(maps.get(0));
    script.fail(maps.get(1), Blame.TASK, "it broke");
    script.pass(Duration.ofSeconds(2));
    JobProgress logged = script.chronicled.getLast().getProgress();
    Script successor = new Script();

    successor.on(new Event.JobChanged(job.toBuilder().setProgress(logged).build()));
    successor.on(new Event.Planned(JOB, Inputs.plan(job, List.of(INPUT)), List.of()));
    // The second map ended after that entry.
    successor.attach(hello("a1").addHeldMaps(held(maps.get(0))).addHeldMaps(held(maps.get(2))));

    JobReport report = successor.core.report(JOB);
    assertThat(report.getUsage().getMetadataCalls()).isEqualTo(3);
    assertThat(report.getAttemptsFailed()).isEqualTo(1);
    assertThat(report.getLogsList()).extracting(AttemptLog::getError).containsExactly("it broke");
  }

  @Test
  void aMapThatEndedBetweenSessionsSucceeded() {
    Run run = maps.getFirst();
    script.disconnect(run.worker());

    script.attach(hello(run.worker()).addRunning(run.id()).addHeldMaps(held(run)));
    script.pass(Duration.ofSeconds(2));

    assertThat(marksOf(run)).containsExactly(Kind.STARTED, Kind.SUCCEEDED);
  }

  private static TaskResult.Builder held(Run run) {
    return Script.resultOf(run).setUsage(Usage.newBuilder().setMetadataCalls(1));
  }

  private List<Kind> marksOf(Run run) {
    return script.chronicled.stream()
        .flatMap(entry -> entry.getMarksList().stream())
        .filter(mark -> mark.getNumber() == run.id().getNumber())
        .map(Mark::getKind)
        .toList();
  }
}

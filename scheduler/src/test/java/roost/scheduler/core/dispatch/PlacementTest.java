package roost.scheduler.core.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.wire.proto.JobReport;
import roost.wire.proto.TaskResult;

class PlacementTest {
  private final Script script = new Script("a1", "a2", "a3", "b1", "c1");

  @Test
  void aShortBacklogWaitsForItsHolders() {
    script.submit(spec().setMaps(6).setReduces(0));
    script.pass(Duration.ofSeconds(5));

    assertThat(script.runs).extracting(Run::worker).containsExactly("a1", "a2", "b1");
  }

  @Test
  void aLargeGroupIsNotLeftToTheEndThoughItsTasksAreShorter() {
    script.groups.put(2, List.of("a1", "a3", "c1"));
    script.submit(
        JOB,
        spec().setMaps(13).setReduces(0),
        file("/in/big", extent(1, 1, 0, 1000 * MIB), extent(2, 1, 0, 330 * MIB)));

    assertThat(script.runs)
        .filteredOn(run -> run.worker().equals("a1"))
        .allMatch(run -> run.id().getTask() < 10)
        .hasSize(1);
  }

  @Test
  void aLongerOneSpillsIntoTheHoldersRacks() {
    script.submit(spec().setMaps(12).setReduces(0));
    script.pass(Duration.ofSeconds(1));

    assertThat(script.runs).extracting(Run::worker).containsExactly("a1", "a2", "b1", "a3");
  }

  @Test
  void onlyAVeryLongOneCrossesRacks() {
    script.submit(spec().setMaps(40).setReduces(0));
    script.pass(Duration.ofSeconds(1));

    assertThat(script.runs).extracting(Run::worker).contains("c1");
  }

  @Test
  void lostMapsNeverCrossRacks() {
    Script alone = new Script("a1");
    alone.submit(spec().setMaps(40).setReduces(1));
    alone.pass(Duration.ofSeconds(3));
    while (!alone.running(MAP).isEmpty()) {
      alone.pass(Duration.ofSeconds(1));
      alone.finish(alone.running(MAP).getFirst());
    }
    alone.attach(Script.hello("b1"));
    alone.attach(Script.hello("c1"));

    alone.kill("a1");
    alone.pass(Duration.ofSeconds(1));

    assertThat(alone.running(MAP)).extracting(Run::worker).containsOnly("b1");
  }

  @Test
  void dataWithNoLiveHolderWaitsSaysSoAndFollowsItsGroup() {
    script.groups.put(1, List.of("x1", "x2", "y1"));
    script.submit(spec().setMaps(1));
    script.pass(Duration.ofSeconds(5));
    assertThat(script.runs).isEmpty();
    assertThat(script.core.report(JOB).getWaitingList())
        .containsExactly("map 0: no holder of its data is live; start one of x1, x2, y1");

    script.groups.put(1, List.of("x1", "x2", "c1"));
    script.pass(Duration.ofSeconds(1));

    assertThat(script.only(MAP).worker()).isEqualTo("c1");
  }

  @Test
  void aSmallJobStartsAtOnceBesideALargeOne() {
    script.submit(spec().setMaps(6));

    script.submit(2, spec(), file("/small", extent(1, 2, 0, MIB)));

    assertThat(script.runs.getLast().id().getJob()).isEqualTo(2);
    assertThat(script.runs.getLast().launch().getAtOnce()).isTrue();
  }

  @Test
  void aFreedSlotGoesToTheJobWithFewerAttempts() {
    script.submit(spec().setMaps(6));
    script.submit(2, spec().setMaps(3), file("/other", extent(1, 2, 0, 4096 * MIB)));
    assertThat(script.runs).hasSize(3);

    script.finish(script.runs.getFirst());

    assertThat(script.runs).extracting(run -> run.id().getJob()).containsExactly(JOB, JOB, 2L);
  }

  @Test
  void shortTasksAreQueuedAheadButNotAtTheTail() {
    script.submit(spec().setMaps(30).setReduces(0));
    int most = 0;
    for (int done = 0; done < 27; done++) {
      script.freeze(Duration.ofMillis(5));
      script.finish(script.runs.getFirst());
      most = Math.max(most, script.runs.size());
    }

    assertThat(most).isEqualTo(6);
    assertThat(script.runs).extracting(Run::worker).doesNotHaveDuplicates();
  }

  @Test
  void aSlowAttemptIsBackedUpOnAnotherHolderAndTheLoserIsKilled() {
    script.submit(spec().setMaps(3).setReduces(0));
    Run slow = script.runs.getFirst();
    script.pass(Duration.ofSeconds(5));
    script.progress(slow, 0.2f);
    script.runs.stream().skip(1).toList().forEach(script::finish);
    script.pass(Event.Tick.INTERVAL);

    Run backup = script.runs.getLast();
    assertThat(backup.id().getTask()).isEqualTo(slow.id().getTask());
    assertThat(backup.worker()).isIn("a2", "b1");
    script.finish(backup);
    assertThat(script.runs).isEmpty();

    script.finish(slow);
    assertThat(script.commitResults()).extracting(TaskResult::getAttempt).doesNotContain(slow.id());
    JobReport report = script.proposed.remove().getEndJob().getReport();
    assertThat(report.getCounters(0).getValue()).isEqualTo(3);
    assertThat(report.getUsage().getMetadataCalls()).isEqualTo(4);
  }

  @Test
  void anAttemptThatIsNearlyDoneGetsNoBackup() {
    script.submit(spec().setMaps(3).setReduces(0));
    script.pass(Duration.ofSeconds(5));
    script.runs.stream().skip(1).toList().forEach(script::finish);
    script.progress(script.only(MAP), 0.6f);

    script.pass(Duration.ofSeconds(2));

    assertThat(script.runs).hasSize(1);
  }

  @Test
  void noiseInVeryShortTasksGetsNoBackup() {
    script.submit(spec().setMaps(3).setReduces(0));
    script.freeze(Duration.ofMillis(30));
    script.runs.stream().skip(1).toList().forEach(script::finish);

    script.pass(Duration.ofMillis(900));

    assertThat(script.runs).hasSize(1);
  }
}

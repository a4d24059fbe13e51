package roost.scheduler.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.scheduler.core.events.Event;
import roost.wire.proto.DiskReport;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.PartitionsReady;
import roost.wire.proto.WorkerEvent;

/** On 200 workers, where moving a partition takes a round of about three seconds. */
class SlowWorkersTest {
  private static final String SLOW = "a1";
  private static final long USUAL_SPEED = 40_000_000;

  private final List<String> workers = IntStream.range(0, 200).mapToObj(i -> "a" + i).toList();
  private final Script script = new Script(workers.toArray(String[]::new));

  @Test
  void aWorkerThatSeemsSlowOnlyForMomentsKeepsItsPartitions() {
    awaitReduces();

    for (int i = 0; i < 5; i++) {
      pass(2, USUAL_SPEED / 8);
      pass(1, USUAL_SPEED);
    }
    assertThat(homes()).contains(SLOW);

    pass(4, USUAL_SPEED / 8);
    assertThat(homes()).doesNotContain(SLOW);
  }

  @Test
  void aSlowSourceIsDroppedOnlyIfItIsWhatAHomeWaitsFor() {
    awaitReduces();
    pass(90, USUAL_SPEED / 8);
    assertThat(homes()).doesNotContain(SLOW);

    waitsOnlyFor(SLOW, "a3");
    pass(2, USUAL_SPEED / 8);
    assertThat(script.setupOf("a2").getMappersList()).contains(Script.info(SLOW));

    waitsOnlyFor(SLOW);
    pass(2, USUAL_SPEED / 8);
    assertThat(script.setupOf("a2").getMappersList()).doesNotContain(Script.info(SLOW));
  }

  @Test
  void aSourceThatAHomeFailsToReachForAWhileKeepsItsOutputUnlessTheLeaderFindsItCutOff() {
    int map = finishMaps();
    failToReach(map, 8);
    script.pass(Duration.ofSeconds(5));
    failToReach(map, 8);
    assertThat(script.running(MAP)).isEmpty();

    script.pass(Duration.ofSeconds(5));
    script.on(new Event.CutOff(Set.of(SLOW)));
    failToReach(map, 6);
    assertThat(script.only(MAP).id().getTask()).isEqualTo(map);
  }

  @Test
  void aLinkThatStaysBrokenCostsAWorkerThoughTheLeaderFindsNoCut() {
    failToReach(finishMaps(), 10);

    assertThat(script.running(MAP)).hasSize(1);
  }

  @Test
  void aWorkerThatKeepsBeingCutOffForMomentsCountsAsCutOff() {
    int map = finishMaps();
    for (int second = 0; second < 6; second++) {
      script.on(new Event.CutOff(second % 2 == 0 ? Set.of(SLOW) : Set.of()));
      failToReach(map, 1);
    }

    assertThat(script.only(MAP).id().getTask()).isEqualTo(map);
  }

  /** Returns the one that the slow worker ran. */
  private int finishMaps() {
    script.submit(spec().clearInput().setMaps(200).setReduces(200));
    List<Script.Run> maps = script.running(MAP);
    maps.forEach(script::finish);
    return maps.stream().filter(run -> run.worker().equals(SLOW)).findAny().get().id().getTask();
  }

  private void failToReach(int map, int seconds) {
    for (int second = 0; second < seconds; second++) {
      script.reportMissing("a2", SLOW, map, true);
      script.pass(Duration.ofSeconds(1));
    }
  }

  /** Only the one worker has its records, which a usual disk would read in ten seconds. */
  private void awaitReduces() {
    finishMaps();
    int reduce = script.setupOf(SLOW).getHomes(homes().indexOf(SLOW)).getPartitions(0);
    script.collectAt(SLOW, Map.of(reduce, 10 * USUAL_SPEED));
  }

  private void waitsOnlyFor(String... sources) {
    PartitionsReady.Builder ready = PartitionsReady.newBuilder().setJob(JOB);
    script.say("a2", WorkerEvent.newBuilder().setReady(ready.addAllLastSources(List.of(sources))));
  }

  private List<String> homes() {
    return script.setupOf("a2").getHomesList().stream()
        .map(home -> home.getWorker().getName())
        .toList();
  }

  private void pass(int seconds, long speedOfTheOne) {
    for (int second = 0; second < seconds; second++) {
      for (String worker : workers) {
        long speed = worker.equals(SLOW) ? speedOfTheOne : USUAL_SPEED;
        script.report(
            Heartbeat.newBuilder()
                .setWorker(worker)
                .addDisks(DiskReport.newBuilder().setBytesPerSecond(speed)));
      }
      script.health.weighReports();
      script.pass(Duration.ofSeconds(1));
    }
  }
}

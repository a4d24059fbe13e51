package roost.scheduler.core.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.wire.proto.Heartbeat;

class StrainTest {
  /** Five racks of ten, in which neighbours are in different racks. */
  private final List<String> workers =
      IntStream.range(0, 50).mapToObj(i -> "abcde".charAt(i % 5) + "" + i / 5).toList();

  private final Script script = new Script(workers.toArray(String[]::new));

  @Test
  void workersThatFallSilentInManyRacksKeepTheirWorkAndGetNoBackups() {
    script.submit(spec().clearInput().setMaps(50).setReduces(50));
    List<String> busy = workers.subList(0, 20);
    script.pass(Duration.ofSeconds(1));
    busy.forEach(script::disconnect);
    script.pass(Duration.ofSeconds(1));
    script.runs.stream()
        .filter(run -> !busy.contains(run.worker()))
        .toList()
        .forEach(script::finish);
    List<Run> before = script.running(MAP);

    script.pass(Duration.ofSeconds(20));
    before.forEach(run -> script.attach(hello(run.worker()).addJobs(JOB).addRunning(run.id())));

    assertThat(script.running(MAP)).hasSize(20).isEqualTo(before);
  }

  @Test
  void thoseThatStaySilentAreGivenUpAndTheNextDeathIsFoundAsSoonAsEver() {
    workers.subList(0, 20).forEach(script::silence);
    script.pass(Duration.ofSeconds(32));
    assertThat(script.dropped).isEmpty();
    script.pass(Duration.ofSeconds(1));
    assertThat(script.dropped).hasSize(20);

    script.silence(workers.getLast());
    script.pass(Duration.ofSeconds(3));

    assertThat(script.dropped).hasSize(21);
  }

  @Test
  void aTrickleOfSilencesStopsCostingWorkers() {
    for (String worker : workers.subList(0, 20)) {
      script.silence(worker);
      script.pass(Duration.ofMillis(500));
    }
    script.pass(Duration.ofSeconds(10));

    assertThat(script.dropped).hasSize(5);
  }

  @Test
  void aWholeRackAndTwoMoreMachinesAreGivenUpAtOnce() {
    workers.stream().filter(worker -> worker.matches("a.|b0|c0")).forEach(script::silence);

    script.pass(Duration.ofSeconds(3));

    assertThat(script.dropped).hasSize(12);
  }

  @Test
  void aWorkerWhoseCoresAreSwampedMayBeSilentForAsLongAsACollectionThenTakes() {
    script.submit(spec().clearInput().setMaps(50).setReduces(50));
    script.running(MAP).forEach(script::finish);
    script.report(Heartbeat.newBuilder().setWorker("a0").setLongestCoreWaitMicros(50_000));
    script.report(Heartbeat.newBuilder().setWorker("b0").setLongestCoreWaitMicros(5_000));
    script.silence("a0");
    script.pass(Duration.ofSeconds(14));
    assertThat(script.dropped).isEmpty();
    assertThat(script.running(MAP)).isEmpty();

    script.pass(Duration.ofSeconds(1));
    assertThat(script.dropped).containsExactly("a0");
    script.silence("b0");
    script.pass(Duration.ofSeconds(3));
    assertThat(script.dropped).containsExactly("a0", "b0");
  }
}

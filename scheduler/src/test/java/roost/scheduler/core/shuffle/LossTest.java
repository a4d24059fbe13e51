package roost.scheduler.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.EPOCH;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.scheduler.core.Script.resultOf;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;
import roost.wire.proto.Attach;
import roost.wire.proto.Counter;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.Phase;
import roost.wire.proto.SchedulerOrder.KindCase;
import roost.wire.proto.WorkerEvent;

class LossTest {
  private final Script script = new Script("a1", "a2", "b1");

  @Test
  void aSilentWorkerLosesItsAttemptsAndOutputsTogetherAfterThreeSeconds() {
    script.submit(spec().setMaps(6).setReduces(3));
    script.finish(script.runs.getFirst());
    script.silence("a1");

    script.pass(Duration.ofMillis(2900));
    assertThat(script.core.report(JOB).getMapsDone()).isEqualTo(1);
    script.pass(Duration.ofMillis(100));

    assertThat(script.dropped).containsExactly("a1");
    assertThat(script.core.report(JOB).getMapsDone()).isZero();
    assertThat(script.core.report(JOB).getAttemptsRunning()).isEqualTo(2);
    assertThat(script.lastOrder("a2", KindCase.SETUP).getSetup().getHomesList())
        .extracting(home -> home.getWorker().getName())
        .containsOnly("a2", "b1");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "30, false"})
  void aHomeThatWasSilentOnlyBrieflyKeepsItsPartitions(int seconds, boolean keeps) {
    script.submit(spec().setMaps(6).setReduces(3));
    List<Integer> partitions = partitionsAt("a1", "a2");
    script.kill("a1");
    script.pass(Duration.ofSeconds(seconds));
    script.ordersTo("a1").clear();

    Attach.Builder hello = hello("a1").addJobs(JOB);
    hello.addHomesBuilder().setJob(JOB).addAllPartitions(partitions);
    script.attach(hello);

    assertThat(partitionsAt("a1", "a2")).isEqualTo(keeps ? partitions : List.of());
    assertThat(script.ordersTo("a1").getFirst().getSetup().getHomesList())
        .isEqualTo(script.setupOf("a2").getHomesList());
  }

  private List<Integer> partitionsAt(String home, String asToldTo) {
    return script.setupOf(asToldTo).getHomesList().stream()
        .filter(each -> each.getWorker().getName().equals(home))
        .flatMap(each -> each.getPartitionsList().stream())
        .toList();
  }

  @Test
  void noMachineRefillsASecondPartitionWhileOthersHaveNone() {
    Script machines = new Script();
    for (int i = 0; i < 36; i++) {
      Attach.Builder hello = hello("a%02d".formatted(i));
      hello.getWorkerBuilder().setMachine("m" + i / 3);
      machines.attach(hello);
    }
    machines.pass(Duration.ofSeconds(3));
    machines.submit(spec().clearInput().setMaps(36).setReduces(4 * 36));

    machines.kill("a30");
    machines.kill("a31");

    assertThat(machines.setupOf("a00").getHomesList())
        .filteredOn(home -> partitionsOf(home) > 4)
        .extracting(home -> home.getWorker().getMachine())
        .hasSize(8)
        .doesNotHaveDuplicates();
  }

  private static long partitionsOf(PartitionHome home) {
    return home.getPartitionsList().stream().filter(partition -> partition < 4 * 36).count();
  }

  @Test
  void aLargeJobTellsOfEachLossAtOnceAndInFewBytes() {
    String[] workers =
        IntStream.range(0, 600)
            .mapToObj(i -> "ab".charAt(i % 2) + "" + i / 2)
            .toArray(String[]::new);
    Script large = new Script(workers);
    large.submit(spec().clearInput().setMaps(15_000).setReduces(2000));
    large.finishAll(Phase.MAP);
    large.pass(Duration.ofSeconds(10));
    int before = large.ordersTo("a1").size();

    for (int i = 100; i < 120; i++) {
      large.disconnect("b" + i);
      large.pass(Duration.ofMillis(100));
    }
    large.pass(Duration.ofMillis(500));

    // The whole lists are 180 kB.
    assertThat(
            large.ordersTo("a1").stream().skip(before).mapToInt(o -> o.getSerializedSize()).sum())
        .isLessThan(20_000);
    assertThat(large.lastOrder("a1", KindCase.SETUP).getSetup().getHomesList()).hasSize(580);
    assertThat(large.lastOrder("a1", KindCase.MAP_OUTPUTS).getMapOutputs().getWorkersList())
        .hasSize(580);
  }

  @Test
  void theSchedulersOwnPauseIsBlamedOnNoOne() {
    script.freeze(Duration.ofMinutes(2));
    script.on(new Event.Tick());

    assertThat(script.dropped).isEmpty();
  }

  @Test
  void aWorkerThatReattachesInTimeKeepsItsWork() {
    script.submit(spec().setMaps(3));
    List<Run> before = List.copyOf(script.runs);
    script.disconnect("a1");
    script.pass(Duration.ofMillis(300));

    script.attach(hello("a1").addJobs(JOB).addRunning(before.getFirst().id()));
    script.pass(Duration.ofMillis(500));
    script.finish(before.getFirst());

    assertThat(script.runs).isEqualTo(before.subList(1, 3));
    assertThat(script.core.report(JOB).getMapsDone()).isEqualTo(1);
  }

  @Test
  void aLaterEpochOrAnEarlierIncarnationIsRefused() {
    script.attach(hello("c1").setEpoch(EPOCH + 1));
    script.attach(hello("c2").setIncarnation(2));
    script.attach(hello("c2").setIncarnation(1));

    assertThat(script.dropped).containsExactly("c1", "c2");
  }

  @Test
  void aLostMapStartsAtOnceThoughReducersFillEverySlot() {
    startReducing(9);

    script.kill("a1");

    assertThat(script.running(REDUCE)).hasSize(2);
    assertThat(script.only(MAP).launch().getAtOnce()).isTrue();
    assertThat(outputs().getSourcesList()).containsOnlyOnce(-1);
  }

  @Test
  void aRerunWithTheSameBytesLeavesTheReducersAlone() {
    startReducing(9);
    script.kill("a1");
    List<Run> reducers = script.running(REDUCE);

    script.finish(script.only(MAP));

    assertThat(script.running(REDUCE)).isEqualTo(reducers);
    assertThat(outputs().getSourcesList()).doesNotContain(-1);
    assertThat(script.core.report(JOB).getMapsRerun()).isEqualTo(1);
  }

  @Test
  void aRerunWithOtherBytesMakesRunningAndRecordedReducesRunAgain() {
    startReducing(9);
    script.finish(script.runs.getLast());
    long oldDigest = script.commitResults().getFirst().getDigest();
    script.kill("a1");

    script.finish(script.only(MAP), resultOf(script.only(MAP)).setDigest(99));

    assertThat(script.core.report(JOB).getReducesDone()).isZero();
    assertThat(outputs().getDigest()).isNotEqualTo(oldDigest);
    script.collect();
    script.finishAll(REDUCE);
    assertThat(script.commitResults())
        .hasSize(9)
        .allMatch(r -> r.getDigest() == outputs().getDigest());
  }

  @Test
  void reducersThatEndDespiteALostMapEndTheJobWithItsCounters() {
    startReducing(3);
    script.finish(script.runs.getFirst());
    script.kill("a1");

    script.finishAll(REDUCE);

    assertThat(script.runs).isEmpty();
    script.commitResults();
    assertThat(script.proposed.remove().getEndJob().getReport().getCountersList())
        .extracting(Counter::getValue)
        .containsExactly(3L, 3L);
  }

  @Test
  void theMapsOfAWorkerThatWasNoHomeRunAgainOnlyIfReportedMissing() {
    script.submit(spec().setMaps(3).setReduces(1));
    String home = script.setupOf("a1").getHomes(0).getWorker().getName();
    Run lost = script.runs.stream().filter(run -> !run.worker().equals(home)).findFirst().get();
    script.running(MAP).forEach(script::finish);

    script.kill(lost.worker());
    assertThat(script.runs).isEmpty();
    assertThat(script.setupOf(home).getMappersList()).hasSize(2);

    script.reportMissing(home, lost.worker(), lost.id().getTask(), true);
    assertThat(script.only(MAP).id().getTask()).isEqualTo(lost.id().getTask());
  }

  @Test
  void aSecondDeathThatEmptiesAPartitionRunsTheMapsOfBothAgain() {
    startReducing(3);
    script.finish(script.runs.stream().filter(run -> run.worker().equals("a1")).findAny().get());
    script.kill("a1");
    assertThat(script.core.report(JOB).getMapsDone()).isEqualTo(3);

    script.kill("a2");

    assertThat(script.core.report(JOB).getMapsDone()).isEqualTo(1);
  }

  @Test
  void aDeadHomesPartitionsAreSpreadAndItsReducesWaitOutsideTheSlots() {
    startReducing(6);
    script.kill("a1");
    assertThat(script.setupOf("b1").getHomesList())
        .extracting(PartitionHome::getPartitionsCount)
        .containsExactly(3, 3);

    script.finishAll(REDUCE);
    assertThat(script.core.report(JOB).getReducesDone()).isEqualTo(4);
    script.finishAll(MAP);
    assertThat(script.running(REDUCE)).hasSize(2);
  }

  @Test
  void aHomeThatRestartsEmptyKeepsItsPartitionsAndItsMapsRunAgain() {
    int map = startReducing(3);
    script.runs.removeIf(run -> run.worker().equals("a1"));

    script.attach(hello("a1").setIncarnation(1));

    assertThat(script.only(MAP).id().getTask()).isEqualTo(map);
    script.finishAll(MAP);
    assertThat(script.running(REDUCE)).extracting(Run::worker).containsOnly("a1", "a2", "b1");
  }

  @Test
  void anOutputThatCannotBeReadIsMadeAgainOnAnotherHolderButOnlyOnce() {
    script.submit(spec().setMaps(3).setReduces(3));
    int map = script.runs.getFirst().id().getTask();
    script.running(MAP).forEach(script::finish);
    OutputsMissing.Builder late = OutputsMissing.newBuilder().setJob(JOB).setSource("a1");
    late.addMaps(map).addOutputs(outputs().getOutputs(map));

    script.reportMissing("b1", "a1", map, false);
    assertThat(script.only(MAP).worker()).isNotEqualTo("a1");

    script.finish(script.only(MAP));
    script.say("a2", WorkerEvent.newBuilder().setOutputsMissing(late));
    assertThat(script.runs).isEmpty();
  }

  @Test
  void reducersThatMayBeWaitingForASilentWorkerGetNoBackups() {
    script.attach(hello("c1"));
    script.attach(hello("c2"));
    startReducing(5);
    script.pass(Event.Tick.INTERVAL);
    script.runs.stream().filter(run -> !run.worker().equals("b1")).toList().forEach(script::finish);
    script.silence("a1");

    script.pass(Duration.ofMillis(2900));
    assertThat(script.runs).hasSize(1);

    script.pass(Duration.ofMillis(300));
    assertThat(script.running(REDUCE)).hasSize(2);
  }

  /** Runs one map on each holder, and returns the one that ran on a1. */
  private int startReducing(int reduces) {
    script.submit(spec().setMaps(3).setReduces(reduces));
    int onA1 = script.runs.getFirst().id().getTask();
    script.finishAll(MAP);
    return onA1;
  }

  private MapOutputs outputs() {
    return script.outputsOf("b1");
  }
}

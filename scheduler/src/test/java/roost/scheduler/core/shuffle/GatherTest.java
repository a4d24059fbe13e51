package roost.scheduler.core.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.resultOf;
import static roost.wire.proto.Phase.FINISH;
import static roost.wire.proto.Phase.GATHER;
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
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.PartitionHome;

class GatherTest {
  private static final JobSpec.Builder SPEC =
      spec().setMaps(3).setReduces(3).setHasGatherer(true).setHasFinisher(true);
  private static final NamedFile GATHERED = file("part", extent(1, 7, 0, 10));

  private final Script script = new Script("a1", "a2", "b1");

  @Test
  void reducesAndTheFinisherGetWhatWasGatheredOnceItIsLogged() {
    script.submit(SPEC);
    script.finishAll(MAP);
    assertThat(script.runs).hasSize(1);
    gather();
    assertThat(script.runs).isEmpty();

    script.commitResults();
    assertThat(script.running(REDUCE)).hasSize(3).allMatch(GatherTest::readsGathered);
    script.finishAll(REDUCE);
    script.commitResults();
    assertThat(script.only(FINISH)).matches(GatherTest::readsGathered);
  }

  @Test
  void theNoticesCostNoHomeItsShareAndTheGathererWaitsForThemAlone() {
    script.submit(SPEC);
    List<PartitionHome> homes = script.setupOf("a1").getHomesList();
    assertThat(homes).extracting(home -> home.getPartitions(0)).containsExactly(0, 1, 2);
    PartitionHome home = homes.stream().filter(h -> h.getPartitionsCount() == 2).findAny().get();
    script.running(MAP).forEach(script::finish);

    script.collectAt(home.getWorker().getName());

    assertThat(script.only(GATHER).worker()).isEqualTo(home.getWorker().getName());
  }

  @Test
  void aLateGathererThatKeepsHundredsIdleGetsABackupSoon() {
    Script large =
        new Script(IntStream.range(0, 200).mapToObj(i -> "a" + i).toArray(String[]::new));
    large.submit(SPEC.clone().setReduces(200));
    large.finishAll(MAP);

    large.pass(Duration.ofSeconds(2));
    assertThat(large.running(GATHER)).hasSize(1);
    large.pass(Duration.ofSeconds(2));
    assertThat(large.running(GATHER)).hasSize(2);
  }

  @Test
  void badInputThereFailsTheJob() {
    script.submit(SPEC);
    script.finishAll(MAP);

    script.fail(script.only(GATHER), AttemptFailure.Blame.INPUT, "a sample is repeated");

    assertThat(script.proposed.remove().getEndJob().getReport().getError())
        .isEqualTo("a sample is repeated");
  }

  @Test
  void aNewSchedulerUsesTheLoggedResult() {
    script.submit(SPEC);
    script.finishAll(MAP);
    gather();
    Script after = new Script("a1", "a2", "b1");

    after.submit(SPEC, script.commitResults().getFirst());
    after.finishAll(MAP);

    assertThat(after.running(REDUCE)).hasSize(3).allMatch(GatherTest::readsGathered);
  }

  @ParameterizedTest
  @CsvSource({"9, true", "11, false"})
  void aNewSchedulerStopsAReduceThatBeganBeforeTheLoggedGatherer(int number, boolean stopped) {
    script.submit(SPEC);
    script.finishAll(MAP);
    gather();
    var logged = script.commitResults().getFirst().toBuilder();
    logged.getAttemptBuilder().setEpoch(Script.EPOCH - 1).setNumber(10);
    var reduce =
        script.runs.getFirst().id().toBuilder().setEpoch(Script.EPOCH - 1).setNumber(number);

    Script after = new Script("a2", "b1");
    after.submit(SPEC, logged.build());
    after.attach(Script.hello("a1").addJobs(JOB).addRunning(reduce));

    assertThat(after.ordersTo("a1").stream().anyMatch(order -> order.hasKill())).isEqualTo(stopped);
  }

  @Test
  void otherMapOutputIsGatheredAgainBeforeAnyReduceReadsIt() {
    script.submit(SPEC);
    script.finishAll(MAP);
    gather();
    script.commitResults();
    script.finish(script.runs.getLast());
    script.kill(script.runs.getFirst().worker());

    script.finish(script.only(MAP), resultOf(script.only(MAP)).setDigest(99));
    script.collect();

    assertThat(script.runs).containsExactly(script.only(GATHER));
    assertThat(script.core.report(JOB).getReducesDone()).isZero();
  }

  private void gather() {
    script.finish(script.only(GATHER), resultOf(script.only(GATHER)).addFiles(GATHERED));
  }

  private static boolean readsGathered(Run run) {
    return run.launch().getGathered().equals(GATHERED.getData())
        && run.launch().getLocations(0).getGroup() == 1;
  }
}

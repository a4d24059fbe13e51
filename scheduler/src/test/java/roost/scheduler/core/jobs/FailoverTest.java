package roost.scheduler.core.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.EPOCH;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.FINISH;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.scheduler.core.events.Event;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Counter;
import roost.wire.proto.HomePartitions;
import roost.wire.proto.JobSpec;
import roost.wire.proto.SchedulerOrder.KindCase;
import roost.wire.proto.TaskResult;

class FailoverTest {
  private static final JobSpec.Builder SPEC = spec().setMaps(3).setReduces(3).setHasFinisher(true);

  private final Script before = new Script("a1", "a2", "b1");
  private final Script after = new Script();

  @Test
  void heldMapsRunningAttemptsAndHomesAreTakenOver() {
    after.submit(SPEC);
    after.attach(hello("a1").addHeldMaps(TaskResult.newBuilder().setAttempt(earlierMap(0))));
    after.attach(hello("a2").addRunning(earlierMap(1)));
    after.pass(Duration.ofSeconds(1));
    assertThat(after.runs).isEmpty();

    after.attach(
        hello("b1")
            .addHomes(HomePartitions.newBuilder().setJob(JOB).addAllPartitions(List.of(0, 1, 2))));
    after.pass(Event.Tick.INTERVAL);

    assertThat(after.only(MAP).id().getTask()).isEqualTo(2);
    assertThat(after.lastOrder("b1", KindCase.SETUP).getSetup().getHomesList())
        .extracting(home -> home.getWorker().getName())
        .containsExactly("b1");
  }

  @Test
  void aWorkerThatNeverComesIsNotWaitedForLong() {
    after.submit(SPEC);
    after.attach(hello("a1"));

    after.pass(Duration.ofSeconds(2));

    assertThat(after.only(MAP).worker()).isEqualTo("a1");
  }

  @Test
  void withAllReducesRecordedOnlyTheFinisherRunsAndItGetsTheMapsCounters() {
    after.submit(SPEC, recordedReduces().toArray(TaskResult[]::new));
    after.attach(hello("a1"));

    assertThat(after.runs).hasSize(1);
    assertThat(after.only(FINISH).launch().getCountersList())
        .extracting(Counter::getValue)
        .containsExactly(3L, 3L);
    assertThat(after.core.report(JOB).getUsage().getMetadataCalls()).isEqualTo(6);
  }

  @Test
  void aRecordedReduceOfOtherMapOutputsRunsAgain() {
    List<TaskResult> recorded = recordedReduces();
    TaskResult stale = recorded.getLast().toBuilder().setDigest(42).build();
    after.submit(SPEC, recorded.get(0), recorded.get(1), stale);
    after.attach(hello("a1"));
    after.pass(Duration.ofSeconds(2));

    after.finishAll(MAP);

    assertThat(after.only(REDUCE).id().getTask()).isEqualTo(stale.getAttempt().getTask());
  }

  @Test
  void aResultThatWasRecordedAndThenGivenUpIsNotTakenBack() {
    TaskResult recorded = recordedReduces().getFirst();
    AttemptId id = recorded.getAttempt().toBuilder().setEpoch(EPOCH - 1).build();
    after.submit(SPEC, recorded.toBuilder().setAttempt(id).setDigest(42).build());
    after.attach(hello("a1"));
    after.pass(Duration.ofSeconds(2));
    after.finishAll(MAP);

    after.attach(hello("b1").addRunning(id));

    assertThat(after.lastOrder("b1", KindCase.KILL).getKill()).isEqualTo(id);
  }

  @Test
  void resultsOfAnotherPlanFailTheJob() {
    after.submit(SPEC.clone().setMaps(4), recordedReduces().toArray(TaskResult[]::new));

    assertThat(after.proposed.remove().getEndJob().getReport().getError())
        .contains("cut its input differently");
  }

  @Test
  void mapsOfAnotherPlanAreNotTakenOver() {
    after.submit(SPEC.clone().setMaps(4));
    after.attach(hello("a1").addHeldMaps(TaskResult.newBuilder().setAttempt(earlierMap(0))));
    after.attach(hello("a2").addRunning(earlierMap(1)));
    after.pass(Duration.ofSeconds(2));

    assertThat(after.core.report(JOB).getMapsDone()).isZero();
    assertThat(after.lastOrder("a2", KindCase.KILL).getKill()).isEqualTo(earlierMap(1));
  }

  @Test
  void anEarlierFinisherIsKilled() {
    AttemptId finisher = earlierMap(0).toBuilder().setPhase(FINISH).build();
    after.submit(SPEC, recordedReduces().toArray(TaskResult[]::new));

    after.attach(hello("a1").addRunning(finisher));

    assertThat(after.lastOrder("a1", KindCase.KILL).getKill()).isEqualTo(finisher);
  }

  private List<TaskResult> recordedReduces() {
    before.submit(SPEC);
    before.finishAll(MAP);
    before.finishAll(REDUCE);
    return before.commitResults();
  }

  private static AttemptId earlierMap(int task) {
    Script earlier = new Script("a1");
    earlier.submit(SPEC);
    return AttemptId.newBuilder()
        .setPlan(earlier.only(MAP).id().getPlan())
        .setJob(JOB)
        .setPhase(MAP)
        .setTask(task)
        .setEpoch(EPOCH - 1)
        .build();
  }
}

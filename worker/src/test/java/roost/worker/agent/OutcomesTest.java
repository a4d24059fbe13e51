package roost.worker.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Counter;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;

class OutcomesTest {
  private final Outcomes outcomes = new Outcomes();

  @Test
  void anAttachStaysSmallAndTheCountersFollowOnceAdmitted() {
    Counter counter = Counter.newBuilder().setName("x".repeat(400_000)).setValue(1).build();
    for (int task = 0; task < 10; task++) {
      outcomes.add(ended(task, TaskResult.newBuilder().addCounters(counter)), true);
    }
    assertThat(deliverAll()).hasSize(10);

    Attach.Builder attach = Attach.newBuilder();
    outcomes.describe(attach, _ -> true);
    outcomes.beginSession();

    assertThat(attach.getHeldMapsCount()).isEqualTo(10);
    assertThat(attach.build().getSerializedSize()).isLessThan(1000);
    assertThat(deliverAll())
        .hasSize(10)
        .allMatch(end -> end.getResult().getCounters(0).equals(counter));
  }

  @Test
  void aMapWhoseRecordFindsNoRoomIsReportedOnceAndNotHeld() {
    Random random = new Random(1);
    long budget = 1 << 20;
    for (int task = 0; task < 30; task++) {
      byte[] name = new byte[100_000];
      random.nextBytes(name);
      Counter counter = Counter.newBuilder().setName(HexFormat.of().formatHex(name)).build();
      AttemptEnded end = ended(task, TaskResult.newBuilder().addCounters(counter));
      outcomes.add(end, true, budget - outcomes.heldMapsBytes());
    }
    assertThat(deliverAll()).hasSize(30);

    Attach.Builder attach = Attach.newBuilder();
    outcomes.describe(attach, _ -> true);

    assertThat(attach.getHeldMapsCount()).isBetween(5, 10);
    assertThat(attach.getRunningList()).isEmpty();
  }

  @Test
  void aNewSchedulerIsNotToldOfLoggedResults() {
    AttemptEnded logged = ended(0, TaskResult.newBuilder());
    AttemptEnded unlogged = ended(1, TaskResult.newBuilder());
    outcomes.add(logged, false);
    outcomes.add(unlogged, false);
    assertThat(outcomes.takeEvents()).hasSize(2);
    outcomes.settle(logged.getAttempt());

    Attach.Builder attach = Attach.newBuilder();
    outcomes.describe(attach, _ -> true);

    assertThat(attach.getRunningList()).containsExactly(unlogged.getAttempt());
  }

  private List<AttemptEnded> deliverAll() {
    List<WorkerEvent> events = new ArrayList<>(outcomes.takeEvents());
    assertThat(events).noneMatch(WorkerEvent::hasEnded);
    while (events.getLast().getOffer().getBytes() > 0) {
      events.addAll(outcomes.takeAdmitted(1));
    }
    return events.stream().filter(WorkerEvent::hasEnded).map(WorkerEvent::getEnded).toList();
  }

  private static AttemptEnded ended(int task, TaskResult.Builder result) {
    AttemptId id = AttemptId.newBuilder().setJob(1).setPhase(Phase.MAP).setTask(task).build();
    return AttemptEnded.newBuilder().setAttempt(id).setResult(result.setAttempt(id)).build();
  }
}

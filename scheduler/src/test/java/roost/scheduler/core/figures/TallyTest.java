package roost.scheduler.core.figures;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Handover;
import roost.wire.proto.JobProgress;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;

class TallyTest {
  private static final Usage USED =
      Usage.newBuilder().setReusedInput(100).setShuffleBytes(1).build();

  private final Tally first = new Tally(0, JobProgress.getDefaultInstance());
  private int attempts;

  private void runMap(Tally tally, int map) {
    AttemptId id =
        AttemptId.newBuilder().setPhase(Phase.MAP).setTask(map).setNumber(attempts++).build();
    tally.expect(id);
    tally.ended(
        AttemptEnded.newBuilder()
            .setAttempt(id)
            .setResult(TaskResult.getDefaultInstance())
            .setUsage(USED)
            .build());
  }

  private Tally successor(Handover handover) {
    Tally next = new Tally(0, first.progress(first.report()).build());
    next.inherit(handover);
    return next;
  }

  @Test
  void aMapThatRunsAgainReusesItsInputOnce() {
    runMap(first, 0);
    runMap(first, 0);
    assertThat(first.report().getUsage())
        .returns(100L, Usage::getReusedInput)
        .returns(2L, Usage::getShuffleBytes);
  }

  @Test
  void soDoesAJobThatIsPlannedAgain() {
    runMap(first, 0);
    Handover withAnEarlyReduce = first.handover().build();
    first.forgetMaps();
    Tally next = successor(withAnEarlyReduce);
    runMap(next, 0);
    assertThat(next.report().getUsage().getReusedInput()).isEqualTo(100);
  }

  @Test
  void aNewSchedulerAddsOnlyTheMapsThatWereNotCounted() {
    runMap(first, 0);
    Tally next = successor(first.handover().build());
    next.addEarlierMap(0, USED);
    next.addEarlierMap(1, USED);
    assertThat(next.report().getUsage().getReusedInput()).isEqualTo(200);
  }
}

package roost.scheduler.core.figures;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.resultOf;

import com.google.protobuf.ByteString;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.wire.proto.Counter;
import roost.wire.proto.EndsOffer;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;

/** Jobs whose tasks each keep to the limits, but are large together. */
class TotalsTest {
  private final Script script = new Script("a1", "a2", "b1");

  @Test
  void notesMayAddUpToMoreThanAMessage() {
    script.submit(spec().setMaps(70).setReduces(0).setHasFinisher(true));
    ByteString note = ByteString.copyFrom(new byte[1 << 20]);
    while (!script.running(Phase.MAP).isEmpty()) {
      Run map = script.runs.getFirst();
      script.finish(map, resultOf(map).setNote(note));
      script.commitResults();
    }

    assertThat(script.only(Phase.FINISH).launch().getSerializedSize()).isLessThan(1000);
  }

  @Test
  void aLoggedResultsFilesAndCountersAreLetGo() {
    script.submit(spec().setMaps(2).setReduces(0));
    Run map = script.runs.getFirst();
    List<WeakReference<Object>> parts = finishWithAFile(map);
    script.commitResults();

    System.gc();

    assertThat(parts).allMatch(part -> part.refersTo(null));
    assertThat(script.core.report(JOB).getCountersList())
        .extracting(Counter::getValue)
        .containsExactly(1L);
    assertThat(script.ordersTo(map.worker()).getLast().getLogged()).isEqualTo(map.id());
  }

  private List<WeakReference<Object>> finishWithAFile(Run map) {
    NamedFile file = Inputs.file("part", Inputs.extent(1, 2, 0, 10));
    TaskResult.Builder result = resultOf(map).addFiles(file);
    Counter counter = result.getCounters(0);
    script.finish(map, result);
    return List.of(new WeakReference<>(file), new WeakReference<>(counter));
  }

  @Test
  void moreCountersThanAReportHoldsFailTheJob() {
    script.submit(spec().setMaps(30));
    while (!script.running(Phase.MAP).isEmpty()) {
      Run map = script.runs.getFirst();
      TaskResult.Builder result = resultOf(map);
      for (int i = 0; i < 900; i++) {
        result.addCountersBuilder().setName("%0490d".formatted(map.id().getTask() * 1000 + i));
      }
      script.finish(map, result);
    }

    assertThat(script.proposed).hasSize(1);
    assertThat(script.proposed.remove().getEndJob().getReport().getError())
        .contains("different counters");
  }

  @Test
  void largeEndsAreAdmittedAsEarlierOnesHaveArrived() {
    script.submit(spec().setMaps(3).setReduces(0));
    offer("a1", 30 << 20);
    offer("a2", 1 << 20);
    assertThat(script.ordersTo("a1")).anyMatch(SchedulerOrder::hasAdmitEnds);
    assertThat(script.ordersTo("a2")).noneMatch(SchedulerOrder::hasAdmitEnds);

    offer("a1", 0);

    assertThat(script.ordersTo("a2")).anyMatch(SchedulerOrder::hasAdmitEnds);
  }

  private void offer(String worker, long bytes) {
    script.say(
        worker,
        WorkerEvent.newBuilder().setOffer(EndsOffer.newBuilder().setJob(JOB).setBytes(bytes)));
  }

  @Test
  void aJobWaitsWhileOthersTasksFillTheSchedulersMemory() {
    JobRecord first = Inputs.job(JOB, JobSpec.newBuilder().setMaps(400_000).setReduces(0));
    JobRecord second = Inputs.job(2, JobSpec.newBuilder().setMaps(1_000_000).setReduces(0));
    script.resume(first);
    script.resume(second);
    assertThat(script.core.report(2).getWaitingList().toString()).contains("no memory");

    JobRecord ended = first.toBuilder().setState(JobState.CANCELLED).build();

    assertThat(script.core.on(new Event.JobChanged(ended), 0)).contains(new Action.PlanJob(second));
  }
}

package roost.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.SAMPLE;
import static roost.wire.proto.SchedulerOrder.KindCase.KEPT;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script.Run;
import roost.wire.Frames;
import roost.wire.KeptSurvey;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.MapStretch;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;

class KeptInputTest {
  private final Script script = new Script("a1", "a2", "a3", "b1");

  @Test
  void onlyHoldersAreAskedAndOnlyIfTheJobMayReuse() {
    script.submit(spec().setMaps(2).setReduces(0).setKeptForm("form"));

    List<MapStretch> maps = script.lastOrder("b1", KEPT).getKept().getMapsList();
    long block = Frames.blockId(1, 1);
    assertThat(maps).extracting(MapStretch::getMap).containsExactly(0, 1);
    assertThat(maps.getFirst().getFrom()).isEqualTo(KeptSurvey.place(block, 0));
    assertThat(maps.getLast().getFrom())
        .isBetween(KeptSurvey.place(block, 511 * MIB), KeptSurvey.place(block, 513 * MIB));
    assertThat(script.ordersTo("a3")).noneMatch(SchedulerOrder::hasKept);

    Script afresh = new Script("a1");
    afresh.submit(spec().setMaps(2).setReduces(0));
    assertThat(afresh.ordersTo("a1")).noneMatch(SchedulerOrder::hasKept);
  }

  @Test
  void eachMapGoesToTheHolderThatKeptIt() {
    JobRecord job = submitWithSample(6);
    has("b1", 0, 1);
    has("a1", 2, 5);
    has("a2", 3, 4);
    endSample(job);

    assertThat(runAllMaps())
        .isEqualTo(Map.of(0, "b1", 1, "b1", 2, "a1", 3, "a2", 4, "a2", 5, "a1"));
  }

  @Test
  void aShortBacklogWaitsForThatHolder() {
    JobRecord job = submitWithSample(3);
    has("b1", 0, 1, 2);
    endSample(job);
    assertThat(runAllMaps().values()).containsOnly("b1");
  }

  @Test
  void aLongBacklogIsSharedWithHoldersThatMustDecode() {
    JobRecord job = submitWithSample(12);
    has("b1", 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11);
    endSample(job);
    assertThat(script.running(MAP)).extracting(Run::worker).containsOnly("a1", "a2", "b1");
  }

  @Test
  void theOthersDecodeOnceThatHolderIsDead() {
    JobRecord job = submitWithSample(3);
    has("b1", 0, 1, 2);
    endSample(job);
    script.kill("b1");
    assertThat(runAllMaps()).hasSize(3).doesNotContainValue("b1");
  }

  @Test
  void mapsDoNotWaitForAnswersAndLateOnesStillCount() {
    script.submit(spec().setMaps(6).setReduces(0).setKeptForm("form"));
    List<Integer> started = script.running(MAP).stream().map(run -> run.id().getTask()).toList();
    assertThat(started).hasSize(3);

    has("a2", 0, 1, 2, 3, 4, 5);
    Map<Integer, String> places = runAllMaps();
    places.keySet().removeAll(started);
    assertThat(places.values()).containsExactly("a2", "a2", "a2");
  }

  private JobRecord submitWithSample(int maps) {
    return script.submit(
        spec().setMaps(maps).setReduces(1).setRangePartitioned(true).setKeptForm("form"));
  }

  private void endSample(JobRecord job) {
    script.finishAll(SAMPLE);
    script.reply(
        Reply.newBuilder().setJob(job.toBuilder().setBoundaries(Boundaries.getDefaultInstance())));
  }

  private void has(String holder, int... maps) {
    KeptAnswer.Builder answer = KeptAnswer.newBuilder().setJob(JOB);
    for (int map : maps) {
      answer.putBytesByMap(map, 30 * MIB);
    }
    script.say(holder, WorkerEvent.newBuilder().setKept(answer));
  }

  /** Returns where each ran. */
  private Map<Integer, String> runAllMaps() {
    Map<Integer, String> places = new TreeMap<>();
    while (!script.running(MAP).isEmpty()) {
      script.pass(Duration.ofMillis(500));
      for (Run run : script.running(MAP)) {
        places.put(run.id().getTask(), run.worker());
        script.finish(run);
      }
    }
    return places;
  }
}

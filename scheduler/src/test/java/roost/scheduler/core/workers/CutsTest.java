package roost.scheduler.core.workers;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.scheduler.core.events.Event;

/** Every worker reaches the scheduler, has run one map, and is home to one partition. */
class CutsTest {
  private static final List<String> WORKERS = List.of("a1", "a2", "b1", "b2", "c1", "c2");

  private final Script script = new Script(WORKERS.toArray(String[]::new));
  private final Map<String, Integer> mapOn = new HashMap<>();

  @BeforeEach
  void runTheMaps() {
    script.submit(spec().clearInput().setMaps(6).setReduces(6));
    script.running(MAP).forEach(run -> mapOn.put(run.worker(), run.id().getTask()));
    script.running(MAP).forEach(script::finish);
  }

  @Test
  void aRackThatIsCutOffIsLeftOutAndOnlyItsMapsRunAgain() {
    cut("c.", "[ab].", 3);

    assertThat(script.running(MAP))
        .extracting(run -> run.id().getTask())
        .containsExactlyInAnyOrder(mapOn.get("c1"), mapOn.get("c2"));
    script.finishAll(MAP);
    assertThat(script.running(REDUCE)).extracting(Run::worker).containsOnly("a1", "a2", "b1", "b2");
    assertThat(script.core.report(JOB).getWaitingList()).anyMatch(line -> line.endsWith("c1, c2"));
  }

  @Test
  void ofTwoRacksThatHaveLostEachOtherOneIsKeptWhole() {
    cut("a.", "b.", 3);

    assertThat(homes()).containsExactlyInAnyOrder("b1", "b2", "c1", "c2");
  }

  @Test
  void aHomeThatReachesNoOneIsLeftOutRatherThanThoseItBlames() {
    for (int round = 0; round < 3; round++) {
      List.of("a1", "a2", "b1").forEach(s -> script.reportMissing("c2", s, mapOn.get(s), true));
      script.pass(Duration.ofSeconds(1));
    }

    assertThat(script.only(MAP).id().getTask()).isEqualTo(mapOn.get("c2"));
  }

  @Test
  void theJobGathersOnTheSideThatTheLeaderKeeps() {
    script.on(new Event.CutOff(Set.of("b1", "b2")));
    cut("a.", "b.", 3);

    assertThat(homes()).containsExactlyInAnyOrder("a1", "a2", "c1", "c2");
  }

  @Test
  void aCutAfterTheShuffleCostsOnlyTheReducesThatItStalls() {
    script.collect();
    Run cutOff = script.runs.stream().filter(run -> run.worker().equals("c1")).findAny().get();
    script.on(new Event.CutOff(Set.of("c1")));
    for (int second = 1; second <= 20; second++) {
      script.progress(cutOff, second / 100f);
      script.pass(Duration.ofSeconds(1));
    }
    assertThat(script.runs).hasSize(6).contains(cutOff);

    script.pass(Duration.ofSeconds(5));

    assertThat(script.runs).doesNotContain(cutOff);
    assertThat(script.only(MAP).id().getTask()).isEqualTo(mapOn.get("c1"));
  }

  @Test
  void aNewJobLeavesWorkersThatAreCutOffAloneButReadsFromThemIfItMust() {
    Script fresh = new Script("a1", "c1", "c2");
    fresh.on(new Event.CutOff(Set.of("a1")));
    fresh.pass(Duration.ofSeconds(3));

    fresh.submit(spec().setMaps(3).setReduces(3));

    assertThat(fresh.running(MAP)).extracting(Run::worker).containsOnly("c1", "c2");
    assertThat(fresh.ordersTo("a1")).isEmpty();
  }

  @Test
  void aMomentsTroubleCostsNothing() {
    cut("c.", "[ab].", 2);
    script.pass(Duration.ofSeconds(30));

    assertThat(script.runs).isEmpty();
    assertThat(homes()).hasSize(6);
  }

  @Test
  void workersThatWereLeftOutComeBackWhenTheOthersAreGone() {
    cut("c.", "[ab].", 3);

    List.of("a1", "a2", "b1", "b2").forEach(script::kill);
    script.finishAll(MAP);

    assertThat(script.running(REDUCE)).extracting(Run::worker).containsOnly("c1", "c2");
  }

  /** Both sides report each other once a second. */
  private void cut(String side, String otherSide, int seconds) {
    for (int round = 0; round < seconds; round++) {
      for (String one : WORKERS.stream().filter(name -> name.matches(side)).toList()) {
        for (String other : WORKERS.stream().filter(name -> name.matches(otherSide)).toList()) {
          script.reportMissing(one, other, mapOn.get(other), true);
          script.reportMissing(other, one, mapOn.get(one), true);
        }
      }
      script.pass(Duration.ofSeconds(1));
    }
  }

  private List<String> homes() {
    return script.setupOf("b1").getHomesList().stream().map(h -> h.getWorker().getName()).toList();
  }
}

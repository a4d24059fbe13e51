package roost.scheduler.core.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import roost.scheduler.Inputs;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;

class StragglersTest {
  private static final long MIB = Inputs.MIB;

  private final Script script = new Script("a1", "a2", "b1", "c1", "c2");

  @Test
  void aHomesLargestReduceStartsFirstAndIsNoStragglerForItsSize() {
    script.submit(spec().setMaps(3).setReduces(15));
    script.running(MAP).forEach(script::finish);
    script.collectAt("a1", Map.of(0, 10 * MIB, 1, 10 * MIB, 2, 200 * MIB));
    script.collectAt("a2", Map.of(3, 10 * MIB, 4, 10 * MIB, 5, 10 * MIB));
    Run largest = script.runs.getFirst();
    assertThat(largest.id().getTask()).isEqualTo(2);

    for (int second = 1; second < 20; second++) {
      script.pass(Duration.ofSeconds(1));
      script.progress(largest, second / 20f);
      script.runs.stream().filter(run -> run.id().getTask() != 2).toList().forEach(script::finish);
    }

    assertThat(script.runs).containsExactly(largest);
  }

  @Test
  void aReduceIsBackedUpInAnotherRackOnlyIfThatSavesMoreThanTheStreamTakes() {
    script.submit(spec().setMaps(3).setReduces(5));
    script.running(MAP).forEach(script::finish);
    script.collectAt("a1", Map.of(0, 100 * MIB));
    script.collectAt("b1", Map.of(2, 100 * MIB));
    script.pass(Duration.ofSeconds(5));
    script.finish(script.runs.getFirst());

    script.pass(Duration.ofSeconds(45));
    assertThat(script.runs).hasSize(1);
    script.pass(Duration.ofSeconds(10));
    assertThat(script.runs).hasSize(2);
  }

  @Test
  void aReduceMayBeAsMuchSlowerAsItsHomeHasMoreToRead() {
    script.submit(spec().setMaps(3).setReduces(5));
    script.running(MAP).forEach(script::finish);
    script.collectAt("a1", Map.of(0, 100 * MIB));
    script.collectAt("b1", Map.of(2, 25 * MIB));
    script.pass(Duration.ofSeconds(1));
    script.finish(script.runs.getLast());

    // By its size it would take 4 s, and its home has four times as much to read.
    script.pass(Duration.ofSeconds(22));
    assertThat(script.runs).hasSize(1);
    script.pass(Duration.ofSeconds(3));
    assertThat(script.runs).hasSize(2);
  }

  @Test
  void reducersGetNoBackupsWhileSeveralWorkersWaitForTheShuffle() {
    script.submit(spec().setMaps(3).setReduces(5));
    script.finishAll(MAP);
    script.pass(Duration.ofSeconds(2));
    List<Run> waiting = List.copyOf(script.runs.subList(0, 2));
    script.runs.stream().filter(run -> !waiting.contains(run)).toList().forEach(script::finish);

    script.pass(Duration.ofSeconds(20));
    assertThat(script.runs).isEqualTo(waiting);

    script.finish(waiting.getFirst());
    script.pass(Duration.ofSeconds(1));
    assertThat(script.runs).hasSize(1);
    script.pass(Duration.ofSeconds(2));
    assertThat(script.runs).hasSize(2);
  }

  @Test
  void workersThatAreQuietInTurnsDelayABackupOnlyUntilAWriterWouldHaveGoneRoundThem() {
    script.submit(spec().setMaps(3).setReduces(0));
    script.silence("c1");
    script.pass(Duration.ofSeconds(1));
    Run hung = script.runs.getFirst();
    script.runs.stream().skip(1).toList().forEach(script::finish);

    keepOneQuiet(1);
    assertThat(script.runs).containsExactly(hung);
    keepOneQuiet(2);
    assertThat(script.runs).hasSize(2).allMatch(run -> run.id().getTask() == hung.id().getTask());
  }

  /** In each round of 2 s, c1 and then c2 are in the second second of a silence. */
  private void keepOneQuiet(int rounds) {
    for (int turn = 0; turn < 2 * rounds; turn++) {
      script.silence(turn % 2 == 0 ? "c2" : "c1");
      script.pass(Duration.ofSeconds(1));
      script.attach(Script.hello(turn % 2 == 0 ? "c1" : "c2"));
    }
  }
}

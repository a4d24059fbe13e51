package roost.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.Inputs.spec;
import static roost.wire.proto.Phase.MAP;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.scheduler.core.Script.Run;

class StragglersTest {
  private final Script script = new Script("a1", "a2", "b1", "c1", "c2");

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
}

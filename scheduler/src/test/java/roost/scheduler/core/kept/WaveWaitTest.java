package roost.scheduler.core.kept;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static roost.scheduler.core.Script.JOB;
import static roost.scheduler.core.Script.hello;
import static roost.wire.proto.Phase.MAP;
import static roost.wire.proto.Phase.REDUCE;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.PartitionHome;

/** A later night, with one partition on each worker, while a2 and b2 stop for maintenance. */
class WaveWaitTest extends KeptScenario {
  private static final List<String> WAVE = List.of("a2", "b2");

  @BeforeEach
  void keep() {
    KeptLayout layout = layout(1, "c", "e", "g");
    source("a1", layout, GIB);
    IntStream.range(0, 4).forEach(i -> holding(WORKERS.get(i), layout).putOutputsByPartition(i, 9));
    script.groups.put(1, List.of("a1", "b1", "b2"));
  }

  private void beginAndStop(List<String> wave) {
    script.health.setInMaintenance(Set.copyOf(wave));
    script.pass(Duration.ofSeconds(1));
    begin(4);
    wave.forEach(script::kill);
  }

  private Map<String, List<Integer>> homes() {
    return script.setupOf("a1").getHomesList().stream()
        .collect(toMap(home -> home.getWorker().getName(), PartitionHome::getPartitionsList));
  }

  @Test
  void theOthersGoOnAndThePartitionsReturnWithTheirHomes() {
    beginAndStop(WAVE);
    script.finish(script.running(MAP).getFirst());
    assertThat(script.running(MAP)).anyMatch(map -> map.launch().getMendsNothing());
    finishMaps();
    script.collect();
    script.pass(Duration.ofMinutes(4));

    assertThat(script.running(REDUCE)).hasSize(2);
    assertThat(homes()).isEqualTo(Map.of("a1", List.of(0), "b1", List.of(2)));
    assertThat(script.core.report(JOB).getWaitingList())
        .anyMatch(line -> line.endsWith("in maintenance: a2, b2"));

    for (String worker : WAVE.reversed()) {
      script.attach(hello(worker));
      script.pass(Duration.ofSeconds(1));
      answer(worker);
    }
    script.pass(Duration.ofSeconds(1));
    assertThat(homes()).containsEntry("a2", List.of(1)).containsEntry("b2", List.of(3));
  }

  @Test
  void aJobWithNothingElseToDoWaitsNoLongerThanDecodingWouldTake() {
    beginAndStop(WAVE);
    script.finish(script.running(MAP).getFirst());
    finishMaps();
    script.collect();
    script.finishAll(REDUCE);

    script.pass(Duration.ofSeconds(9));
    assertThat(homes().values()).allMatch(partitions -> partitions.size() == 1);
    script.pass(Duration.ofSeconds(3));
    assertThat(homes().values()).allMatch(partitions -> partitions.size() == 2);
  }

  @Test
  void nobodyWaitsForLongerThanAReboot() {
    beginAndStop(WAVE);

    script.pass(Duration.ofMinutes(10));

    assertThat(homes().values()).allMatch(partitions -> partitions.size() == 2);
  }

  @Test
  void aMirrorCoversASingleWorker() {
    beginAndStop(List.of("a2"));

    assertThat(homes().values().stream().flatMap(List::stream)).hasSize(4);
  }
}

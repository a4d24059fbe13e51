package roost.consensus.notary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.proto.NotaryInfo;
import roost.wire.proto.Panel;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

/**
 * A worker is its rack's letter and a digit. With a * it is beside a member, and with a ! silent.
 */
class PanelChoiceTest {
  @ParameterizedTest
  @CsvSource({
    "a1 a2 a3 b1 b2 c1 d1 e1, a1 b1 c1 d1, 2",
    "a1 a2 a3 b1 b2 b3, a1 a2 b1 b2, 2",
    "a1 a2 a3 a4 a5, a1 a2 a3 a4, 2",
    "a1! a2 a3 b1* b2 b3, a2 a3 b2 b3, 2",
    "a1 a2 a3 a4 b1, a1 a2 a3 b1, 1",
    "a1* a2* a3 b1* b2* b3 c1* c2, a3 b3 c2, 1",
    "a1* a2* b1* b2* c1* c2, c2, 1",
    "a1* a2* b1* c1* c2* c3, '', 0",
    "a1* a2* b1* b2* c1*, '', 0",
    "a1! a2! b1! b2!, a1 a2 b1 b2, 2"
  })
  void noOutageThatRoostWorksThroughSilencesThePanel(String workers, String chosen, int needed) {
    Panel panel = choose(workers, Panel.getDefaultInstance());

    assertThat(names(panel)).isEqualTo(chosen);
    assertThat(panel.getNeeded()).isEqualTo(needed);
  }

  @Test
  void aWorkerThatReturnsDoesNotGetItsSeatBack() {
    Panel sitting = choose("a1! a2 a3 b1 b2", Panel.getDefaultInstance());

    assertThat(choose("a1 a2 a3 b1 b2", sitting)).isEqualTo(sitting);
  }

  @Test
  void aDrainingWorkerLosesItsSeatThoughNoOtherCanTakeIt() {
    Panel sitting = choose("a1", Panel.getDefaultInstance());
    WorkerState.Builder leaving = worker("a1").toBuilder();
    leaving.getWorkerBuilder().setDraining(true);

    assertThat(names(sitting)).isEqualTo("a1");
    assertThat(PanelChoice.among(List.of(leaving.build()), _ -> false, sitting))
        .isEqualTo(Panel.getDefaultInstance());
  }

  private static Panel choose(String workers, Panel sitting) {
    List<WorkerState> states = Stream.of(workers.split(" ")).map(PanelChoiceTest::worker).toList();
    return PanelChoice.among(states, worker -> workers.contains(worker.getName() + "*"), sitting);
  }

  private static WorkerState worker(String text) {
    String name = text.substring(0, 2);
    WorkerInfo.Builder info =
        WorkerInfo.newBuilder().setName(name).setMachine(name).setRack(text.substring(0, 1));
    return WorkerState.newBuilder().setWorker(info.setSilent(text.endsWith("!"))).build();
  }

  private static String names(Panel panel) {
    return panel.getNotariesList().stream()
        .map(NotaryInfo::getName)
        .collect(Collectors.joining(" "));
  }
}

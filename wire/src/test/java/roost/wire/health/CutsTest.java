package roost.wire.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CutsTest {
  @Test
  void aWorkerThatCannotReadFromItselfIsCutOff() {
    assertThat(Cuts.cutOff(Map.of("a", List.of("a", "b", "c")))).containsExactly("a");
  }
}

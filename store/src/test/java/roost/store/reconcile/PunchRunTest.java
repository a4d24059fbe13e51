package roost.store.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class PunchRunTest {
  private static final int PAGE = 100;
  private static final List<Range> HOLES =
      List.of(new Range(50, 420), new Range(640, 660), new Range(790, 1010));

  private final BitSet zeroed = new BitSet();
  private final List<Long> suspects = new ArrayList<>();

  @Test
  void aBadSectorAtAnEdgeKeepsOnlyItsOwnPageAndHasTheNeighbourChecked() {
    assertThatThrownBy(() -> punchWithBadPages(4, 7)).hasMessage("EIO");

    assertThat(zeroed).isEqualTo(bits(50, 400, 640, 660, 800, 1010));
    assertThat(suspects).containsExactly(420L, 789L);
  }

  @Test
  void aHoleWithinABadPageHasBothNeighboursChecked() {
    assertThatThrownBy(() -> punchWithBadPages(6)).hasMessage("EIO");

    assertThat(zeroed).isEqualTo(bits(50, 420, 790, 1010));
    assertThat(suspects).containsExactly(639L, 660L);
  }

  @Test
  void aBadSectorWithinAHoleDoesNoHarm() throws IOException {
    punchWithBadPages(2);

    assertThat(zeroed).isEqualTo(bits(50, 420, 640, 660, 790, 1010));
    assertThat(suspects).isEmpty();
  }

  private void punchWithBadPages(Integer... pages) throws IOException {
    PunchRun.Puncher kernel =
        hole -> {
          for (long edge : List.of(hole.start(), hole.end())) {
            if (edge % PAGE != 0 && List.of(pages).contains((int) edge / PAGE)) {
              throw new IOException("EIO");
            }
          }
          zeroed.set((int) hole.start(), (int) hole.end());
        };
    new PunchRun(PAGE, kernel, suspects::add).punchAll(HOLES);
  }

  private static BitSet bits(int... bounds) {
    BitSet bits = new BitSet();
    for (int i = 0; i < bounds.length; i += 2) {
      bits.set(bounds[i], bounds[i + 1]);
    }
    return bits;
  }
}

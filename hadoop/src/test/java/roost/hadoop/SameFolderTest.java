package roost.hadoop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class SameFolderTest {
  private int timesMade;

  @Test
  void aFolderThatIsRemovedBeforeItsLookUpIsMadeAgain() throws IOException {
    assertThat(makeBeside(2)).isEqualTo("folder 3");
  }

  @Test
  void butNotForEver() {
    assertThatThrownBy(() -> makeBeside(1000))
        .hasMessageContaining("removed as soon as it is made");
  }

  private String makeBeside(int removals) throws IOException {
    return SameFolder.findOrMake(
        "/out", () -> timesMade > removals ? "folder " + timesMade : null, () -> timesMade++);
  }
}

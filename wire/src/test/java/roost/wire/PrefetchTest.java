package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefetchTest {
  @TempDir Path folder;

  @Test
  void aRangeBeyondTheEndIsHarmlessAndLeavesNothingOpen() throws IOException {
    Path file = Files.writeString(folder.resolve("block"), "short").toRealPath();

    Prefetch.start(file, 2, 8 << 20);

    assertThat(file).hasContent("short");
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      assertThat(descriptor.getCanonicalPath()).isNotEqualTo(file.toString());
    }
  }

  @Test
  void aMissingFileIsLeftForTheReadToFind() {
    Prefetch.start(folder.resolve("gone"), 0, 1);

    assertThat(folder).isEmptyDirectory();
  }
}

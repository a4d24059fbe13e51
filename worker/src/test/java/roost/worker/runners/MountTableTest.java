package roost.worker.runners;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MountTableTest {
  @ParameterizedTest
  @CsvSource({
    "mount --bind new source, true, false",
    "mount -t tmpfs x new; mount --make-shared new, mount --bind new source, true",
    "mount --bind new source, umount source; mv new old; mkdir new; mount --bind new source, true",
    "mount --make-rshared /, mount --bind new source, true",
    "true, mount --make-rshared /; mount --bind new source, true"
  })
  void everyChangeCounts(String before, String change, boolean counts, @TempDir Path folder)
      throws Exception {
    Process probe =
        new ProcessBuilder(
                List.of(
                    "unshare",
                    "--map-root-user",
                    "--mount",
                    System.getProperty("java.home") + "/bin/java",
                    "--enable-native-access=ALL-UNNAMED",
                    "-cp",
                    System.getProperty("java.class.path"),
                    Probe.class.getName(),
                    "mkdir new source; " + before,
                    change))
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(probe.getInputStream().readAllBytes(), UTF_8))
        .endsWith("changed: " + counts);
    assertThat(probe.waitFor()).isZero();
  }

  /** Runs among mounts of its own. */
  static final class Probe {
    private Probe() {}

    static void main(String[] scripts) throws IOException, InterruptedException {
      run(scripts[0]);
      MountTable first = MountTable.now();
      run(scripts[1]);
      System.out.print("changed: " + !first.equals(MountTable.now()));
    }

    private static void run(String script) throws IOException, InterruptedException {
      if (new ProcessBuilder("bash", "-ec", script).inheritIO().start().waitFor() != 0) {
        throw new IOException(script + " failed");
      }
    }
  }
}

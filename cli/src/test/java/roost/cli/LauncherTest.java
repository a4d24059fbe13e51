package roost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs bin/roost with a Java that only prints its arguments. */
class LauncherTest {
  private static final String NO_PROFILES = "-XX:-AOTReplayTraining";

  @TempDir Path home;

  @Test
  void aRunnerUsesNoProfilesFromAProcessorWithOtherVectors() throws IOException {
    Files.createDirectories(home.resolve("lib"));
    Files.copy(
        Path.of("../bin/roost"), Files.createDirectory(home.resolve("bin")).resolve("roost"));
    Path java = Files.createDirectories(home.resolve("jdk/bin")).resolve("java");
    Files.createSymbolicLink(java, Path.of("/bin/echo"));
    Path trained = home.resolve("runner.cpu");

    Files.write(trained, Files.readAllLines(Path.of("/proc/cpuinfo")));
    assertThat(runnersArguments()).contains("WarmRunner").doesNotContain(NO_PROFILES);

    Files.writeString(trained, "flags : avx512f sve\n");
    assertThat(runnersArguments()).contains(NO_PROFILES);
  }

  private String runnersArguments() throws IOException {
    Process launcher =
        new ProcessBuilder("bash", home.resolve("bin/roost").toString(), "runner").start();
    return new String(launcher.getInputStream().readAllBytes(), UTF_8);
  }
}

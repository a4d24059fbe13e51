package roost.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.stream.StreamSpec.Feed;

/** Compares generated commands with plain bash. {@code -Droost.commands=N} tries more of them. */
@Timeout(60)
class PlainBashTest {
  @TempDir Path scratch;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("roost.commands", 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSoundCommandHasTheSameOutputEffectsAndVerdict(long seed) throws Exception {
    String command = RandomCommand.of(seed).sound();
    Process bash =
        new ProcessBuilder("bash", "-c", command)
            .directory(scratch.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    bash.getOutputStream().close();
    String wanted = new String(bash.getInputStream().readAllBytes(), ISO_8859_1);
    FakeTask task = new FakeTask(scratch);

    if (bash.waitFor() == 0) {
      assertThat(run(task, command)).as(command).isEqualTo(wanted);
      assertThat(effects(task.workFolder())).as(command).isEqualTo(effects(scratch));
    } else {
      assertThatThrownBy(() -> run(task, command), "%s", command).isInstanceOf(IOException.class);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aFailedStageFailsTheAttempt(long seed) {
    String command = RandomCommand.of(seed).failing();
    assertThatThrownBy(() -> run(new FakeTask(scratch), command), "%s", command)
        .hasMessageContaining("with status 3.");
  }

  private static String run(FakeTask task, String command) throws IOException {
    task.files.put("/in/a", "");
    return task.map(new StreamSpec(command, "", "", Feed.LINES, true, List.of()));
  }

  private static String effects(Path folder) throws IOException {
    Path file = folder.resolve("effects");
    return Files.exists(file) ? Files.readString(file) : "";
  }
}

package roost.each;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProgramVersionsTest {
  @TempDir Path folder;

  /** To open a pipe hangs as a share does. */
  @Test
  void aSearchThatHangsIsGivenUpAndTheTaskMakesProgress() throws Exception {
    Path pipe = folder.resolve("hung.sh");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    AtomicInteger reports = new AtomicInteger();

    assertThat(
            ProgramVersions.of(
                List.of(), List.of(pipe), Duration.ofMillis(300), reports::incrementAndGet))
        .isEmpty();

    assertThat(reports).hasPositiveValue();
    new RandomAccessFile(pipe.toFile(), "rw").close();
  }

  @Test
  void aSearchThatFailsIsGivenUp() throws IOException {
    List<Path> unreadable = List.of(folder.resolve("gone.sh"));
    assertThat(ProgramVersions.of(List.of(), unreadable, Duration.ofDays(1), () -> {})).isEmpty();
  }

  @Test
  void aHugeImageIsKnownByItsEndsAndItsTime() throws IOException {
    Path image = folder.resolve("tools.sif");
    long size = 1L << 40;
    Set<String> versions = new HashSet<>();
    try (RandomAccessFile file = new RandomAccessFile(image.toFile(), "rw")) {
      file.setLength(size);
      versions.add(versionOf(image, 1));
      assertThat(versions).containsExactly(versionOf(image, 1));
      for (long place : new long[] {0, size - 1}) {
        file.seek(place);
        file.write(1);
        versions.add(versionOf(image, 1));
      }
      versions.add(versionOf(image, 2));
    }
    assertThat(versions).hasSize(4);
  }

  @Test
  void aSmallProgramIsKnownByItsBytesAlone() throws IOException {
    Path script = Files.writeString(folder.resolve("tool.py"), "old");
    String old = versionOf(script, 1);
    assertThat(versionOf(script, 2)).isEqualTo(old);
    assertThat(versionOf(Files.writeString(script, "new"), 1)).isNotEqualTo(old);
  }

  private static String versionOf(Path program, long millis) throws IOException {
    Files.setLastModifiedTime(program, FileTime.fromMillis(millis));
    return ProgramVersions.of(List.of("" + program), List.of(), Duration.ofDays(1), () -> {})
        .orElseThrow();
  }
}

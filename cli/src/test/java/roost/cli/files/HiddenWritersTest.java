package roost.cli.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.tree.UnfinishedFiles;
import roost.throttle.Libc;

class HiddenWritersTest {
  private static final int O_WRONLY_NONBLOCK_CLOEXEC = 0x80801;

  private final HiddenWriters probe = new HiddenWriters();
  @TempDir Path folder;

  @Test
  void aWriterIsFoundUntilItCloses() throws IOException {
    Path file = folder.resolve("file");
    assumeThat(probe.isLocal(folder)).isTrue();
    try (OutputStream paused = Files.newOutputStream(file)) {
      paused.write(1);
      assertThat(probe.hasWriter(file)).isTrue();
    }
    assertThat(probe.hasWriter(file)).isFalse();
    assertThat(probe.hasWriter(file)).isFalse();
  }

  @Test
  void anImportLooksAtAllNamesOfALocalSource() throws IOException {
    assumeThat(probe.isLocal(folder)).isTrue();
    assumeThat(Files.getFileStore(folder).type())
        .as("There a mapping holds only the file beneath")
        .isNotEqualTo("overlay");
    Path old = Files.createFile(folder.resolve("old"));
    for (int i = 0; i < 10_001; i++) {
      Files.createSymbolicLink(folder.resolve("old" + i), old);
    }
    Path cut = Files.createDirectory(folder.resolve("new")).resolve("cut");
    UnfinishedFiles.probeWith(probe);
    try (Arena writer = Arena.ofConfined()) {
      // A mapping keeps the file open, and shows among no descriptors.
      try (FileChannel file = FileChannel.open(cut, CREATE, READ, WRITE)) {
        file.map(FileChannel.MapMode.READ_WRITE, 0, 1, writer);
      }
      assertThat(UnfinishedFiles.below(folder, List.of())).containsExactly(Path.of("new/cut"));
    }
  }

  @Test
  void askingFailsNoWriterThatCannotWait() throws Throwable {
    Path file = Files.createFile(folder.resolve("file"));
    int descriptor = Libc.openToRead(file);
    boolean hasMarks = IgnoreMarks.showWriter(descriptor).isPresent();
    Libc.close(descriptor);
    assumeThat(hasMarks).isTrue();

    FutureTask<Path> asking =
        new FutureTask<>(
            () -> {
              for (int i = 0; i < 20_000; i++) {
                var _ = probe.hasWriter(file);
              }
              return file;
            });
    MethodHandle open = Libc.function("open", JAVA_INT, ADDRESS, JAVA_INT);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment name = arena.allocateFrom(file.toString());
      Thread.ofPlatform().start(asking);
      while (!asking.isDone()) {
        int written = (int) open.invokeExact(name, O_WRONLY_NONBLOCK_CLOEXEC);
        assertThat(written).isNotNegative();
        Libc.close(written);
      }
    }
    asking.get();
  }
}

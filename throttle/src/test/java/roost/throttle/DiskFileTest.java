package roost.throttle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static roost.wire.proto.Traffic.FOREGROUND;
import static roost.wire.proto.Traffic.REPAIR;

import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskFileTest {
  private static final int MIB = 1 << 20;

  @TempDir Path folder;
  private Throttle throttle = Throttle.NONE;
  private final byte[] bytes = new byte[20 * MIB + 77];

  @BeforeEach
  void setUp() throws IOException {
    throttle =
        Throttle.create(
            folder.resolve("devices"), List.of(folder), null, Throttle.Limits.OFF, 1 << 30);
    new Random(1).nextBytes(bytes);
  }

  @Test
  void appendsOfAnySizeReadBackAtAnyAlignmentAlsoAfterARename() throws IOException {
    DiskFile file = DiskFile.create(folder.resolve("run.new"), throttle);
    int at = 0;
    for (int length : new int[] {0, 1, 5000, 9 * MIB + 3, 70, bytes.length - 9 * MIB - 5074}) {
      assertThat(file.append(FOREGROUND, bytes, at, length)).isEqualTo(at);
      checkRange(file, at, length);
      at += length;
    }
    file.sync(REPAIR);
    file.moveTo(folder.resolve("run"));
    checkRange(file, 4097, 17 * MIB);
    DiskFile again = DiskFile.open(folder.resolve("run"), throttle);
    checkRange(again, 0, bytes.length);
    assertThatThrownBy(() -> again.read(FOREGROUND, bytes.length - 1, bytes, 0, 2))
        .isInstanceOf(EOFException.class)
        .hasMessageContaining("run");
  }

  @Test
  void neitherWritingNorReadingLeavesItInThePageCache() throws IOException {
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"));
    Path path = folder.resolve("log");
    DiskFile file = DiskFile.create(path, throttle);
    for (int at = 0; at < 18 * MIB; at += MIB + 11) {
      file.append(FOREGROUND, bytes, at, MIB + 11);
    }
    assertThat(cachedMib(path, 16)).isZero();
    checkRange(file, 3, 12 * MIB);
    assertThat(cachedMib(path, 16)).isZero();
  }

  @Test
  void aLoadReadsNothingBeyondItsRangeAndRepairsLeavesNothing() throws IOException {
    assumeFalse(Files.getFileStore(folder).type().equals("tmpfs"));
    Path path = Files.write(folder.resolve("block"), bytes);
    QueuedFile file = new QueuedFile(path, 1, throttle, FileWork.Threads.CALLERS);
    file.writeBackAndDrop(REPAIR, 0, bytes.length);

    try (QueuedFile.Loaded loaded = file.load(REPAIR, 0, 3 * MIB)) {
      assertThat(loaded.cameFromDisk()).isTrue();
      assertThat(cachedMib(path, 16)).isEqualTo(3);
    }
    assertThat(cachedMib(path, 16)).isZero();

    file.load(FOREGROUND, 0, 3 * MIB).close();
    try (QueuedFile.Loaded again = file.load(REPAIR, 0, 3 * MIB)) {
      assertThat(again.cameFromDisk()).isFalse();
    }
    assertThat(cachedMib(path, 16)).as("what a small job has read").isEqualTo(3);
  }

  @Test
  void itHoldsNoDescriptorBetweenCalls() throws IOException {
    DiskFile file = DiskFile.create(folder.resolve("log"), throttle);
    file.append(FOREGROUND, bytes, 0, 2 * MIB);
    file.sync(FOREGROUND);
    checkRange(file, 0, 1000);

    Path real = file.path().toRealPath();
    for (File descriptor : Objects.requireNonNull(new File("/proc/self/fd").listFiles())) {
      assertThat(descriptor.getCanonicalFile().toPath()).isNotEqualTo(real);
    }
  }

  @Test
  void anInterruptDoesNotCloseTheFileForOthers() throws IOException {
    DiskFile file = DiskFile.create(folder.resolve("log"), throttle);
    file.append(FOREGROUND, bytes, 0, 1000);
    Thread.currentThread().interrupt();
    checkRange(file, 0, 1000);
    assertThat(Thread.interrupted()).isTrue();
    checkRange(file, 0, 1000);
  }

  private void checkRange(DiskFile file, int start, int length) throws IOException {
    byte[] read = new byte[length + 2];
    file.read(FOREGROUND, start, read, 1, length);
    assertThat(Arrays.mismatch(read, 1, length + 1, bytes, start, start + length)).isEqualTo(-1);
  }

  /** Looks at one page in the middle of each MiB. */
  private static int cachedMib(Path path, int mib) {
    int cached = 0;
    for (long at = MIB / 2; at < (long) mib * MIB; at += MIB) {
      cached += PageCache.holds(path, at, at + 1) ? 1 : 0;
    }
    return cached;
  }
}

package roost.runner.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.testing.KnownBug;

@Timeout(60)
class DiskWatchTest {
  private static final long MIB = 1 << 20;
  private static final long DISK_BYTES = 1000 * MIB;

  @TempDir Path folder;

  @Test
  void aTemporaryFolderOnAnotherDiskIsSeenFullThoughTheTaskTidiesItUp() throws Exception {
    CompletableFuture<Boolean> seen = new CompletableFuture<>();
    try (DiskWatch watch =
        new DiskWatch(
            folder,
            place -> diskWith(!place.equals(folder) && seen.complete(true) ? 0 : DISK_BYTES))) {
      seen.get();
      while (!watch.temporaryNow().ranLow()) {
        Thread.sleep(10);
      }
      assertThat(watch.temporaryNow().returnedBytes()).isEqualTo(DISK_BYTES);
      assertThat(watch.now().ranLow()).isFalse();
    }
  }

  @Test
  void whatOthersGiveBackIsNotTheTasksButWhatItsProgramsWroteIs() throws Exception {
    try (DiskWatch watch = new DiskWatch(folder)) {
      String tidy = "head -c 20M /dev/zero >file; rm file";
      new ProcessBuilder("sh", "-c", tidy).directory(folder.toFile()).start().waitFor();

      assertThat(watch.ownPartOf(20 * MIB)).isEqualTo(20 * MIB);
      assertThat(watch.ownPartOf(1000 * DISK_BYTES)).isLessThan(DISK_BYTES);
    }
  }

  @Test
  @KnownBug("a disk is measured ten times a second")
  void aDiskThatWasFullForAMomentIsKnownToHaveRunLow() {
    AtomicLong free = new AtomicLong(DISK_BYTES);
    try (DiskWatch watch = new DiskWatch(folder, _ -> diskWith(free.get()))) {
      free.set(0);
      free.set(DISK_BYTES);

      assertThat(watch.now().ranLow()).isTrue();
    }
  }

  private static WorkDisk diskWith(long freeBytes) {
    return new WorkDisk(false, freeBytes, freeBytes, DISK_BYTES);
  }
}

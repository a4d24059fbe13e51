package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskPulseTest {
  @Test
  void aDiskIsHungWhileAProbeIsOverdue() throws InterruptedException {
    Semaphore begun = new Semaphore(0);
    Semaphore answer = new Semaphore(0);
    DiskPulse disk =
        new DiskPulse(
            () -> {
              begun.release();
              answer.acquireUninterruptibly();
            });
    long before = System.nanoTime();
    Thread probing = Thread.startVirtualThread(disk::take);
    begun.acquire();
    long overdue = System.nanoTime() + DiskPulse.HUNG_AFTER.toNanos() + 1;

    assertThat(disk.trouble(before + DiskPulse.HUNG_AFTER.toNanos())).isEmpty();
    assertThat(disk.trouble(overdue)).contains("its disk, which does not answer");

    answer.release();
    probing.join();
    assertThat(disk.trouble(overdue)).isEmpty();
  }

  @Test
  void aFailedProbeCountsUntilOneSucceeds(@TempDir Path disk) throws IOException {
    Path folder = disk.resolve("folder");
    DiskPulse pulse = DiskPulse.of(folder);
    pulse.take();
    assertThat(pulse.trouble(System.nanoTime())).get().asString().contains("takes no write");

    Files.createDirectory(folder);
    pulse.take();
    assertThat(pulse.trouble(System.nanoTime())).isEmpty();
  }
}

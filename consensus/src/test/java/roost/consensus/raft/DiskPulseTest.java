package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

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
}

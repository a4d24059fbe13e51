package roost.store.disk;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import roost.client.cluster.Pause;
import roost.throttle.FileWork;
import roost.throttle.PlatformThreads;
import roost.throttle.QueuedFile;
import roost.wire.proto.Traffic;

/**
 * Takes a writer's bytes from the page cache to the disk in large units, each in a turn of the
 * disk's queue, which leaves its sync little to do. The writer runs one unit ahead. For one thread.
 */
public final class WritePacer {
  private static final int MOST_UNIT_BYTES = 8 << 20;
  private static final int LEAST_PACED_BYTES = 1 << 20;

  private final QueuedFile file;
  private final Traffic traffic;
  private long start;
  private long end;
  private CompletableFuture<?> lastUnit = CompletableFuture.completedFuture(true);
  private CompletableFuture<?> lastWriteBack = lastUnit;

  public WritePacer(QueuedFile file, Traffic traffic) {
    this.file = file;
    this.traffic = traffic;
  }

  public void wrote(long offset, int bytes) throws IOException {
    if (offset != end) {
      Pause.until(flush());
      start = offset;
    }
    end = offset + bytes;
    if (end - start >= Math.min(file.unitBytes(), MOST_UNIT_BYTES)) {
      Pause.until(lastUnit);
      writeBack();
    }
  }

  /**
   * For a writer that will sync, and append meanwhile. A sync takes all that is in the page cache
   * to the disk at once, so this waits until little is left there.
   */
  public void awaitRoomToSync() throws IOException {
    if (end - start >= LEAST_PACED_BYTES) {
      writeBack();
    }
    Pause.until(lastWriteBack);
  }

  /**
   * Completes when the disk has had all the bytes so far. A job's last few are left to its sync, so
   * that the closes of small files wait for no turn.
   */
  public CompletableFuture<?> flush() {
    if (end > start && traffic != Traffic.FOREGROUND) {
      writeBack();
    } else if (end > start) {
      long wait = file.book(traffic, start, end) - System.nanoTime();
      start = end;
      if (wait > 0) {
        var booked = new CompletableFuture<>().completeOnTimeout(true, wait, NANOSECONDS);
        lastUnit = CompletableFuture.allOf(lastUnit, booked);
      }
    }
    return lastUnit;
  }

  /** What a job writes may be read at once. Nobody is waiting for repair's copy. */
  private void writeBack() {
    long from = start;
    long to = end;
    FileWork work =
        traffic == Traffic.FOREGROUND
            ? () -> file.writeBack(traffic, from, to)
            : () -> file.writeBackAndDrop(traffic, from, to);
    Executor thread =
        traffic == Traffic.FOREGROUND ? Thread::startVirtualThread : PlatformThreads::start;
    lastUnit = lastUnit.thenCompose(_ -> work.startOn(thread));
    lastWriteBack = lastUnit;
    start = end;
  }
}

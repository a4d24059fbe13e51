package roost.store.cache;

import java.io.IOException;
import java.time.Duration;
import roost.throttle.FileWork;

/** The cache's writes and deletions that are under way. Thread-safe. */
final class DiskWork {
  private static final long STALLED_NANOS = Duration.ofSeconds(3).toNanos();

  private int running;
  private long movedAt;

  void run(FileWork work) throws IOException {
    begin();
    try {
      work.run();
    } finally {
      end();
    }
  }

  /** Whether there are some, and none has ended for a while. */
  synchronized boolean isStalled() {
    return running > 0 && System.nanoTime() - movedAt > STALLED_NANOS;
  }

  private synchronized void begin() {
    if (running++ == 0) {
      movedAt = System.nanoTime();
    }
  }

  private synchronized void end() {
    running--;
    movedAt = System.nanoTime();
  }
}

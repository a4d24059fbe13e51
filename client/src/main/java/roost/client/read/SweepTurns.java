package roost.client.read;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import roost.client.cluster.Pause;

/**
 * Lets a process's long sweeps of the local disk go one at a time. Side by side they would pull its
 * arm to and fro, and make a queue of seconds for every short read and write. Thread-safe.
 */
final class SweepTurns {
  /** A read that hangs must not stop those of other blocks for good. */
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

  interface Turn extends AutoCloseable {
    Turn NONE = () -> {};

    @Override
    void close();
  }

  private final Semaphore disk = new Semaphore(1, true);

  Turn take() throws IOException {
    try {
      return disk.tryAcquire(LONGEST_WAIT.toNanos(), TimeUnit.NANOSECONDS)
          ? disk::release
          : Turn.NONE;
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }
}

package roost.s3;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import roost.client.cluster.Pause;
import roost.s3.Refusal.Code;

/**
 * Bounds the memory of writes. A large one holds a pipeline's window, and a small one only its own
 * bytes, so they queue apart. Thread-safe.
 */
final class Turns {
  private static final int SMALL_BYTES = 256 << 10;
  private static final long LONGEST_WAIT_SECONDS = 30;

  interface Turn extends AutoCloseable {
    @Override
    void close();
  }

  private final Semaphore small = new Semaphore(384, true);
  private final Semaphore large = new Semaphore(32, true);

  /** The size is -1 if it is not known. */
  Turn take(long size) throws IOException {
    Semaphore turns = 0 <= size && size <= SMALL_BYTES ? small : large;
    try {
      if (!turns.tryAcquire(LONGEST_WAIT_SECONDS, TimeUnit.SECONDS)) {
        throw new Refusal(Code.SlowDown, "Too many uploads at once. Try again, or send fewer");
      }
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
    return turns::release;
  }
}

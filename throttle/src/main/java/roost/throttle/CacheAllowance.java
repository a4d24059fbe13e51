package roost.throttle;

import java.nio.ByteBuffer;

/**
 * How much of what jobs read from one disk may stay in the page cache: the first so many bytes of
 * each spell of reading. So a small input is there for the next job, and a night's scan passes by
 * (journal/disk-queue.md). In memory that a worker and its runners share, and handed the time.
 */
final class CacheAllowance {
  static final int BYTES = 24;

  /** A pause of this length ends a spell. */
  private static final long PAUSE_NANOS = 10_000_000_000L;

  private static final int ALLOWED = 0;
  private static final int USED = 8;
  private static final int LAST_READ = 16;

  private final SharedNumbers numbers;

  CacheAllowance(ByteBuffer memory) {
    numbers = new SharedNumbers(memory);
  }

  void reset(long allowedBytes) {
    numbers.set(ALLOWED, allowedBytes);
    numbers.set(USED, 0);
  }

  /** Counts bytes that came from the disk, and returns whether they may stay. */
  boolean admits(long bytes, long now) {
    if (now - numbers.getAndSet(LAST_READ, now) > PAUSE_NANOS) {
      numbers.set(USED, 0);
    }
    return numbers.add(USED, bytes) <= numbers.get(ALLOWED);
  }
}

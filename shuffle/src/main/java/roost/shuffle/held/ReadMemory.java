package roost.shuffle.held;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Shares out the memory in which spills are read, which comes on top of the store's budget. Nobody
 * waits for it, since a reader may be held up for long by a slow peer. Thread-safe.
 */
final class ReadMemory {
  static final int SHORTEST_ACCESS = 256 << 10;
  private static final int READERS_AT_FULL_SIZE = 8;

  private final int longestAccess;
  private final AtomicInteger readers = new AtomicInteger();

  ReadMemory(int longestAccess) {
    this.longestAccess = longestAccess;
  }

  void join() {
    readers.incrementAndGet();
  }

  void leave() {
    readers.decrementAndGet();
  }

  /** How far a reader that has joined may read ahead now. */
  int windowBytes() {
    long share = (long) longestAccess * READERS_AT_FULL_SIZE / readers.get();
    return Math.clamp(share, SHORTEST_ACCESS, longestAccess);
  }
}

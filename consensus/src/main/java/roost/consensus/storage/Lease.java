package roost.consensus.storage;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Counts the users of a native object, and frees it after the last. Using a freed one would crash
 * the process, so that throws instead. The owner holds the first share.
 */
final class Lease {
  private final AtomicInteger shares = new AtomicInteger(1);
  private final AtomicBoolean ownerLeft = new AtomicBoolean();
  private final Runnable free;

  Lease(Runnable free) {
    this.free = free;
  }

  void retain() {
    if (shares.getAndUpdate(count -> count == 0 ? 0 : count + 1) == 0) {
      throw new IllegalStateException("This view of the metadata has been closed");
    }
  }

  void release() {
    if (shares.decrementAndGet() == 0) {
      free.run();
    }
  }

  /** Gives up the owner's share. A second call does nothing. */
  void close() {
    if (ownerLeft.compareAndSet(false, true)) {
      release();
    }
  }
}

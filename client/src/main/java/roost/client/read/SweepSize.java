package roost.client.read;

/**
 * How many pages to read ahead in one go. A slow disk needs long sweeps to pay for its seeks. The
 * page cache needs none: a task that reads it on its own thread finds the bytes in its core's
 * cache. Thread-safe.
 */
final class SweepSize {
  private static final int MOST_PAGES = 8;
  private static final int PAGES_WHEN_SCARCE = 2;
  private static final long SLACK_NANOS = 500_000;

  private volatile int pages;
  private boolean lastWasSlow;

  /** With 0, each page is loaded when it is needed. */
  int pages() {
    return pages > PAGES_WHEN_SCARCE && PagePool.scarce() ? PAGES_WHEN_SCARCE : pages;
  }

  /** One sweep below about 1 GB/s may only have waited for a core, so it takes two in a row. */
  synchronized void observe(long bytes, long nanos, boolean local) {
    boolean slow = !local || nanos > bytes + SLACK_NANOS;
    if (!slow) {
      pages /= 2;
    } else if (lastWasSlow) {
      pages = MOST_PAGES;
    }
    lastWasSlow = slow;
  }
}

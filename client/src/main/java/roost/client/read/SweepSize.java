package roost.client.read;

/**
 * How many pages to read in one go. A slow disk needs long sweeps to pay for its seeks. The page
 * cache is best read in short ones, which are still in the CPU's cache when the task gets to them.
 */
final class SweepSize {
  private static final int MOST_PAGES = 8;
  private static final int PAGES_WHEN_SCARCE = 2;

  /** Slower than 1 GB/s, by more than a thread's wait for a core. */
  private static final long SLACK_NANOS = 5_000_000;

  /** Threads may overwrite each other's updates, which does no harm. */
  private volatile int pages = 1;

  int pages() {
    return PagePool.scarce() ? Math.min(pages, PAGES_WHEN_SCARCE) : pages;
  }

  void observe(long bytes, long nanos) {
    int before = pages;
    pages =
        nanos > bytes + SLACK_NANOS ? Math.min(before * 4, MOST_PAGES) : Math.max(before - 1, 1);
  }
}

package roost.client.read;

import roost.wire.Numbers;

/**
 * How many pages to read ahead in one go. A disk needs long sweeps to pay for its seeks. The page
 * cache needs none: a task that reads it on its own thread finds the bytes in its core's cache.
 * Thread-safe.
 */
final class SweepSize {
  private static final int USUAL_PAGES = 8;
  private static final int PAGES_WHEN_SCARCE = 2;

  /** One task's part of the pool. A runner has as many processors as slots. */
  private static final int PAGES_PER_TASK =
      (int)
          Math.max(
              2 * USUAL_PAGES, PagePool.AMPLE_PAGES / Runtime.getRuntime().availableProcessors());

  private volatile int pages;

  /** With 0, each page is loaded when it is needed. */
  int pages() {
    return pages > PAGES_WHEN_SCARCE && PagePool.scarce() ? PAGES_WHEN_SCARCE : pages;
  }

  /** How many sweeps of that size a task may have on order, to keep so many disks busy. */
  int sweepsFor(int disks) {
    return PagePool.scarce()
        ? 1
        : Numbers.clamp(PAGES_PER_TASK / Math.max(1, pages) - 1, 1, 2 * disks - 1);
  }

  synchronized void cameFromMemory() {
    pages /= 2;
  }

  /** The disk's queue knows how much makes a turn worth its seek. */
  synchronized void cameFromDisk(int turnBytes) {
    // A task holds one sweep while the next is loaded, and a few pages more.
    pages =
        Math.max(USUAL_PAGES, Math.min(turnBytes / PagePool.PAGE_BYTES, PAGES_PER_TASK / 2 - 2));
  }

  synchronized void cameFromNetwork() {
    pages = Math.max(pages, USUAL_PAGES);
  }
}

package roost.mount.fuse;

/**
 * The memory for the pages of all open folders. Pages shrink as it fills, so that a crowd of
 * listings asks more often and none waits. Thread-safe.
 */
final class PageRoom {
  /** What a page gets even if nothing is left. The kernel takes about as many at a time. */
  static final int FEWEST_ENTRIES = 32;

  static final int MOST_ENTRIES = 4096;

  /** One page leaves most of what is free to those that follow. */
  private static final int SHARES = 16;

  private long freeBytes;

  PageRoom(long bytes) {
    freeBytes = bytes;
  }

  /** Takes room for a page, and returns for how many entries. */
  synchronized int take(int wanted, long bytesOfAnEntry) {
    long fitting = Math.min(wanted, freeBytes / SHARES / bytesOfAnEntry);
    int entries = Math.clamp(fitting, FEWEST_ENTRIES, MOST_ENTRIES);
    freeBytes -= entries * bytesOfAnEntry;
    return entries;
  }

  /** It is less than nothing if a page has turned out larger. */
  synchronized void giveBack(long bytes) {
    freeBytes += bytes;
  }
}

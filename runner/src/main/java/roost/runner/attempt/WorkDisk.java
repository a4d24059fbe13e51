package roost.runner.attempt;

/**
 * A disk of the worker's that an attempt may write to, at the attempt's end.
 *
 * @param used whether the attempt has made its folder there
 * @param leastFreeBytes the least that was seen while it ran
 */
record WorkDisk(boolean used, long freeBytes, long leastFreeBytes, long totalBytes) {
  private static final long FULL_BYTES = 1 << 20;
  private static final long NEARLY_FULL_BYTES = 4 << 20;
  private static final int LOW_SHARE = 8;

  /** A disk that stood still with room to spare is not the one that refused a write. */
  boolean ranLow() {
    long low = Math.min(totalBytes / LOW_SHARE, Math.max(NEARLY_FULL_BYTES, returnedBytes()));
    return leastFreeBytes < low || isTiny();
  }

  boolean isFull() {
    return used && freeBytes < Math.min(FULL_BYTES, totalBytes);
  }

  /** Such as files that the attempt removed as it failed. */
  long returnedBytes() {
    return freeBytes - leastFreeBytes;
  }

  /** A runner gets such a one where a full disk refused its folder. */
  private boolean isTiny() {
    return totalBytes > 0 && totalBytes < FULL_BYTES;
  }
}

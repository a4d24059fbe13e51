package roost.store.reconcile;

import java.time.Duration;

/**
 * Where one disk's scrubber stands, and the schedule that ends its pass within a week of the last.
 * The times are the wall clock's, since they outlast restarts. A wrong one only changes the pace.
 *
 * @param lastBlock the last that this pass has verified, or 0
 * @param sinceMillis when the last pass ended, or else when the first began
 */
record ScrubPass(long lastBlock, long sinceMillis) {
  /** A pass that begins in a night asks nothing of that night. */
  private static final long FREE_MILLIS = Duration.ofDays(1).toMillis();

  /** This leaves a day for restarts and repairs. */
  private static final long DUE_MILLIS = Duration.ofDays(6).toMillis();

  /** Earlier releases wrote only the block. Any other text starts a pass. */
  static ScrubPass parse(String text, long nowMillis) {
    String[] numbers = text.split(" ", 2);
    try {
      long since = numbers.length == 1 ? nowMillis : Long.parseLong(numbers[1]);
      return new ScrubPass(Long.parseLong(numbers[0]), Math.min(since, nowMillis));
    } catch (NumberFormatException e) {
      return new ScrubPass(0, nowMillis);
    }
  }

  String text() {
    return lastBlock + " " + sinceMillis;
  }

  ScrubPass past(long block) {
    return new ScrubPass(block, sinceMillis);
  }

  /** Whether a scrubber that has done this fraction must go on although jobs want the disk. */
  boolean isBehind(double done, long nowMillis) {
    return done < (double) (nowMillis - sinceMillis - FREE_MILLIS) / (DUE_MILLIS - FREE_MILLIS);
  }
}

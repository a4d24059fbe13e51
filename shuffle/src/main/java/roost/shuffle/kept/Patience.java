package roost.shuffle.kept;

import java.time.Duration;

/**
 * How long a map waits for a kept source that lives, but is late: about as long as decoding would
 * take. So whichever was the better choice, it loses no more than that.
 */
final class Patience {
  private static final long DECODED_BYTES_PER_MILLI = 50_000;
  private static final long LEAST_MILLIS = 5000;

  /** The source's disk may have hung. */
  private static final Duration LONGEST = Duration.ofSeconds(20);

  private Patience() {}

  static Duration forInput(long bytes) {
    return Duration.ofMillis(
        Math.clamp(bytes / DECODED_BYTES_PER_MILLI, LEAST_MILLIS, LONGEST.toMillis()));
  }
}

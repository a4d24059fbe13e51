package roost.client.cluster;

import java.time.Duration;

/**
 * How long to wait for a small transfer before starting it a second time elsewhere. It follows the
 * median time, so a cluster that is slow throughout gets no more work, and the slow transfers that
 * it is meant to cut short don't lengthen it. See journal/asking-early.md. Thread-safe.
 */
public final class Patience {
  /** Repeating a transfer of this size costs about a seek. */
  public static final int SMALL_BYTES = 256 << 10;

  private static final long FIRST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int TIMES_MEDIAN = 3;

  /** Equal steps up and down settle where half of the times lie on each side. */
  private static final double STEP = 1.2;

  private final long shortestNanos;
  private double medianNanos = (double) FIRST_NANOS / TIMES_MEDIAN;

  public Patience(Duration shortest) {
    shortestNanos = shortest.toNanos();
  }

  public synchronized void took(long nanos) {
    double next = (double) nanos > medianNanos ? medianNanos * STEP : medianNanos / STEP;
    medianNanos = Math.max(next, (double) shortestNanos / TIMES_MEDIAN);
  }

  public synchronized Duration current() {
    return Duration.ofNanos((long) (TIMES_MEDIAN * medianNanos));
  }
}

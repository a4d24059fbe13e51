package roost.runner;

import java.time.Duration;

/** How many cores this process keeps busy. Not thread-safe. */
final class CoreUse {
  private Duration used = Duration.ZERO;
  private long askedAt = System.nanoTime();

  /** Since the last call, or 0 if that is unknown. */
  float take() {
    long now = System.nanoTime();
    Duration total = ProcessHandle.current().info().totalCpuDuration().orElse(used);
    float cores = used.isZero() ? 0 : (float) total.minus(used).toNanos() / (now - askedAt);
    used = total;
    askedAt = now;
    return cores;
  }
}

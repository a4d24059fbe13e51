package roost.meta.node;

import java.time.Duration;

/**
 * How much one log entry reaps. Every read waits for that entry, and freeing a range can cost far
 * more than usual in a block that has many, so slow entries shrink the next ones.
 */
final class ReapBudget {
  private static final int MOST = 2000;
  private static final int FEWEST = 200;
  private static final Duration WANTED = Duration.ofMillis(50);

  private int budget = MOST;

  int next() {
    return budget;
  }

  void took(Duration time) {
    long fitting = budget * WANTED.toNanos() / Math.max(1, time.toNanos());
    budget = Math.clamp(fitting, FEWEST, MOST);
  }
}

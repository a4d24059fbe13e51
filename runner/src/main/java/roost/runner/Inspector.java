package roost.runner;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Tells the worker when an idle runner is fit for another job. It names the number of runs that the
 * verdict covers, so one that crosses a new order on its way counts for nothing.
 */
final class Inspector {
  private static final long UNTIDY = -1;

  /** A killed process takes a moment to go, and a task's thread may write later. */
  private static final Duration LOOK_AGAIN = Duration.ofMillis(500);

  private long begun;
  private long ended;

  synchronized void runBegins() {
    begun++;
  }

  synchronized void runEnded() {
    ended++;
    notifyAll();
  }

  /** Looks until it is interrupted, and passes on each verdict that differs from the last. */
  void watch(BooleanSupplier hasLeftovers, LongConsumer verdicts) {
    try {
      for (long runs = 0, told = 0; ; ) {
        runs = awaitIdle(runs);
        long verdict = hasLeftovers.getAsBoolean() ? UNTIDY : runs;
        if (verdict != told) {
          verdicts.accept(verdict);
          told = verdict;
        }
      }
    } catch (InterruptedException e) {
      verdicts.accept(UNTIDY);
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Waking early only costs a look.
  private synchronized long awaitIdle(long runsSeen) throws InterruptedException {
    if (ended == runsSeen) {
      wait(LOOK_AGAIN.toMillis());
    }
    while (ended < begun || ended == 0) {
      wait();
    }
    return ended;
  }
}

package roost.wire;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Paces one client's failed calls, so that thousands of them ask no more often than a few would.
 * The first to get through calls the others back. Thread-safe.
 */
final class Retries {
  /** What each other waiting call adds to the longest pause. */
  private static final long SPACING_NANOS = 20_000_000;

  private final Set<CountDownLatch> waiting = new HashSet<>();

  /** Returns when it is this call's turn to try, or another has got through, or the time is up. */
  void awaitTurn(long mostNanos) throws InterruptedException {
    CountDownLatch news = new CountDownLatch(1);
    try {
      long pause = ThreadLocalRandom.current().nextLong(1 + join(news) * SPACING_NANOS);
      var unused = news.await(Math.min(pause, mostNanos), TimeUnit.NANOSECONDS);
    } finally {
      leave(news);
    }
  }

  /** A call that had failed has been answered. */
  synchronized void gotThrough() {
    waiting.forEach(CountDownLatch::countDown);
    waiting.clear();
  }

  /** Returns how many others wait. */
  private synchronized int join(CountDownLatch news) {
    waiting.add(news);
    return waiting.size() - 1;
  }

  private synchronized void leave(CountDownLatch news) {
    waiting.remove(news);
  }
}

package roost.store.write;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import roost.throttle.Throttle;

/**
 * A thread for each hop that answers sync steps in order, while the hop goes on with later bytes.
 * Twice a second, whatever it is waiting for, it shows life upstream and looks at the disk.
 */
final class Acknowledger {
  static final long TICK_NANOS = 500_000_000;
  private static final int MOST_PENDING = 64;

  /**
   * A step that waits for its ack.
   *
   * @param durable completes when the bytes are synced here and downstream
   * @param notBefore when the throttle lets them be
   */
  record SyncPoint(long offset, boolean last, CompletableFuture<?> durable, long notBefore) {}

  private final Upstream upstream;
  private final String self;
  private final Runnable onTick;
  private final BlockingQueue<SyncPoint> pending = new ArrayBlockingQueue<>(MOST_PENDING);
  private final Thread thread = Thread.ofVirtual().unstarted(this::run);
  private long nextTick = System.nanoTime() + TICK_NANOS;

  Acknowledger(Upstream upstream, String self, Runnable onTick) {
    this.upstream = upstream;
    this.self = self;
    this.onTick = onTick;
  }

  void start() {
    thread.start();
  }

  void add(SyncPoint point) throws InterruptedException {
    boolean added = false;
    while (!added && !upstream.over().isDone()) {
      added = pending.offer(point, TICK_NANOS, NANOSECONDS);
    }
  }

  /** Waits until the last step is durable or the session is over. The caller sends its ack. */
  void awaitLast() throws InterruptedException {
    thread.join();
  }

  private void run() {
    try {
      while (!upstream.over().isDone()) {
        SyncPoint point = pending.poll(untilTick(), NANOSECONDS);
        if (point != null) {
          await(point);
          if (point.last()) {
            return;
          }
          upstream.acknowledge(point.offset());
        }
      }
    } catch (ExecutionException e) {
      upstream.fail(self, "it could not sync: " + e.getCause());
    } catch (InterruptedException | RuntimeException e) {
      upstream.fail(self, e.toString());
    }
  }

  private void await(SyncPoint point) throws ExecutionException, InterruptedException {
    CompletableFuture<?> settled = CompletableFuture.anyOf(point.durable(), upstream.over());
    while (!completesByNextTick(settled)) {
      tick();
    }
    while (System.nanoTime() < point.notBefore() && !upstream.over().isDone()) {
      Throttle.awaitTime(Math.min(point.notBefore(), System.nanoTime() + untilTick()));
    }
  }

  private boolean completesByNextTick(CompletableFuture<?> future)
      throws ExecutionException, InterruptedException {
    try {
      future.get(nextTick - System.nanoTime(), NANOSECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }

  private long untilTick() {
    if (System.nanoTime() >= nextTick) {
      tick();
    }
    return nextTick - System.nanoTime();
  }

  private void tick() {
    upstream.showLife();
    onTick.run();
    nextTick = System.nanoTime() + TICK_NANOS;
  }
}

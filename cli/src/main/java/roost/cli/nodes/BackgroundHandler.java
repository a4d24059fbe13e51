package roost.cli.nodes;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;

/**
 * Writes a log on a thread of its own, so that a hung disk or a full pipe stops nobody who logs. A
 * burst that fills the queue waits while the log moves. Once it has stalled, records that find no
 * room are dropped, and the log says how many.
 */
final class BackgroundHandler extends Handler {
  static final int MOST_WAITING_CHARS = 8 << 20;

  private static final int LEAST_CHARS = 512;
  private static final Duration STALL = Duration.ofSeconds(5);
  private static final Duration LONGEST_CLOSE = Duration.ofSeconds(30);
  private static final long POLL_MILLIS = 50;

  private final Handler target;
  private final Semaphore room = new Semaphore(MOST_WAITING_CHARS);
  private final AtomicLong dropped = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("log").factory());

  /** When the write that is under way began. */
  private volatile OptionalLong writingSinceNanos = OptionalLong.empty();

  BackgroundHandler(Handler target) {
    this.target = target;
  }

  @Override
  public void publish(LogRecord record) {
    int chars =
        Math.clamp(String.valueOf(record.getMessage()).length(), LEAST_CHARS, MOST_WAITING_CHARS);
    if (!takeRoom(chars)) {
      dropped.incrementAndGet();
      return;
    }
    inBackground(
        () -> {
          room.release(chars);
          target.publish(record);
          reportDropped();
        });
  }

  private boolean takeRoom(int chars) {
    boolean taken = room.tryAcquire(chars);
    try {
      while (!taken && !hasStalled() && !writer.isShutdown()) {
        taken = room.tryAcquire(chars, POLL_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    return taken;
  }

  private boolean hasStalled() {
    return writingSinceNanos.stream().anyMatch(since -> isOver(STALL, since));
  }

  private static boolean isOver(Duration span, long sinceNanos) {
    return System.nanoTime() - sinceNanos > span.toNanos();
  }

  private void reportDropped() {
    long count = dropped.getAndSet(0);
    if (count > 0) {
      LogRecord gap =
          new LogRecord(Level.WARNING, count + " records were dropped: the log was too slow");
      gap.setLoggerName(BackgroundHandler.class.getName());
      target.publish(gap);
    }
  }

  private void inBackground(Runnable write) {
    try {
      writer.execute(
          () -> {
            writingSinceNanos = OptionalLong.of(System.nanoTime());
            try {
              write.run();
            } finally {
              writingSinceNanos = OptionalLong.empty();
            }
          });
    } catch (RejectedExecutionException closed) {
      // The process is ending.
    }
  }

  @Override
  public void flush() {
    inBackground(target::flush);
  }

  /** Waits for what is queued, unless the log has stalled. */
  @Override
  public void close() {
    inBackground(target::close);
    writer.shutdown();
    long start = System.nanoTime();
    try {
      while (!writer.isTerminated() && !hasStalled() && !isOver(LONGEST_CLOSE, start)) {
        writer.awaitTermination(POLL_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

package roost.cli.nodes;

import java.time.Duration;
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
 * Writes a log on a thread of its own, so that a hung disk or a full pipe holds up nobody who logs.
 * Records that find no room are dropped, and the log says how many.
 */
final class BackgroundHandler extends Handler {
  static final int MOST_WAITING_CHARS = 8 << 20;

  private static final int LEAST_CHARS = 512;
  private static final Duration PATIENCE_AT_CLOSE = Duration.ofSeconds(2);

  private final Handler target;
  private final Semaphore room = new Semaphore(MOST_WAITING_CHARS);
  private final AtomicLong dropped = new AtomicLong();
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("log").factory());

  BackgroundHandler(Handler target) {
    this.target = target;
  }

  @Override
  public void publish(LogRecord record) {
    int chars =
        Math.clamp(String.valueOf(record.getMessage()).length(), LEAST_CHARS, MOST_WAITING_CHARS);
    if (!room.tryAcquire(chars)) {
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
      writer.execute(write);
    } catch (RejectedExecutionException closed) {
      // The process is ending.
    }
  }

  @Override
  public void flush() {
    inBackground(target::flush);
  }

  /** Waits a little for what is queued. */
  @Override
  public void close() {
    inBackground(target::close);
    writer.shutdown();
    try {
      writer.awaitTermination(PATIENCE_AT_CLOSE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}

package roost.scheduler;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Puts ticks into a thread's queue, one at a time. They take at most half of that thread, since the
 * other events are what ends jobs, and so what makes ticks cheap again. For that thread alone.
 */
final class Metronome {
  private final long intervalNanos;
  private final LongSupplier clock;
  private final Consumer<Runnable> queue;
  private final Runnable tick;
  private long dueAt;
  private boolean queued;

  Metronome(Duration interval, LongSupplier clock, Consumer<Runnable> queue, Runnable tick) {
    intervalNanos = interval.toNanos();
    this.clock = clock;
    this.queue = queue;
    this.tick = tick;
    dueAt = clock.getAsLong() + intervalNanos;
  }

  long nanosUntilDue() {
    return dueAt - clock.getAsLong();
  }

  void queueIfDue() {
    if (!queued && nanosUntilDue() <= 0) {
      queued = true;
      dueAt = clock.getAsLong() + intervalNanos;
      queue.accept(this::run);
    }
  }

  private void run() {
    long began = clock.getAsLong();
    tick.run();
    long took = clock.getAsLong() - began;
    dueAt += Math.max(0, took - nanosUntilDue());
    queued = false;
  }
}

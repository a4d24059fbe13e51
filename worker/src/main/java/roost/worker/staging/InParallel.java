package roost.worker.staging;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import roost.throttle.PlatformThreads;

/** Runs I/O steps side by side. */
final class InParallel {
  interface Step<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private InParallel() {}

  /**
   * Starts the steps in order, each with a permit, and returns when none is running. After a
   * failure it starts no more.
   */
  static <T> void forEach(List<T> items, Semaphore permits, Step<T> step)
      throws IOException, InterruptedException {
    AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
    try (ExecutorService threads = Executors.newThreadPerTaskExecutor(PlatformThreads.FACTORY)) {
      for (int i = 0; i < items.size() && failure.get() == null; i++) {
        T item = items.get(i);
        permits.acquire();
        threads.execute(
            () -> {
              try {
                step.run(item);
              } catch (IOException | InterruptedException | RuntimeException e) {
                failure.compareAndSet(null, e);
              } finally {
                permits.release();
              }
            });
      }
    }
    Exception first = failure.get();
    if (first != null) {
      throw first instanceof IOException io ? io : new IOException(first);
    }
  }
}

package roost.throttle;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import roost.wire.Priorities;

/**
 * Runs work that waits for a disk, or computes for long, off the few threads that carry all of a
 * worker's connections. Otherwise a busy worker would look dead.
 */
public final class PlatformThreads {
  public static final ThreadFactory FACTORY =
      Thread.ofPlatform().daemon().name("files-", 0).factory();

  static final ExecutorService POOL = Executors.newCachedThreadPool(FACTORY);

  /** {@link FileWork} with a result. */
  public interface Computation<T> {
    T get() throws IOException;
  }

  private PlatformThreads() {}

  public static <T> T call(Computation<T> work) throws IOException {
    if (!Thread.currentThread().isVirtual()) {
      return work.get();
    }
    FutureTask<T> task = new FutureTask<>(work::get);
    start(task);
    return await(task);
  }

  public static <T> T await(Future<T> work) throws IOException {
    try {
      return work.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The worker is stopping");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }

  public static void run(FileWork work) throws IOException {
    call(
        () -> {
          work.run();
          return true;
        });
  }

  /** Doesn't wait for it. */
  public static void start(Runnable work) {
    Priorities.carriedTo(POOL).execute(work);
  }

  /** On a thread of its own, which the caller can interrupt or join. */
  public static Thread startOwn(Runnable work) {
    Thread thread = FACTORY.newThread(work);
    thread.start();
    return thread;
  }
}

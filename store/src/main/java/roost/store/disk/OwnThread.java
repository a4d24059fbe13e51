package roost.store.disk;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;

/**
 * Runs one block's repair, at either end, on a platform thread. It waits for the disk or a socket
 * some forty times, partly within the disk's turn. Each time a virtual thread would queue behind
 * all of the worker's connections: see journal/bugs/repair-stood-still.md.
 */
public final class OwnThread {
  private static final ThreadFactory THREADS =
      Thread.ofPlatform().daemon().name("repair-", 0).factory();

  private OwnThread() {}

  /** An interrupt is passed on. In any case it returns only once the work has ended. */
  public static <T> T call(Callable<T> work) throws IOException, InterruptedException {
    try (ExecutorService thread = Executors.newThreadPerTaskExecutor(THREADS)) {
      return thread.invokeAll(List.of(work)).getFirst().get();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case InterruptedException interrupt -> throw interrupt;
        case RuntimeException bug -> throw bug;
        case Error error -> throw error;
        case null, default -> throw new IOException(e.getCause());
      }
    }
  }
}

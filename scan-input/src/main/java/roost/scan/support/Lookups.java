package roost.scan.support;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs reads of files on other machines side by side, since each mostly waits. */
public final class Lookups {
  private static final int THREADS = 32;

  /** Reads something about an item. */
  public interface Lookup<T, R> {
    R apply(T item) throws IOException;
  }

  private Lookups() {}

  /** The results, in the order of the items. */
  public static <T, R> List<R> each(List<T> items, Lookup<T, R> lookup) throws IOException {
    List<Callable<R>> calls = new ArrayList<>();
    items.forEach(item -> calls.add(() -> lookup.apply(item)));
    try (ExecutorService threads = Executors.newFixedThreadPool(THREADS)) {
      List<R> results = new ArrayList<>();
      for (Future<R> result : threads.invokeAll(calls)) {
        results.add(resultOf(result));
      }
      return results;
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  /** Waits for some work, and fails as it did. */
  public static <R> R resultOf(Future<R> work) throws IOException {
    try {
      return work.get();
    } catch (InterruptedException _) {
      throw interrupted();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException();
  }
}

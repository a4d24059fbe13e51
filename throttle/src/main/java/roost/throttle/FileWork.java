package roost.throttle;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;

/** File operations that block their thread. */
public interface FileWork {
  void run() throws IOException;

  default CompletableFuture<?> startOn(Executor executor) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            run();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        executor);
  }

  /** Ignores interrupts, so that no buffer is reused while an operation still holds it. */
  static <T> T await(CompletableFuture<T> operation) throws IOException {
    try {
      return operation.join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw e;
    }
  }

  /** Runs such work where it may block, and waits for it. */
  interface Threads {
    /** For a caller on a platform thread. */
    Threads CALLERS = FileWork::run;

    void run(FileWork work) throws IOException;
  }
}

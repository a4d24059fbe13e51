package roost.web;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** An answer that all callers share for a while, so that a crowd costs what one watcher does. */
final class Recent<T> {
  interface Source<T> {
    T fetch() throws IOException;
  }

  private final Duration lifetime;
  private final Source<T> source;
  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable T answer;
  private @Nullable IOException failure;
  private long expiresAt = System.nanoTime();

  Recent(Duration lifetime, Source<T> source) {
    this.lifetime = lifetime;
    this.source = source;
  }

  /** A failure is shared too, or each caller would wait out the same timeout in turn. */
  T get() throws IOException {
    lock.lock();
    try {
      if (System.nanoTime() - expiresAt >= 0) {
        refresh();
      }
      if (answer == null) {
        throw Objects.requireNonNull(failure);
      }
      return answer;
    } finally {
      lock.unlock();
    }
  }

  private void refresh() {
    try {
      answer = source.fetch();
    } catch (IOException e) {
      answer = null;
      failure = e;
    }
    expiresAt = System.nanoTime() + lifetime.toNanos();
  }
}

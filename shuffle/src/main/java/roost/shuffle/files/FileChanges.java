package roost.shuffle.files;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.Trees;
import roost.wire.Monitors;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** The making and removing of the shuffle's files, which ends for good at a stop. Thread-safe. */
final class FileChanges {
  private static final Logger LOG = LoggerFactory.getLogger(FileChanges.class);
  private static final int REMOVING_THREADS = 16;

  /** A disk that takes longer has hung. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final ThreadPoolExecutor removers =
      new ThreadPoolExecutor(
          REMOVING_THREADS,
          REMOVING_THREADS,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("shuffle-remover").factory());
  private int underWay;
  private boolean closed;

  FileChanges() {
    removers.allowCoreThreadTimeOut(true);
  }

  <T> T make(IOSupplier<T> change) throws IOException {
    if (!begin()) {
      throw new RoostException(ErrorCode.UNAVAILABLE, "The worker is stopping");
    }
    try {
      return change.get();
    } finally {
      end();
    }
  }

  /** After a stop it is left for the next start. */
  void removeSoon(Path path) {
    removeSoon(path, () -> Trees.delete(path));
  }

  /** A stop that comes after this call waits for it. */
  void removeSoon(Object what, IORunnable removal) {
    if (begin()) {
      removers.execute(
          () -> {
            try {
              removal.run();
            } catch (IOException e) {
              LOG.warn("Cannot remove {}: {}", what, e.toString());
            } finally {
              end();
            }
          });
    }
  }

  private synchronized boolean begin() {
    underWay += closed ? 0 : 1;
    return !closed;
  }

  private synchronized void end() {
    underWay--;
    notifyAll();
  }

  synchronized void awaitAll() {
    try {
      Monitors.await(this, () -> underWay == 0, PATIENCE);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  synchronized void close() {
    closed = true;
    awaitAll();
  }
}

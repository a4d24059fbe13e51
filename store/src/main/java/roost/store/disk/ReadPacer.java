package roost.store.disk;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.IOUtils;
import roost.client.cluster.Pause;
import roost.throttle.QueuedFile;
import roost.wire.proto.Traffic;

/**
 * Loads a range for a reader that takes it a buffer at a time: in large units, each in a turn of
 * the disk's queue, and one unit ahead. A reader that waits for a turn holds no buffer and no
 * thread of the disk's. For one thread.
 */
public final class ReadPacer implements AutoCloseable {
  /** Bounds what many streams together keep in the page cache. */
  private static final int MOST_UNIT_BYTES = 8 << 20;

  private record Unit(
      long start, long end, Future<?> loader, CompletableFuture<QueuedFile.Loaded> loaded) {}

  private final QueuedFile file;
  private final Traffic traffic;
  private final long end;
  private final Deque<Unit> units = new ArrayDeque<>();
  private long orderedEnd;

  public ReadPacer(QueuedFile file, Traffic traffic, long start, long end) {
    this.file = file;
    this.traffic = traffic;
    this.end = end;
    orderedEnd = start;
  }

  /** Waits for the buffer's worth of bytes before {@code offset}, which never goes back. */
  public void awaitBytesBefore(long offset) throws IOException {
    while (!units.isEmpty() && units.getFirst().end() <= offset - BufferPool.BUFFER_BYTES) {
      release(units.removeFirst());
    }
    for (Unit unit : units) {
      if (unit.start() < offset) {
        Pause.until(unit.loaded());
      }
    }
    while (orderedEnd < offset) {
      Pause.until(order(Runnable::run).loaded());
    }
    if (orderedEnd < end && units.getLast().start() < offset) {
      order(Thread::startVirtualThread);
    }
  }

  @Override
  public void close() {
    for (Unit unit : units) {
      unit.loader().cancel(true);
      release(unit);
    }
  }

  private Unit order(Executor thread) {
    long from = orderedEnd;
    long to = Math.min(end, from + Math.min(file.unitBytes(), MOST_UNIT_BYTES));
    CompletableFuture<QueuedFile.Loaded> loaded = new CompletableFuture<>();
    Runnable load =
        () -> {
          try {
            loaded.complete(file.load(traffic, from, to));
          } catch (IOException | RuntimeException e) {
            loaded.completeExceptionally(e);
          }
        };
    orderedEnd = to;
    FutureTask<?> loader = new FutureTask<>(load, true);
    units.add(new Unit(from, to, loader, loaded));
    thread.execute(loader);
    return units.getLast();
  }

  private static void release(Unit unit) {
    var _ =
        unit.loaded()
            .thenAccept(
                range -> {
                  if (range.cameFromDisk()) {
                    Thread.startVirtualThread(() -> IOUtils.closeQuietly(range));
                  }
                });
  }
}

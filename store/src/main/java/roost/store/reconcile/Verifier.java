package roost.store.reconcile;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.disk.BlockFile;
import roost.store.disk.BufferPool;
import roost.store.disk.LocalWorker;
import roost.throttle.QueuedFile;
import roost.wire.Frames;
import roost.wire.proto.Traffic;

/** Checks this worker's own frames. */
final class Verifier {
  private static final Logger LOG = LoggerFactory.getLogger(Verifier.class);
  private static final int BUFFERS = 4;

  private final LocalWorker localWorker;
  private final BufferPool buffers = new BufferPool(BUFFERS);

  Verifier(LocalWorker localWorker) {
    this.localWorker = localWorker;
  }

  /**
   * Reads on from a frame's start, for {@code stride} bytes at most, which must hold a full frame.
   *
   * @return where the good frames end, which is {@code start} if the first is bad or missing
   */
  long advance(Path path, long block, long start, long end, int stride, Traffic traffic)
      throws InterruptedException {
    long position = start;
    try (BlockFile file = localWorker.disk().open(path, READ)) {
      long limit = Math.clamp(file.size(), start, Math.min(end, start + stride));
      QueuedFile queued =
          new QueuedFile(file.path(), block, localWorker.throttle(), localWorker.disk()::run);
      try (var _ = queued.loadOnce(traffic, start, limit)) {
        ByteBuffer buffer = buffers.take();
        try {
          for (boolean good = true; good && position < limit; position += buffer.remaining()) {
            file.readGoodFrames(buffer, block, position, limit);
            good = buffer.hasRemaining();
          }
        } finally {
          buffers.giveBack(buffer);
        }
      }
    } catch (InterruptedIOException e) {
      throw new InterruptedException("Stopped while waiting for the disk");
    } catch (NoSuchFileException ignored) {
      // No frame is good.
    } catch (IOException e) {
      // Writing an unreadable sector again mends it, so this counts as a bad frame.
      LOG.warn("Cannot read block {} at byte {}: {}", Frames.blockName(block), position, "" + e);
    }
    return position;
  }
}

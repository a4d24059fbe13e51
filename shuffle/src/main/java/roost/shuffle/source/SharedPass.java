package roost.shuffle.source;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.throttle.PlatformThreads;
import roost.wire.RoostException;
import roost.wire.proto.Traffic;

/**
 * Takes a crowd of one job's late homes through the log together. It holds one whole segment in
 * memory, and moves on when they have had it. So the log is read once and in order, however many
 * they are. Thread-safe.
 *
 * <p>A home waits only for homes that are behind it, and never inside a pull, where it would hold a
 * lane. Whoever misses a segment reads its own slices from the disk.
 */
final class SharedPass implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SharedPass.class);

  /** Fewer homes than this neither start a pass nor turn one back. */
  static final int CROWD = 5;

  /**
   * A later crowd gets a pass of its own, but interleaved segments must not take turns for ever.
   */
  private static final int MOST_LOADS = 3;

  /** A disk reads about this much in the time of a seek. */
  private static final int SEEK_BYTES = 1 << 20;

  private final Followers homes;
  private final Shelf shelf;
  private final Semaphore memory;
  private final Map<Long, Integer> loadsByFile = new HashMap<>();
  private @Nullable Segment current;

  /** Null while the current segment is being read. */
  private byte @Nullable [] content;

  private boolean closed;

  /** The worker's passes share the memory, which has a permit for each byte. */
  SharedPass(Followers homes, Shelf shelf, Semaphore memory) {
    this.homes = homes;
    this.shelf = shelf;
    this.memory = memory;
  }

  /** Whether it has the segment, or reading it whole would cost less than each home's seek. */
  synchronized boolean covers(Segment segment) {
    return segment.equals(current)
        || (!closed
            && loadsByFile.getOrDefault(segment.file.id(), 0) < MOST_LOADS
            && shelf.has(segment)
            && segment.bytes()
                <= memory.availablePermits() + (current == null ? 0 : current.bytes())
            && lacking(segment) >= Math.max(CROWD, segment.bytes() / SEEK_BYTES));
  }

  private int lacking(Segment segment) {
    return homes.lacking(segment.firstSerial(), segment.lastSerial());
  }

  /** Where to read a segment that the caller has retained. Null if it should ask again soon. */
  synchronized @Nullable SeekableBytes open(Segment segment) {
    if (segment.equals(current) || isLoading()) {
      return content == null ? null : SeekableBytes.of(content);
    }
    if (!covers(segment)) {
      return segment.onDisk(Traffic.FOREGROUND);
    }
    if (isTooEarlyFor(segment)) {
      return null;
    }
    unload();
    if (!memory.tryAcquire((int) segment.bytes())) {
      return segment.onDisk(Traffic.FOREGROUND);
    }
    var _ = segment.retain();
    current = segment;
    loadsByFile.merge(segment.file.id(), 1, Integer::sum);
    PlatformThreads.start(() -> load(segment));
    return null;
  }

  /** A crowd is behind it, or a home that has kept up with the pass so far. */
  private boolean isTooEarlyFor(Segment segment) {
    int behind = homesBefore(segment);
    return behind >= CROWD || (current != null && behind > homesBefore(current));
  }

  private int homesBefore(Segment segment) {
    return homes.lacking(0, segment.firstSerial() - 1);
  }

  private void load(Segment segment) {
    byte[] bytes = null;
    try {
      bytes = segment.onDisk(Traffic.FOREGROUND).read(0, (int) segment.bytes()).array();
    } catch (RoostException e) {
      LOG.warn("Late homes will each read a segment for themselves: {}", e.getMessage());
    } finally {
      segment.release();
      loaded(bytes);
    }
  }

  private synchronized void loaded(byte @Nullable [] bytes) {
    content = bytes;
    if (bytes == null || closed) {
      unload();
    }
  }

  private boolean isLoading() {
    return current != null && content == null;
  }

  /** Frees the memory once the last home has had its slices. */
  synchronized void endIfDone() {
    if (current != null && content != null && lacking(current) == 0) {
      unload();
    }
  }

  private void unload() {
    if (current != null) {
      memory.release((int) current.bytes());
    }
    current = null;
    content = null;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (!isLoading()) {
      unload();
    }
  }
}

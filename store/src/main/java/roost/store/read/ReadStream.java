package roost.store.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import roost.client.read.Distance;
import roost.store.disk.BufferPool;
import roost.store.disk.Disk;
import roost.store.disk.FrameSource;
import roost.store.disk.LocalWorker;
import roost.store.disk.ReadPacer;
import roost.throttle.FileWork;
import roost.throttle.QueuedFile;
import roost.throttle.Throttle;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.Traffic;
import roost.wire.rpc.Exchange;

/**
 * The answer to one read request. It knows how far it has got, so that another source can take over
 * from a failed one. It shows life during every wait, that for a turn included, but that for the
 * disk itself. So a reader stays with a busy worker and leaves one whose disk hangs.
 */
public final class ReadStream implements AutoCloseable {
  private static final long QUIET_MILLIS = 500;

  /** Repair writes at its small share of a busy disk, so it takes bytes at long intervals. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);

  /** Waits until a source can give the bytes before an offset without its disk. */
  public interface Pace {
    void awaitBytesBefore(long offset) throws IOException;
  }

  private final LocalWorker localWorker;
  private final ReadRequest request;
  private final Exchange exchange;
  private final BufferPool buffers;
  private final CountDownLatch closed = new CountDownLatch(1);
  private long position;
  private final AtomicInteger reading = new AtomicInteger();
  private volatile boolean readerGone;

  /** When the send began that is under way, if one is. */
  private volatile OptionalLong sendingSince = OptionalLong.empty();

  ReadStream(LocalWorker localWorker, ReadRequest request, Exchange exchange, BufferPool buffers)
      throws RoostException {
    this.localWorker = localWorker;
    this.request = request;
    this.exchange = exchange;
    this.buffers = buffers;
    position = request.getOffset();
    if (position < 0 || end() < position) {
      throw new RoostException(
          ErrorCode.INVALID,
          "Cannot read %d bytes at byte %d of a block"
              .formatted(request.getStoredLength(), position));
    }
    if (request.getTraffic() != Traffic.FOREGROUND) {
      exchange.timeout(REPAIR_TIMEOUT);
    }
    Thread.startVirtualThread(this::showLifeUntilClosed);
  }

  public ReadRequest request() {
    return request;
  }

  /** The offset in the block of the next frame to send. */
  public long position() {
    return position;
  }

  public long end() {
    return request.getOffset() + request.getStoredLength();
  }

  /** Whether a failure was the reader's, so that no other source can help. */
  public boolean readerGone() {
    return readerGone;
  }

  /** Whether the reader has left one send waiting for so long. It may have lost power. */
  boolean isStalledFor(Duration time) {
    return sendingSince.stream().anyMatch(since -> System.nanoTime() - since >= time.toNanos());
  }

  /**
   * Loads the rest of the stream from a file, in silence while its disk is at work.
   *
   * @param fileStart the offset in the block of the file's first byte
   */
  public ReadPacer pacer(Path file, long fileId, long fileStart, Traffic traffic) {
    QueuedFile queued = new QueuedFile(file, fileId, localWorker.throttle(), this::runOnDisk);
    return new ReadPacer(queued, traffic, position - fileStart, end() - fileStart);
  }

  /** Sends verified frames up to {@code until}, and fails with CORRUPT at the first bad one. */
  public void sendFrom(FrameSource source, long until, Pace pace, Distance origin)
      throws IOException, InterruptedException {
    long booked = position;
    while (position < until) {
      long next = Math.min(until, position + BufferPool.BUFFER_BYTES);
      // A spare buffer sends less than was booked, which then counts for the next turn.
      long sentAt = next > booked ? bookSend(next - booked) : System.nanoTime();
      booked = next;
      pace.awaitBytesBefore(next);
      Throttle.awaitTime(sentAt);
      ByteBuffer buffer = buffers.take();
      try {
        reading.incrementAndGet();
        source.readGoodFrames(buffer, request.getBlock(), position, until);
        if (!buffer.hasRemaining()) {
          throw new RoostException(
              ErrorCode.CORRUPT,
              "%s has no good frame of block %s at byte %d"
                  .formatted(
                      localWorker.self().getName(),
                      Frames.blockName(request.getBlock()),
                      position));
        }
        send(buffer, origin);
      } finally {
        reading.decrementAndGet();
        buffers.giveBack(buffer);
      }
    }
  }

  /** Waits for the disk without showing life, as for a read. */
  <T> T silently(Disk.Query<T> query) throws IOException {
    reading.incrementAndGet();
    try {
      return query.run();
    } finally {
      reading.decrementAndGet();
    }
  }

  /** Passes on the next frames, which the caller has verified. */
  public void relay(ByteBuffer frames, Distance origin) throws RoostException {
    Throttle.awaitTime(bookSend(frames.remaining()));
    send(frames, origin);
  }

  private void runOnDisk(FileWork work) throws IOException {
    silently(() -> Disk.await(localWorker.disk().start(work).thenApply(_ -> true)));
  }

  private long bookSend(long bytes) {
    return localWorker.isAcrossRacksFrom(request.getRack())
        ? localWorker.throttle().bookSend(request.getTraffic(), bytes)
        : System.nanoTime();
  }

  private synchronized void send(ByteBuffer frames, Distance origin) throws RoostException {
    try {
      ReadChunk chunk =
          ReadChunk.newBuilder().setCameFrom(origin.count(frames.remaining())).build();
      transmit(chunk, frames);
      position += frames.remaining();
    } catch (RoostException e) {
      readerGone = true;
      throw e;
    }
  }

  private void showLifeUntilClosed() {
    try {
      while (!closed.await(QUIET_MILLIS, TimeUnit.MILLISECONDS)) {
        showLife();
      }
    } catch (InterruptedException | RoostException e) {
      readerGone = true;
    }
  }

  /** Nothing may follow the last frame: by then the connection serves another request. */
  private synchronized void showLife() throws RoostException {
    if (reading.get() == 0
        && !localWorker.disk().isJammed()
        && position < end()
        && closed.getCount() > 0) {
      transmit(ReadChunk.getDefaultInstance());
    }
  }

  private void transmit(ReadChunk chunk, ByteBuffer... frames) throws RoostException {
    sendingSince = OptionalLong.of(System.nanoTime());
    try {
      exchange.send(chunk, frames);
    } finally {
      sendingSince = OptionalLong.empty();
    }
  }

  @Override
  public synchronized void close() {
    closed.countDown();
  }
}

package roost.s3;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.util.Callback;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.RangeScan;
import roost.client.ReadMeter;
import roost.client.RoostClient;
import roost.client.cluster.Pause;
import roost.wire.proto.GroupLocation;

/**
 * Sends files' bytes, so that a slow client holds one chunk and nothing that others wait for.
 *
 * <p>Reading ahead takes tens of megabytes, so a few responses at a time may, and the others read
 * chunk by chunk. A response earns a longer window with each one that its client takes promptly,
 * and gives it up at a stall. That also bounds the waste when htslib asks for the rest of a file
 * and hangs up after a few blocks. The numbers are from journal/s3.md. Thread-safe.
 */
final class Sender {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int WINDOW_GROWTH = 4;
  private static final long LONGEST_WINDOW_BYTES = 4L << 30;
  private static final long STALL_MILLIS = 250;

  private final Semaphore readingAhead = new Semaphore(12);
  private final Semaphore readingChunks = new Semaphore(64, true);

  void send(RoostClient client, FileRange range, List<GroupLocation> locations, Content.Sink sink)
      throws IOException {
    new Body(client, range, locations, sink).send();
  }

  private final class Body {
    private final RoostClient client;
    private final FileRange range;
    private final List<GroupLocation> locations;
    private final Content.Sink sink;
    private final ReadMeter meter = new ReadMeter();
    private final byte[] chunk;
    private long position;
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(null);

    Body(RoostClient client, FileRange range, List<GroupLocation> locations, Content.Sink sink) {
      this.client = client;
      this.range = range;
      this.locations = locations;
      this.sink = sink;
      chunk = new byte[(int) Math.min(CHUNK_BYTES, range.end() - range.start())];
      position = range.start();
    }

    void send() throws IOException {
      long window = CHUNK_BYTES;
      while (position < range.end()) {
        long end = Math.min(range.end(), position + window);
        boolean ahead = end - position > CHUNK_BYTES && readingAhead.tryAcquire();
        boolean prompt = ahead ? sendWindow(end) : sendChunk();
        Pause.until(lastWrite);
        if (!prompt) {
          window = CHUNK_BYTES;
        } else if (position == end) {
          window = Math.min(window * WINDOW_GROWTH, LONGEST_WINDOW_BYTES);
        }
      }
    }

    private boolean sendWindow(long end) throws IOException {
      List<FileRange> window = List.of(new FileRange(range.data(), position, end));
      try (RangeScan scan = client.scan(window, locations, meter)) {
        FileReader reader = scan.reader(0);
        while (position < end) {
          if (!writePromptly(fill(reader, end))) {
            return false;
          }
        }
        return true;
      } finally {
        readingAhead.release();
      }
    }

    private boolean sendChunk() throws IOException {
      ByteBuffer bytes;
      readingChunks.acquireUninterruptibly();
      try {
        bytes = fill(client.reader(range.data(), locations, meter, false), range.end());
      } finally {
        readingChunks.release();
      }
      return writePromptly(bytes);
    }

    private ByteBuffer fill(FileReader reader, long end) throws IOException {
      int length = reader.read(position, chunk, 0, (int) Math.min(chunk.length, end - position));
      position += length;
      return ByteBuffer.wrap(chunk, 0, length);
    }

    /** Starts a write, and returns whether it succeeded without a stall. */
    private boolean writePromptly(ByteBuffer bytes) {
      Callback.Completable written = new Callback.Completable();
      lastWrite = written;
      sink.write(false, bytes, written);
      return written
          .handle((_, failure) -> failure == null)
          .completeOnTimeout(false, STALL_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    }
  }
}

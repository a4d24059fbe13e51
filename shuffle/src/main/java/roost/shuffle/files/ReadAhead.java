package roost.shuffle.files;

import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;
import roost.throttle.PlatformThreads;
import roost.wire.Priorities;

/**
 * Reads a range of a file through one buffer. It asks for more while a quarter of that is still
 * unread, so the disk works while its reader does. Two halves would cost half as many seeks again.
 * For one thread.
 */
public final class ReadAhead extends InputStream {
  private static final int QUARTERS = 4;

  /** Gives requests of {@link ShuffleFile#REQUEST_BYTES}. */
  public static final int MOST_BUFFER_BYTES = ShuffleFile.REQUEST_BYTES / 3 * QUARTERS;

  /** Makes one request of the disk. */
  public interface Source {
    void read(long position, byte[] into, int offset, int length) throws IOException;
  }

  private final Source source;
  private final long to;
  private final byte[] buffer;
  private long requestedTo;
  private int at;
  private int filled;

  /** Gives the bytes that it has added to the buffer. */
  private @Nullable Future<Integer> request;

  /**
   * Makes its first request at once.
   *
   * @param head from 0 to 1. The runs of a merge are read at one pace, so they would all run dry
   *     together unless their first requests differed
   */
  public ReadAhead(Source source, long from, long to, int bufferBytes, double head) {
    this.source = source;
    this.to = to;
    requestedTo = from;
    buffer = new byte[Math.clamp(to - from, 0, bufferBytes)];
    int spared = to - from > bufferBytes ? (int) ((1 - head) * bufferBytes * 3 / QUARTERS) : 0;
    ask(buffer.length - spared);
  }

  private void ask(int most) {
    long position = requestedTo;
    int offset = filled;
    int length = (int) Math.min(most, to - position);
    if (length > 0) {
      FutureTask<Integer> task =
          new FutureTask<>(
              () -> {
                source.read(position, buffer, offset, length);
                return length;
              });
      requestedTo += length;
      request = task;
      Priorities.carriedTo(Thread::startVirtualThread).execute(task);
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (at == filled && length > 0 && request != null) {
      filled += PlatformThreads.await(request);
      request = null;
    }
    int count = Math.min(length, filled - at);
    System.arraycopy(buffer, at, into, offset, count);
    at += count;
    if (request == null && requestedTo < to && filled - at <= buffer.length / QUARTERS) {
      filled -= at;
      System.arraycopy(buffer, at, buffer, 0, filled);
      at = 0;
      ask(buffer.length - filled);
    }
    return count == 0 && length > 0 ? -1 : count;
  }
}

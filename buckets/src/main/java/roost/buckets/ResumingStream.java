package roost.buckets;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import roost.client.tree.Bucket;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;

/** An object's bytes. The SDK repeats a failed request, but not one whose body breaks off. */
final class ResumingStream extends InputStream {
  private static final int MOST_BREAKS_IN_A_ROW = 5;

  /** Asks for the object from a position on. */
  interface Opener {
    ResponseInputStream<?> open(long position) throws IOException;
  }

  private final long size;
  private final Opener opener;
  private long position;
  private @Nullable ResponseInputStream<?> body;

  ResumingStream(long size, long start, Opener opener) {
    this.size = size;
    this.opener = opener;
    position = start;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (position == size) {
      return -1;
    }
    for (int breaks = 1; ; breaks++) {
      if (body == null) {
        body = opener.open(position);
      }
      try {
        int count = body.read(into, offset, length);
        if (count < 0) {
          throw new EOFException("its bytes ended early");
        }
        position += count;
        return count;
      } catch (IOException | SdkException e) {
        close();
        if (breaks == MOST_BREAKS_IN_A_ROW || Thread.currentThread().isInterrupted()) {
          throw new Bucket.Outage("Reading an object broke off again and again: " + e.getMessage());
        }
      }
    }
  }

  /** Closing alone would read all the rest, to keep the connection. */
  @Override
  public void close() throws IOException {
    ResponseInputStream<?> open = body;
    body = null;
    if (open != null && position < size) {
      open.abort();
    } else if (open != null) {
      open.close();
    }
  }
}

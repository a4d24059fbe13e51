package roost.buckets;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.client.tree.Bucket;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * An object's bytes, which end only once they have passed their checks. The SDK repeats a failed
 * request, but not one whose body breaks off.
 */
final class ResumingStream extends InputStream {
  private static final int MOST_BREAKS_IN_A_ROW = 5;

  /** Asks for the object from a position on. */
  interface Opener {
    ResponseInputStream<GetObjectResponse> open(long position) throws IOException;
  }

  private final Bucket.Item item;
  private final Opener opener;
  private final ObjectChecks checks;
  private long position;
  private @Nullable GetObjectResponse first;
  private List<Tally> tallies = List.of();
  private @Nullable ResponseInputStream<?> body;
  private boolean passed;

  ResumingStream(Bucket.Item item, Opener opener, ObjectChecks checks) {
    this.item = item;
    this.opener = opener;
    this.checks = checks;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (first == null) {
      var _ = open();
    }
    if (position == item.size()) {
      if (!passed) {
        checks.end(item, tallies);
        passed = true;
      }
      return -1;
    }
    int count = readOn(into, offset, length);
    tallies.forEach(tally -> tally.add(into, offset, count));
    return count;
  }

  private int readOn(byte[] into, int offset, int length) throws IOException {
    for (int breaks = 1; ; breaks++) {
      InputStream open = body == null ? open() : body;
      try {
        int count = open.read(into, offset, length);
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

  private InputStream open() throws IOException {
    ResponseInputStream<GetObjectResponse> opened = opener.open(position);
    body = opened;
    GetObjectResponse answer = opened.response();
    if (first == null) {
      first = answer;
      tallies = checks.begin(item, answer.sdkHttpResponse());
    } else if (!Objects.equals(first.eTag(), answer.eTag())
        || (answer.eTag() == null
            && !Objects.equals(first.lastModified(), answer.lastModified()))) {
      // A listing without ETags leaves the request without a condition.
      throw new IOException(Bucket.CHANGED);
    }
    return opened;
  }

  /** Closing alone would read all the rest, to keep the connection. */
  @Override
  public void close() throws IOException {
    ResponseInputStream<?> open = body;
    body = null;
    if (open != null && position < item.size()) {
      open.abort();
    } else if (open != null) {
      open.close();
    }
  }
}

package roost.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.client.read.ReadScope;
import roost.wire.Numbers;
import roost.wire.proto.FileData;

/**
 * Reads one file, ahead of its use. It gives verified bytes or an error, and never ends early. For
 * one thread at a time.
 */
public final class RoostInputStream extends InputStream {
  /** Bounds the plan of one scan, whatever the file's size. */
  private static final long SCAN_BYTES = 4L << 30;

  private static final long SMALL_FILE_BYTES = 256 << 10;

  /** From this length on, a read at a position asks for several pages at once. */
  private static final long LONG_READ_BYTES = 2 << 20;

  private record Stretch(RangeScan scan, FileReader reader, long end) {}

  private final FileData data;
  private final ReadScope scope;
  private final FileReader anywhere;
  private final byte[] single = new byte[1];
  private @Nullable Stretch stretch;
  private long position;
  private boolean closed;

  RoostInputStream(FileData data, ReadScope scope) {
    this.data = data;
    this.scope = scope;
    this.anywhere = scope.reader(data);
  }

  public long size() {
    return data.getSize();
  }

  public long position() {
    return position;
  }

  /** Moves to a position from 0 to the size, and reads ahead from there. */
  public void seek(long target) {
    Objects.checkFromToIndex(0, target, size());
    if (target != position) {
      endStretch();
      position = target;
    }
  }

  /**
   * Reads at any position, without read-ahead and without moving the stream.
   *
   * @return {@code length}, or fewer only where the file ends
   */
  public int read(long at, byte[] into, int offset, int length) throws IOException {
    checkOpen();
    long end = Math.min(size(), at + length);
    if (at < 0 || at >= size() || end - at < LONG_READ_BYTES) {
      return anywhere.read(at, into, offset, length);
    }
    try (RangeScan scan = scope.scan(List.of(new FileRange(data, at, end)))) {
      return scan.reader(0).read(at, into, offset, length);
    }
  }

  @Override
  public int read() throws IOException {
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    checkOpen();
    Objects.checkFromIndexSize(offset, length, into.length);
    if (length == 0 || position == size()) {
      return length == 0 ? 0 : -1;
    }
    try {
      int count = reader().read(position, into, offset, length);
      position += count;
      return count;
    } catch (IOException e) {
      endStretch(); // A page that failed stays failed.
      throw e;
    }
  }

  @Override
  public long skip(long count) {
    long skipped = Numbers.clamp(count, 0, size() - position);
    if (skipped <= SMALL_FILE_BYTES) {
      position += skipped;
    } else {
      seek(position + skipped);
    }
    return skipped;
  }

  /** All that is left: the JDK's gzip reader takes 0 for the end of a file with several members. */
  @Override
  public int available() {
    return (int) Math.min(size() - position, Integer.MAX_VALUE);
  }

  @Override
  public long transferTo(OutputStream target) throws IOException {
    return transferTo(Channels.newChannel(target));
  }

  /** Writes the rest of the file to a blocking channel, and returns the number of bytes. */
  public long transferTo(WritableByteChannel target) throws IOException {
    checkOpen();
    long start = position;
    while (position < size()) {
      FileReader reader = reader();
      long end = stretch == null ? size() : stretch.end();
      try {
        reader.transferTo(position, end, new Advancing(target));
      } catch (IOException e) {
        endStretch();
        throw e;
      }
    }
    return position - start;
  }

  /** Moves the stream with each write, so that a retry after a failure repeats no byte. */
  private final class Advancing implements WritableByteChannel {
    private final WritableByteChannel target;

    Advancing(WritableByteChannel target) {
      this.target = target;
    }

    @Override
    public int write(ByteBuffer bytes) throws IOException {
      int count = target.write(bytes);
      position += count;
      return count;
    }

    @Override
    public boolean isOpen() {
      return target.isOpen();
    }

    @Override
    public void close() {}
  }

  @Override
  public void close() {
    closed = true;
    endStretch();
  }

  private FileReader reader() throws IOException {
    if (size() <= SMALL_FILE_BYTES) {
      return anywhere;
    }
    if (stretch == null || position >= stretch.end()) {
      endStretch();
      long end = Math.min(size(), position + SCAN_BYTES);
      RangeScan scan = scope.scan(List.of(new FileRange(data, position, end)));
      stretch = new Stretch(scan, scan.reader(0), end);
    }
    return stretch.reader();
  }

  private void endStretch() {
    if (stretch != null) {
      stretch.scan().close();
      stretch = null;
    }
  }

  private void checkOpen() throws IOException {
    if (closed) {
      throw new IOException("The stream is closed");
    }
  }
}

package roost.formats;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import roost.api.Split;

/** The whole text of a file whose {@link Compression} can't be split. Its first split reads it. */
final class StreamSource implements TextSource, Closeable {
  private final InputStream text;

  StreamSource(Split split, Compression compression) {
    text =
        new DecodedStream(
            new WholeFile(split), compression.decoder(), split.path(), compression.name());
  }

  @Override
  public int read(byte[] into, int offset, int room) throws IOException {
    return text.read(into, offset, room);
  }

  @Override
  public boolean pastSplit() {
    return false;
  }

  @Override
  public void close() throws IOException {
    text.close();
  }

  private static final class WholeFile extends InputStream {
    private final Split split;
    private long position;

    WholeFile(Split split) {
      this.split = split;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (position == split.fileSize()) {
        return -1;
      }
      int count =
          split.read(position, into, offset, (int) Math.min(length, split.fileSize() - position));
      position += count;
      return count;
    }
  }
}

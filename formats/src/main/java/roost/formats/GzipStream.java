package roost.formats;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.Inflater;
import roost.api.Split;

/** The content of a gzip or BGZF file, with the checks that a job's input gets. */
public final class GzipStream extends InputStream {
  private record LocalFile(String path, FileChannel channel, long fileSize) implements Split {
    @Override
    public long fileIndex() {
      return 0;
    }

    @Override
    public long start() {
      return 0;
    }

    @Override
    public long end() {
      return fileSize;
    }

    @Override
    public int read(long position, byte[] into, int offset, int length) throws IOException {
      ByteBuffer room = ByteBuffer.wrap(into, offset, length).slice();
      int count = 0;
      while (count >= 0 && room.hasRemaining()) {
        count = channel.read(room, position + room.position());
      }
      return room.position();
    }
  }

  private final Closeable channel;
  private final LibdeflateDecompressor decompressor = new LibdeflateDecompressor();
  private final Inflater inflater = new Inflater(true);
  private final GzipSource source;
  private final byte[] text = new byte[2 * TextSource.MIN_ROOM];
  private int at;
  private int filled;

  /**
   * @param name the file's name in errors
   */
  public GzipStream(Path file, String name) throws IOException {
    this(name, Files.size(file), FileChannel.open(file));
  }

  /** Reads the split's whole file. */
  public GzipStream(Split file) throws IOException {
    this(file, () -> {});
  }

  private GzipStream(String name, long size, FileChannel channel) throws IOException {
    this(new LocalFile(name, channel, size), channel);
  }

  private GzipStream(Split file, Closeable channel) throws IOException {
    this.channel = channel;
    long size = file.fileSize();
    StoredBytes stored = new StoredBytes(file, new byte[StoredBytes.CAPACITY], 0);
    source =
        new GzipSource(
            stored,
            new BgzfBlocks(stored, decompressor),
            new GzipMember(stored, inflater),
            0,
            size,
            new byte[BgzfBlocks.MAX_BLOCK]);
  }

  @Override
  public int read() throws IOException {
    return fill() ? text[at++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, filled - at);
    System.arraycopy(text, at, into, offset, count);
    at += count;
    return count;
  }

  private boolean fill() throws IOException {
    while (at == filled) {
      filled = source.read(text, 0, text.length);
      at = 0;
    }
    return filled > 0;
  }

  @Override
  public void close() throws IOException {
    try (channel;
        decompressor) {
      inflater.end();
    }
  }
}

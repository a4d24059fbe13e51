package roost.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** An open file whose operations run on the {@link Disk}'s threads. */
public final class BlockFile implements FrameSource, AutoCloseable {
  private final Disk disk;
  private final Path path;
  private final FileChannel channel;

  BlockFile(Disk disk, Path path, FileChannel channel) {
    this.disk = disk;
    this.path = path;
    this.channel = channel;
  }

  public Path path() {
    return path;
  }

  public long size() throws IOException {
    return channel.size();
  }

  @Override
  public void read(ByteBuffer into, long offset) throws IOException {
    disk.run(() -> disk.read(channel, into, offset));
  }

  /** Writes the buffer's remaining bytes, and leaves its position alone. */
  public CompletableFuture<?> startWrite(ByteBuffer bytes, long offset) {
    ByteBuffer own = bytes.duplicate();
    return disk.start(() -> disk.write(channel, own, offset));
  }

  /**
   * Writes like {@link #startWrite}, but over bad sectors too. The file must be open for reading.
   *
   * <p>The kernel reads a page before it changes a part of it, and so fails on a bad sector at
   * either edge of the write. Only writing the whole page mends that. Its other bytes are lost
   * already, and as zeros they still fail their frames' checks.
   *
   * @return whether bytes outside the write were zeroed
   */
  public boolean overwrite(ByteBuffer bytes, long offset) throws IOException {
    return disk.call(
        () -> {
          try {
            disk.write(channel, bytes.duplicate(), offset);
            return false;
          } catch (IOException e) {
            boolean first = zeroPageIfUnreadable(offset);
            boolean last = zeroPageIfUnreadable(offset + bytes.remaining() - 1);
            if (!first && !last) {
              throw e;
            }
            disk.write(channel, bytes.duplicate(), offset);
            return true;
          }
        });
  }

  private boolean zeroPageIfUnreadable(long offset) throws IOException {
    int pageBytes = (int) Files.getFileStore(path).getBlockSize();
    long page = offset / pageBytes * pageBytes;
    try {
      disk.read(channel, ByteBuffer.allocate(pageBytes), page);
      return false;
    } catch (IOException unreadable) {
      disk.write(channel, ByteBuffer.allocate(pageBytes), page);
      return true;
    }
  }

  public CompletableFuture<?> startSync() {
    return disk.start(() -> disk.sync(channel));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

package roost.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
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
    long base = offset - into.position();
    disk.run(
        () -> {
          int read = 0;
          while (into.hasRemaining() && read >= 0) {
            read = channel.read(into, base + into.position());
          }
        });
  }

  /** Writes the buffer's remaining bytes, and leaves its position alone. */
  public CompletableFuture<?> startWrite(ByteBuffer bytes, long offset) {
    ByteBuffer own = bytes.duplicate();
    return disk.start(() -> disk.write(channel, own, offset));
  }

  public CompletableFuture<?> startSync() {
    return disk.start(() -> disk.sync(channel));
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}

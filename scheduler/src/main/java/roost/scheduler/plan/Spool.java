package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import roost.wire.Checksums;

/**
 * Keeps byte strings: in memory up to a budget, then in a scratch file. Any thread may add, and
 * after {@link #flush} read.
 */
final class Spool implements AutoCloseable {
  /** A handle on bytes that were added. */
  interface Stored {
    ByteString read() throws IOException;

    /** How many of them are in memory. */
    default int heldBytes() {
      return 0;
    }
  }

  private record Held(ByteString read) implements Stored {
    @Override
    public int heldBytes() {
      return read.size();
    }
  }

  /**
   * Reads through a RandomAccessFile, which an interrupted reader can't close as it would a
   * channel.
   */
  private record SpillFile(Path path, OutputStream out, RandomAccessFile in) {
    ByteString read(long offset, int length, int checksum) throws IOException {
      byte[] bytes = new byte[length];
      synchronized (this) {
        in.seek(offset);
        in.readFully(bytes);
      }
      ByteString read = UnsafeByteOperations.unsafeWrap(bytes);
      if (Checksums.of(read) != checksum) {
        throw new IOException("Bad checksum in " + path + " at byte " + offset);
      }
      return read;
    }
  }

  private final Path folder;
  private long memoryLeft;
  private @Nullable SpillFile file;
  private long fileBytes;

  Spool(Path folder, long memoryBytes) {
    this.folder = folder;
    this.memoryLeft = memoryBytes;
  }

  synchronized Stored add(ByteString bytes) throws IOException {
    int length = bytes.size();
    if (length <= memoryLeft) {
      memoryLeft -= length;
      return new Held(bytes);
    }
    SpillFile spill = spillFile();
    long offset = fileBytes;
    int checksum = Checksums.of(bytes);
    bytes.writeTo(spill.out);
    fileBytes += length;
    return () -> spill.read(offset, length, checksum);
  }

  private SpillFile spillFile() throws IOException {
    if (file == null) {
      Path path = Files.createTempFile(Files.createDirectories(folder), "plan", "");
      OutputStream out = new BufferedOutputStream(Files.newOutputStream(path), 256 << 10);
      file = new SpillFile(path, out, new RandomAccessFile(path.toFile(), "r"));
    }
    return file;
  }

  void flush() throws IOException {
    if (file != null) {
      file.out.flush();
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      Files.deleteIfExists(file.path);
      file.in.close();
      file.out.close();
    }
  }
}

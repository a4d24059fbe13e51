package roost.scheduler.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps byte strings: in memory up to a budget, then in a scratch file. One thread adds; after
 * {@link #flush} any thread may read.
 */
final class Spool implements AutoCloseable {
  /** A handle on bytes that were added. */
  interface Stored {
    ByteString read() throws IOException;
  }

  private record Spilled(Path file, long offset, int length, int checksum) implements Stored {
    @Override
    public ByteString read() throws IOException {
      byte[] bytes = new byte[length];
      try (RandomAccessFile in = new RandomAccessFile(file.toFile(), "r")) {
        in.seek(offset);
        in.readFully(bytes);
      }
      ByteString read = UnsafeByteOperations.unsafeWrap(bytes);
      if (checksumOf(read) != checksum) {
        throw new IOException("Bad checksum in " + file + " at byte " + offset);
      }
      return read;
    }
  }

  private record SpillFile(Path path, OutputStream out) {}

  private final Path folder;
  private long memoryLeft;
  private @Nullable SpillFile file;
  private long fileBytes;

  Spool(Path folder, long memoryBytes) {
    this.folder = folder;
    this.memoryLeft = memoryBytes;
  }

  Stored add(ByteString bytes) throws IOException {
    if (bytes.size() <= memoryLeft) {
      memoryLeft -= bytes.size();
      return () -> bytes;
    }
    if (file == null) {
      Path path = Files.createTempFile(Files.createDirectories(folder), "plan", "");
      file = new SpillFile(path, new BufferedOutputStream(Files.newOutputStream(path), 256 << 10));
    }
    Stored stored = new Spilled(file.path, fileBytes, bytes.size(), checksumOf(bytes));
    bytes.writeTo(file.out);
    fileBytes += bytes.size();
    return stored;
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
      file.out.close();
    }
  }

  private static int checksumOf(ByteString bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.asReadOnlyByteBuffer());
    return (int) crc.getValue();
  }
}

package roost.runner.attempt;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Holds files that are written side by side, so that they can be stored one after another. Whenever
 * its memory is full, it appends each file's bytes to one local file. Thread-safe.
 */
final class Spool implements Closeable {
  private static final int TRANSFER_BYTES = 1 << 20;

  private final Path path;
  private final int memoryBytes;
  private final List<Held> files = new ArrayList<>();
  private int used;
  private @Nullable FileChannel channel;

  /** Makes the local file, and its folder, only if it needs them. */
  Spool(Path path, int memoryBytes) {
    this.path = path;
    this.memoryBytes = memoryBytes;
  }

  synchronized Held create() {
    Held file = new Held();
    files.add(file);
    return file;
  }

  /** One of the files. */
  final class Held extends OutputStream {
    /** Where each of its stretches in the local file starts and ends. */
    private final List<long[]> stretches = new ArrayList<>();

    private final CRC32C spilled = new CRC32C();
    private ByteArrayOutputStream recent = new ByteArrayOutputStream();

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      synchronized (Spool.this) {
        recent.write(bytes, offset, length);
        used += length;
        if (used > memoryBytes) {
          spill();
        }
      }
    }

    /** Writes out all of its bytes. */
    void copyTo(OutputStream out) throws IOException {
      synchronized (Spool.this) {
        CheckedOutputStream checked = new CheckedOutputStream(out, new CRC32C());
        for (long[] stretch : stretches) {
          copy(stretch[0], stretch[1], checked);
        }
        if (checked.getChecksum().getValue() != spilled.getValue()) {
          throw new IOException(path + " has other bytes than were written to it");
        }
        recent.writeTo(out);
      }
    }
  }

  private void spill() throws IOException {
    long at = channel().position();
    OutputStream out =
        new BufferedOutputStream(Channels.newOutputStream(channel()), TRANSFER_BYTES);
    for (Held file : files) {
      if (file.recent.size() > 0) {
        file.stretches.add(new long[] {at, at + file.recent.size()});
        at += file.recent.size();
        file.recent.writeTo(new CheckedOutputStream(out, file.spilled));
        file.recent = new ByteArrayOutputStream();
      }
    }
    out.flush();
    used = 0;
  }

  private void copy(long start, long end, OutputStream out) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(TRANSFER_BYTES, end - start));
    for (long at = start; at < end; at += buffer.position()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end - at));
      if (channel().read(buffer, at) < 0) {
        throw new EOFException(path + " is shorter than what was written to it");
      }
      out.write(buffer.array(), 0, buffer.position());
    }
  }

  private FileChannel channel() throws IOException {
    if (channel == null) {
      Files.createDirectories(path.toAbsolutePath().getParent());
      channel = FileChannel.open(path, CREATE_NEW, READ, WRITE);
    }
    return channel;
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel != null) {
      channel.close();
    }
  }
}

package roost.runner.attempt;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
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

  /**
   * Some of a file's bytes in the local file. There it is followed by where the file's stretch
   * before it lies, so that memory doesn't grow with the output.
   */
  private record Stretch(long start, long end) {
    static final Stretch NONE = new Stretch(0, 0);
    static final int LINK_BYTES = 2 * Long.BYTES;
  }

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
    private Stretch last = Stretch.NONE;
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
        Deque<Stretch> stretches = new ArrayDeque<>();
        for (Stretch each = last; !each.equals(Stretch.NONE); each = before(each)) {
          stretches.addFirst(each);
        }
        for (Stretch stretch : stretches) {
          copy(stretch.start, stretch.end, checked);
        }
        if (checked.getChecksum().getValue() != spilled.getValue()) {
          throw damaged();
        }
        recent.writeTo(out);
      }
    }
  }

  private void spill() throws IOException {
    long at = channel().position();
    DataOutputStream out =
        new DataOutputStream(
            new BufferedOutputStream(Channels.newOutputStream(channel()), TRANSFER_BYTES));
    for (Held file : files) {
      if (file.recent.size() > 0) {
        file.recent.writeTo(new CheckedOutputStream(out, file.spilled));
        out.writeLong(file.last.start);
        out.writeLong(file.last.end);
        file.last = new Stretch(at, at + file.recent.size());
        at = file.last.end + Stretch.LINK_BYTES;
        file.recent = new ByteArrayOutputStream();
      }
    }
    out.flush();
    used = 0;
  }

  private Stretch before(Stretch stretch) throws IOException {
    ByteArrayOutputStream link = new ByteArrayOutputStream();
    copy(stretch.end, stretch.end + Stretch.LINK_BYTES, link);
    ByteBuffer ends = ByteBuffer.wrap(link.toByteArray());
    Stretch earlier = new Stretch(ends.getLong(), ends.getLong());
    boolean possible =
        0 <= earlier.start && earlier.start < earlier.end && earlier.end < stretch.start;
    if (!possible && !earlier.equals(Stretch.NONE)) {
      throw damaged();
    }
    return earlier;
  }

  private IOException damaged() {
    return new IOException(path + " has other bytes than were written to it");
  }

  private void copy(long start, long end, OutputStream out) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(TRANSFER_BYTES, end - start));
    for (long at = start; at < end; at += buffer.position()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end - at));
      if (channel().read(buffer, at) < 0) {
        throw damaged();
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

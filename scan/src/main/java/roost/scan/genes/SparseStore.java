package roost.scan.genes;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import roost.scan.text.CheckedBytes;

/**
 * Holds one set's columns in the heap while they fit, and then in a mapped file. A long gene's
 * dosages can take gigabytes. Not thread-safe.
 */
final class SparseStore {
  private static final int CHUNK = 1 << 26;
  private static final int STORED_BLOCK = Sparse.BLOCK + Integer.BYTES;

  private final Path file;
  private final long room;
  private long held;

  /** The mapping's unused end, and where in the file that starts. */
  private ByteBuffer free = ByteBuffer.allocate(0);

  private long end;

  /**
   * @param room the heap that it may take
   */
  SparseStore(Path file, long room) {
    this.file = file;
    this.room = room;
  }

  /** Returns the same entries, which are valid until {@link #clear}. */
  Sparse keep(Sparse column) throws IOException {
    if (held + column.bytes() <= room) {
      held += column.bytes();
      return column;
    }
    ByteBuffer packed = withChecksums(column.packed());
    int length = packed.remaining();
    long start = end;
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      if (free.remaining() < length) {
        free = channel.map(FileChannel.MapMode.READ_WRITE, end, Math.max(CHUNK, length));
      }
      // A write through the mapping could not report a full disk.
      while (packed.hasRemaining()) {
        end += channel.write(packed, end);
      }
    }
    ByteBuffer mapped = free.slice(free.position(), length);
    free.position(free.position() + length);
    return new Sparse(
        (index, into) -> {
          // A page may come from the disk again at any time, so each read checks its own copy.
          int at = index * STORED_BLOCK;
          mapped.get(at, into);
          CheckedBytes.verify(into, start + at, mapped.getInt(at + Sparse.BLOCK));
        },
        column.packed().length);
  }

  /** In blocks, as they will lie at the file's end. */
  private ByteBuffer withChecksums(byte[] bytes) {
    ByteBuffer blocks =
        ByteBuffer.allocate(Math.ceilDiv(bytes.length, Sparse.BLOCK) * STORED_BLOCK);
    for (int from = 0; from < bytes.length; from += Sparse.BLOCK) {
      byte[] block = Arrays.copyOfRange(bytes, from, from + Sparse.BLOCK);
      int checksum = CheckedBytes.checksum(block, end + blocks.position());
      blocks.put(block).putInt(checksum);
    }
    return blocks.flip();
  }

  /** Keeps what is made from a column, in its place. */
  Sparse replace(Sparse kept, UnaryOperator<Sparse> change) throws IOException {
    held -= kept.isStored() ? 0 : kept.bytes();
    return keep(change.apply(kept));
  }

  boolean usesFile() {
    return end > 0;
  }

  void clear() throws IOException {
    if (usesFile()) {
      // A mapping would keep a deleted file's blocks until it is collected.
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.truncate(0);
      }
      Files.delete(file);
    }
    held = 0;
    end = 0;
    free = ByteBuffer.allocate(0);
  }
}

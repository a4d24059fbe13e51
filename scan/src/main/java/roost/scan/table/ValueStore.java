package roost.scan.table;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import roost.scan.text.CheckedBytes;

/**
 * Holds the columns' bytes: on the heap up to a budget, and beyond it in a mapped file without a
 * name. They stay readable after it is closed.
 */
final class ValueStore implements Closeable {
  private static final int SLAB_BYTES = 4_000_000;

  /** Small, since rows are read in any order. No value straddles two. */
  private static final int BLOCK_BYTES = 64;

  /** It may move to the file, once. Nobody reads it while columns are filled. */
  static final class Slab {
    private ByteBuffer bytes;
    private @Nullable CheckedBytes moved;

    private Slab(int capacity) {
      bytes = ByteBuffer.allocate(capacity);
    }

    /** The signed number of 1, 4 or 8 bytes at an offset that is a multiple of that width. */
    long get(int offset, int width) {
      if (moved == null) {
        return get(bytes, offset, width);
      }
      byte[] block = new byte[BLOCK_BYTES];
      moved.read(offset / BLOCK_BYTES, block);
      return get(ByteBuffer.wrap(block), offset % BLOCK_BYTES, width);
    }

    private static long get(ByteBuffer bytes, int offset, int width) {
      return switch (width) {
        case Long.BYTES -> bytes.getLong(offset);
        case Integer.BYTES -> bytes.getInt(offset);
        default -> bytes.get(offset);
      };
    }
  }

  record Place(Slab slab, int offset) {}

  private final Path folder;
  private long heapLeft;
  private Slab slab = new Slab(0);
  private @Nullable FileChannel file;

  ValueStore(Path folder, long heapBytes) {
    this.folder = folder;
    heapLeft = heapBytes;
  }

  synchronized Place add(ByteBuffer bytes) throws IOException {
    if (slab.bytes.remaining() < bytes.remaining()) {
      heapLeft -= slab.bytes.capacity();
      if (heapLeft < 0) {
        slab.moved =
            CheckedBytes.append(file(), MemorySegment.ofBuffer(slab.bytes.flip()), BLOCK_BYTES);
        slab.bytes = ByteBuffer.allocate(0);
      }
      slab = new Slab(SLAB_BYTES);
    }
    Place place = new Place(slab, slab.bytes.position());
    slab.bytes.put(bytes);
    return place;
  }

  private FileChannel file() throws IOException {
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile(folder, "table", ""), READ, WRITE, DELETE_ON_CLOSE);
    }
    return file;
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}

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
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import roost.scan.text.CheckedBytes;

/**
 * Holds the columns' bytes: on the heap up to a budget, and beyond it in a mapped file without a
 * name. They stay readable after it is closed.
 */
final class ValueStore implements Closeable {
  static final int SLAB_BYTES = 4_000_000;

  /** Small, since rows are read in any order. What is added fills whole blocks. */
  static final int BLOCK_BYTES = 256;

  /** It may move to the file, once. Nobody reads it while columns are filled. */
  private static final class Slab {
    private ByteBuffer bytes;
    private @Nullable CheckedBytes moved;

    private Slab(int capacity) {
      bytes = ByteBuffer.allocate(capacity);
    }

    /** The signed number of 1, 2, 4 or 8 bytes at an offset that is a multiple of that width. */
    long get(int offset, int width) {
      if (moved == null) {
        return get(bytes, offset, width);
      }
      byte[] block = new byte[BLOCK_BYTES];
      moved.read(offset / BLOCK_BYTES, block);
      return get(ByteBuffer.wrap(block), offset % BLOCK_BYTES, width);
    }

    void read(int offset, int length, ByteBuffer into, byte[] block) {
      if (moved == null) {
        into.put(0, bytes, offset, length);
        return;
      }
      for (int done = 0; done < length; done += BLOCK_BYTES) {
        moved.read((offset + done) / BLOCK_BYTES, block);
        into.put(done, block);
      }
    }

    private static long get(ByteBuffer bytes, int offset, int width) {
      return switch (width) {
        case Long.BYTES -> bytes.getLong(offset);
        case Integer.BYTES -> bytes.getInt(offset);
        case Short.BYTES -> bytes.getShort(offset);
        default -> bytes.get(offset);
      };
    }
  }

  private final Path folder;
  private final List<Slab> slabs = new CopyOnWriteArrayList<>();
  private long heapLeft;
  private Slab slab = new Slab(0);
  private @Nullable FileChannel file;

  ValueStore(Path folder, long heapBytes) {
    this.folder = folder;
    heapLeft = heapBytes;
  }

  /** Returns the place of their first byte. */
  synchronized long add(ByteBuffer bytes) throws IOException {
    if (slab.bytes.remaining() < bytes.remaining()) {
      heapLeft -= slab.bytes.capacity();
      if (heapLeft < 0) {
        slab.moved =
            CheckedBytes.append(file(), MemorySegment.ofBuffer(slab.bytes.flip()), BLOCK_BYTES);
        slab.bytes = ByteBuffer.allocate(0);
      }
      slab = new Slab(SLAB_BYTES);
      slabs.add(slab);
    }
    long place = (slabs.size() - 1L) << Integer.SIZE | slab.bytes.position();
    slab.bytes.put(bytes);
    return place;
  }

  /** See {@link Slab#get(int, int)}. */
  long get(long place, int width) {
    return slabs.get((int) (place >> Integer.SIZE)).get((int) place, width);
  }

  /** Copies what one call of {@link #add} stored. It needs an array of a block's size. */
  void read(long place, int length, ByteBuffer into, byte[] block) {
    slabs.get((int) (place >> Integer.SIZE)).read((int) place, length, into, block);
  }

  /** On the heap and in the file. */
  long bytes() {
    return (long) SLAB_BYTES * slabs.size();
  }

  synchronized long heapLeft() {
    return heapLeft;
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

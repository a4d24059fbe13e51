package roost.scan.table;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Holds the columns' bytes: on the heap up to a budget, and beyond it in a mapped file without a
 * name. They stay readable after it is closed.
 */
final class ValueStore implements Closeable {
  private static final int SLAB_BYTES = 4_000_000;

  /** Its buffer changes once, if it moves to the file. Nobody reads it while columns are filled. */
  static final class Slab {
    private ByteBuffer bytes;

    private Slab(int capacity) {
      bytes = ByteBuffer.allocate(capacity);
    }

    ByteBuffer bytes() {
      return bytes;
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
        slab.bytes = mapped(slab.bytes.flip());
      }
      slab = new Slab(SLAB_BYTES);
    }
    Place place = new Place(slab, slab.bytes.position());
    slab.bytes.put(bytes);
    return place;
  }

  /** Writing comes before mapping, so that a full disk is an error and not a crash. */
  private ByteBuffer mapped(ByteBuffer bytes) throws IOException {
    if (file == null) {
      file =
          FileChannel.open(Files.createTempFile(folder, "table", ""), READ, WRITE, DELETE_ON_CLOSE);
    }
    long start = file.position();
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
    return file.map(FileChannel.MapMode.READ_ONLY, start, bytes.limit());
  }

  @Override
  public synchronized void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}

package roost.client.tree;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import roost.client.cluster.Pause;
import roost.wire.proto.NamedFile;

/** A file that is saved exactly as it was found, or not at all. */
record SteadyFile(Source.OnDisk found) implements Source {
  /** The coarsest clock of a common file system. A write within one tick leaves no trace. */
  private static final long TICK_MILLIS = 1000;

  @Override
  public String name() {
    return found.name();
  }

  @Override
  public ReadableByteChannel open(long start) throws IOException {
    long age = System.currentTimeMillis() - found.modified().toMillis();
    if (Math.abs(age) < TICK_MILLIS) {
      Pause.millis(TICK_MILLIS - age);
    }
    return new Reader(found.open(start), found.size() - start);
  }

  @Override
  public void checkUnchanged() throws IOException {
    UnfinishedFiles.requireFinished(found.path(), found.modified());
    if (found.hasChanged()) {
      throw changed();
    }
  }

  private static IOException changed() {
    return new IOException(Bucket.CHANGED);
  }

  @Override
  public NamedFile stamp(NamedFile file) {
    return found.stamp(file);
  }

  /** Fails in place of reaching the end of a file whose size has changed. */
  private static final class Reader implements ReadableByteChannel {
    private final ReadableByteChannel file;
    private long left;

    Reader(ReadableByteChannel file, long left) {
      this.file = file;
      this.left = left;
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
      int count = file.read(into);
      left -= Math.max(count, 0);
      if (left < 0 || (count < 0 && left > 0)) {
        throw changed();
      }
      return count;
    }

    @Override
    public boolean isOpen() {
      return file.isOpen();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}

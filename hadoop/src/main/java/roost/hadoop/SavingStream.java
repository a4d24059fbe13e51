package roost.hadoop;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem.Statistics;
import org.apache.hadoop.fs.StreamCapabilities;
import org.jspecify.annotations.Nullable;
import roost.client.RoostOutputStream;
import roost.wire.RoostException;

/**
 * A file that is saved by its close. {@code hflush} does nothing, since Parquet always calls it.
 */
final class SavingStream extends FSDataOutputStream {
  private record Aborted(boolean alreadyClosed, @Nullable IOException anyCleanupException)
      implements AbortableResult {}

  /** A large file hears that its name is taken at a write, and a small one at its close. */
  private static final class WithHadoopsErrors extends OutputStream {
    private final RoostOutputStream file;

    WithHadoopsErrors(RoostOutputStream file) {
      this.file = file;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      try {
        file.write(bytes, offset, length);
      } catch (RoostException e) {
        throw Errors.typed(e);
      }
    }

    @Override
    public void close() throws IOException {
      try {
        file.close();
      } catch (RoostException e) {
        throw Errors.typed(e);
      }
    }
  }

  private final RoostOutputStream file;
  private final AtomicBoolean ended = new AtomicBoolean();

  SavingStream(RoostOutputStream file, Statistics statistics) {
    super(new WithHadoopsErrors(file), statistics);
    this.file = file;
  }

  @Override
  public void close() throws IOException {
    ended.set(true);
    if (Callers.cleanUpFailedCopy()) {
      file.abort();
    }
    super.close();
  }

  @Override
  public AbortableResult abort() {
    file.abort();
    return new Aborted(ended.getAndSet(true), null);
  }

  @Override
  public boolean hasCapability(String capability) {
    return StreamCapabilities.ABORTABLE_STREAM.equalsIgnoreCase(capability);
  }

  /** Hadoop's default would return as if the bytes were safe. */
  @Override
  public void hsync() throws IOException {
    throw new UnsupportedOperationException(
        "Roost saves a file only when it is closed, so it has no hsync");
  }
}

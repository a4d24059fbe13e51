package roost.hadoop;

import java.io.IOException;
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

  private final RoostOutputStream file;
  private final AtomicBoolean ended = new AtomicBoolean();

  SavingStream(RoostOutputStream file, Statistics statistics) {
    super(file, statistics);
    this.file = file;
  }

  @Override
  public void close() throws IOException {
    ended.set(true);
    if (Callers.cleanUpFailedCopy()) {
      file.abort();
    }
    try {
      super.close();
    } catch (RoostException e) {
      throw Errors.typed(e);
    }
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

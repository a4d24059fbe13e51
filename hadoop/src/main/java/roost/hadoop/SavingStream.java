package roost.hadoop;

import java.io.IOException;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem.Statistics;
import roost.client.RoostOutputStream;
import roost.wire.RoostException;

/**
 * A file that is saved by its close. {@code hflush} does nothing, since Parquet always calls it.
 */
final class SavingStream extends FSDataOutputStream {
  SavingStream(RoostOutputStream file, Statistics statistics) {
    super(file, statistics);
  }

  @Override
  public void close() throws IOException {
    try {
      super.close();
    } catch (RoostException e) {
      throw Errors.typed(e);
    }
  }

  /** Hadoop's default would return as if the bytes were safe. */
  @Override
  public void hsync() throws IOException {
    throw new UnsupportedOperationException(
        "Roost saves a file only when it is closed, so it has no hsync");
  }
}

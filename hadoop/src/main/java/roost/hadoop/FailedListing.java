package roost.hadoop;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * DistCp's listing threads drop a folder that they can't list, and it then succeeds without it. So
 * they get this entry, which throws on the main thread.
 */
final class FailedListing extends FileStatus {
  private static final long serialVersionUID = 1;

  private final IOException failure;

  FailedListing(Path folder, IOException failure) {
    setPath(folder);
    this.failure = failure;
  }

  @Override
  public long getLen() {
    throw new UncheckedIOException(failure);
  }
}

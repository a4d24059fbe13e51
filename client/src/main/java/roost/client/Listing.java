package roost.client;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The entries of one snapshot, streamed depth first in bytewise name order. */
public interface Listing extends AutoCloseable {
  /** The next entry. Null means that the listing is complete; a broken one throws. */
  @Nullable FileStatus next() throws IOException;

  @Override
  void close();
}

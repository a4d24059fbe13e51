package roost.client;

import java.io.IOException;

/**
 * Reads a list of ranges ahead of their use, joining those that lie side by side in a block. Take
 * the readers in the list's order, and use them on one thread at a time. An interrupt ends a read.
 */
public interface RangeScan extends AutoCloseable {
  /** A reader for the whole file of this range. Reads outside the range leave the scan alone. */
  FileReader reader(int range) throws IOException;

  @Override
  void close();
}

package roost.client;

import java.io.IOException;
import java.nio.channels.WritableByteChannel;

/** Reads verified bytes from anywhere in one file. For one thread at a time. */
public interface FileReader {
  long size();

  /**
   * Copies bytes of the file into an array.
   *
   * @return {@code length}, or fewer only where the file ends
   */
  int read(long position, byte[] into, int offset, int length) throws IOException;

  /** Writes the file's bytes in [start, end) to a blocking channel. */
  void transferTo(long start, long end, WritableByteChannel target) throws IOException;
}

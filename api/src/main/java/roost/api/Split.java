package roost.api;

import java.io.IOException;

/** A task's share of one file: the records that start in [start, end). All of it can be read. */
public interface Split {
  String path();

  /** The file's rank among the job's input, which depends on names alone. */
  long fileIndex();

  long fileSize();

  long start();

  long end();

  /**
   * Reads verified bytes from anywhere in the file. Reading on from {@link #start} is fastest.
   *
   * @return {@code length}, or fewer only where the file ends
   */
  int read(long position, byte[] into, int offset, int length) throws IOException;
}

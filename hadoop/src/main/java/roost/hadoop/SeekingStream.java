package roost.hadoop;

import java.io.EOFException;
import java.io.IOException;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileSystem.Statistics;
import roost.client.RoostInputStream;

/**
 * Reads ahead only once reading has gone straight on for a while. Parquet readers jump from column
 * to column, and read-ahead after each jump would fetch the columns that they skip.
 */
final class SeekingStream extends FSInputStream {
  private static final long STRAIGHT_BYTES = 8 << 20;

  private final RoostInputStream file;
  private final Statistics statistics;
  private final byte[] single = new byte[1];
  private long position;
  private long jumpedTo;

  SeekingStream(RoostInputStream file, Statistics statistics) {
    this.file = file;
    this.statistics = statistics;
  }

  @Override
  public synchronized void seek(long target) throws IOException {
    if (target < 0 || target > file.size()) {
      throw new EOFException(
          "Cannot seek to byte %d in a file of %d".formatted(target, file.size()));
    }
    if (target != position) {
      position = target;
      jumpedTo = target;
      file.seek(target);
    }
  }

  @Override
  public synchronized long getPos() {
    return position;
  }

  /** The client tries every copy by itself. */
  @Override
  public boolean seekToNewSource(long target) {
    return false;
  }

  @Override
  public synchronized int read() throws IOException {
    return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public synchronized int read(byte[] into, int offset, int length) throws IOException {
    int count;
    if (position - jumpedTo < STRAIGHT_BYTES) {
      count = read(position, into, offset, length);
    } else {
      file.seek(position);
      count = counted(file.read(into, offset, length));
    }
    position += Math.max(count, 0);
    return count;
  }

  @Override
  public int read(long at, byte[] into, int offset, int length) throws IOException {
    validatePositionedReadArgs(at, into, offset, length);
    int count = counted(file.read(at, into, offset, length));
    return count == 0 && length > 0 ? -1 : count;
  }

  @Override
  public synchronized long skip(long count) throws IOException {
    long skipped = Math.max(0, Math.min(count, file.size() - position));
    seek(position + skipped);
    return skipped;
  }

  @Override
  public synchronized int available() {
    return (int) Math.min(file.size() - position, Integer.MAX_VALUE);
  }

  @Override
  public synchronized void close() {
    file.close();
  }

  private int counted(int count) {
    statistics.incrementBytesRead(Math.max(count, 0));
    return count;
  }
}

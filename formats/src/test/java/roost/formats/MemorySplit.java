package roost.formats;

import roost.api.Split;

/** A split of a file that is held in memory. */
final class MemorySplit implements Split {
  private final String path;
  private final long fileIndex;
  private final byte[] content;
  private final long start;
  private final long end;
  private long bytesRead;

  MemorySplit(String path, long fileIndex, byte[] content, long start, long end) {
    this.path = path;
    this.fileIndex = fileIndex;
    this.content = content;
    this.start = start;
    this.end = end;
  }

  @Override
  public String path() {
    return path;
  }

  @Override
  public long fileIndex() {
    return fileIndex;
  }

  @Override
  public long fileSize() {
    return content.length;
  }

  @Override
  public long start() {
    return start;
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public int read(long position, byte[] into, int offset, int length) {
    int count = (int) Math.min(length, content.length - position);
    System.arraycopy(content, (int) position, into, offset, count);
    bytesRead += count;
    return count;
  }

  long bytesRead() {
    return bytesRead;
  }
}

package roost.scan;

import java.nio.ByteBuffer;
import roost.api.Split;

/** A split of a file that is held in memory. */
public record MemorySplit(String path, long fileIndex, ByteBuffer content, long start, long end)
    implements Split {
  public static MemorySplit whole(String path, byte[] content) {
    return new MemorySplit(path, 0, ByteBuffer.wrap(content), 0, content.length);
  }

  @Override
  public long fileSize() {
    return content.capacity();
  }

  @Override
  public int read(long position, byte[] into, int offset, int length) {
    int count = (int) Math.min(length, fileSize() - position);
    content.get((int) position, into, offset, count);
    return count;
  }
}

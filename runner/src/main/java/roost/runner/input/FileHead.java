package roost.runner.input;

import java.io.IOException;
import java.util.Arrays;
import roost.api.Split;

/** Remembers how a file starts, so that a format that looks there for each cell costs one seek. */
public final class FileHead {
  private static final int MOST_BYTES = 512;

  private String file = "";
  private byte[] head = {};

  public Split around(Split split) {
    return new Remembering(split, this);
  }

  private int read(Split split, byte[] into, int offset, int length) throws IOException {
    if (file.equals(split.path()) && length <= head.length) {
      System.arraycopy(head, 0, into, offset, length);
      return length;
    }
    int read = split.read(0, into, offset, length);
    head = Arrays.copyOfRange(into, offset, offset + Math.min(read, MOST_BYTES));
    file = split.path();
    return read;
  }

  private record Remembering(
      String path, long fileSize, long start, long end, Split split, FileHead memory)
      implements Split {
    Remembering(Split split, FileHead memory) {
      this(split.path(), split.fileSize(), split.start(), split.end(), split, memory);
    }

    @Override
    public long fileIndex() {
      return split.fileIndex();
    }

    @Override
    public int read(long position, byte[] into, int offset, int length) throws IOException {
      return position == 0
          ? memory.read(split, into, offset, length)
          : split.read(position, into, offset, length);
    }
  }
}

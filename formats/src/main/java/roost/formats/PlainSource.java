package roost.formats;

import java.io.IOException;
import roost.api.Split;

/** Uncompressed text. */
final class PlainSource implements TextSource {
  /** Past the split only the rest of one line is wanted. */
  private static final int TAIL_READ = 1 << 15;

  private Split split;
  private long border;
  private long position;
  private long resumeAt;
  private int preloaded;

  /**
   * @param preloaded how many bytes the first read will find already in place
   */
  PlainSource(Split split, long start, long end, int preloaded) {
    this.split = split;
    // A line that starts at some offset follows a newline one byte earlier.
    this.position = Math.max(0, start - 1);
    this.resumeAt = position;
    this.border = borderAt(end);
    this.preloaded = preloaded;
  }

  private long borderAt(long end) {
    return end >= split.fileSize() ? split.fileSize() : end - 1;
  }

  @Override
  public int read(byte[] into, int offset, int room) throws IOException {
    resumeAt = position;
    long wanted = pastSplit() ? TAIL_READ : border - position;
    int length = (int) Math.min(Math.min(wanted, room), split.fileSize() - position);
    if (length <= 0) {
      return -1;
    }
    int read =
        preloaded > 0 ? Math.min(preloaded, length) : split.read(position, into, offset, length);
    preloaded = 0;
    position += read;
    return read;
  }

  @Override
  public boolean pastSplit() {
    return position >= border;
  }

  @Override
  public boolean resume(Split next) {
    split = next;
    position = Math.max(resumeAt, border);
    border = borderAt(next.end());
    preloaded = 0;
    return true;
  }
}

package roost.formats;

import java.io.IOException;
import roost.api.Split;

/**
 * The text of a split's gzip members. BGZF blocks are members that a search can find, so a split
 * runs from the first that it finds to the first that the next split will find. A plain member in
 * between thus belongs to the split of the block before it.
 *
 * <p>Having found its first member, a split knows where each later one starts, and checks that the
 * next split's search ends at one of them. The first split needs no search, so by induction no
 * member is skipped or made up without an error.
 */
final class GzipSource implements TextSource {
  private static final long NOWHERE = -1;

  private final StoredBytes stored;
  private final BgzfBlocks blocks;
  private final GzipMember plain;
  private final byte[] scratch;
  private long position;

  /** The next split's search finds nothing before this. */
  private long border;

  private boolean pastSplit;

  /** The member at which the last read past the split began, or at which the first would. */
  private long resumeAt = NOWHERE;

  /** The last BGZF block held text, so an empty one must still come. */
  private boolean endBlockDue;

  GzipSource(
      StoredBytes stored, BgzfBlocks blocks, GzipMember plain, long start, long end, byte[] scratch)
      throws IOException {
    this.stored = stored;
    this.blocks = blocks;
    this.plain = plain;
    this.scratch = scratch;
    border = end;
    position = start == 0 ? 0 : blocks.find(start, end, scratch);
    pastSplit = position == end;
  }

  @Override
  public int read(byte[] into, int offset, int room) throws IOException {
    resumeAt = pastSplit && !plain.isOpen() ? position : NOWHERE;
    if (position == stored.size()) {
      return -1;
    }
    int length = 0;
    do {
      length += readMember(into, offset + length, room - length);
    } while (!pastSplit && room - length >= BgzfBlocks.MAX_BLOCK);
    return length;
  }

  @Override
  public boolean pastSplit() {
    return pastSplit;
  }

  @Override
  public boolean resume(Split next) throws IOException {
    if (resumeAt == NOWHERE || plain.isOpen()) {
      return false;
    }
    stored.use(next);
    position = resumeAt;
    border = next.end();
    pastSplit = position >= border;
    // A later split may search from the border, and must not pass over this member.
    return !pastSplit || blocks.find(position, position + 1, scratch) == position;
  }

  /** Reads a block, or some of a plain member. */
  private int readMember(byte[] into, int offset, int room) throws IOException {
    if (!plain.isOpen()) {
      int size = BgzfBlocks.sizeAt(stored, position);
      if (size > 0) {
        return readBlock(size, into, offset);
      }
      plain.open(position);
    }
    int length = plain.read(into, offset, room);
    if (!plain.isOpen()) {
      moveTo(afterPadding(plain.end()));
    }
    return length;
  }

  private int readBlock(int size, byte[] into, int offset) throws IOException {
    int length = blocks.inflate(position, size, into, offset);
    if (length < 0) {
      throw stored.bad("the BGZF block at byte " + position + " is damaged (bad data or CRC)");
    }
    endBlockDue = length > 0;
    moveTo(afterPadding(position + size));
    return length;
  }

  /** Tape and block devices pad a file's end with zeros, which gzip accepts. */
  private long afterPadding(long from) throws IOException {
    long at = from;
    while (at < stored.size() && stored.number(at, 1) == 0) {
      at++;
    }
    return at == stored.size() ? at : from;
  }

  private void moveTo(long member) throws IOException {
    if (member == stored.size() && endBlockDue) {
      throw stored.bad("it lacks the BGZF end-of-file block, so it was cut short");
    }
    position = member;
    if (!pastSplit && member >= border) {
      long found = blocks.find(border, Math.min(member + 1, stored.size()), scratch);
      if (found < member) {
        throw stored.bad("its BGZF blocks overlap near byte " + member);
      }
      pastSplit = found == member;
      resumeAt = pastSplit ? member : NOWHERE;
      border = member + 1;
    }
  }
}

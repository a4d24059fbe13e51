package roost.formats;

import java.io.IOException;

/**
 * The text of the BGZF blocks that start within a split.
 *
 * <p>A split has to search for its first block, but then knows where each later one starts. So it
 * checks that the next split's search will find the right one. The first split needs no search, and
 * by induction no block is skipped or made up without an error.
 */
final class BgzfSource implements TextSource {
  private final StoredBytes stored;
  private final BgzfBlocks blocks;
  private final long end;
  private final byte[] scratch;
  private long position;

  BgzfSource(StoredBytes stored, BgzfBlocks blocks, long start, long end, byte[] scratch)
      throws IOException {
    this.stored = stored;
    this.blocks = blocks;
    this.end = end;
    this.scratch = scratch;
    this.position = start == 0 ? 0 : blocks.find(start, end, scratch);
  }

  @Override
  public int read(byte[] into, int offset, int room) throws IOException {
    if (position == stored.size()) {
      return -1;
    }
    if (pastSplit()) {
      return nextBlock(into, offset);
    }
    int length = 0;
    while (!pastSplit() && room - length >= BgzfBlocks.MAX_BLOCK) {
      length += nextBlock(into, offset + length);
    }
    if (pastSplit()) {
      checkHandOver();
    }
    return length;
  }

  @Override
  public boolean pastSplit() {
    return position >= end;
  }

  private int nextBlock(byte[] into, int offset) throws IOException {
    int size = BgzfBlocks.sizeAt(stored, position);
    if (size < 0) {
      throw stored.bad(
          "it starts as BGZF but has no block at byte %d, so it is damaged, cut short or joined to another kind of file"
              .formatted(position));
    }
    int length = blocks.inflate(position, size, into, offset);
    if (length < 0) {
      throw stored.bad("the BGZF block at byte " + position + " is damaged (bad data or CRC)");
    }
    position += size;
    if (position == stored.size() && length > 0) {
      throw stored.bad("it lacks the BGZF end-of-file block, so it was cut short");
    }
    return length;
  }

  private void checkHandOver() throws IOException {
    long next = position;
    if (blocks.find(end, Math.min(next + 1, stored.size()), scratch) != next) {
      // Reading on usually shows what is wrong.
      while (position < Math.min(next + BgzfBlocks.MAX_BLOCK, stored.size())) {
        nextBlock(scratch, 0);
      }
      throw stored.bad("its BGZF blocks overlap near byte " + next);
    }
  }
}

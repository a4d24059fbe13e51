package roost.formats;

import com.fulcrumgenomics.jlibdeflate.DecompressionResult;
import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import java.io.IOException;
import java.util.zip.CRC32;

/** Finds, inflates and checks the blocks of a BGZF file (SAM specification, section 4.1). */
final class BgzfBlocks {
  /** The limit on a block's stored size and on its text. */
  static final int MAX_BLOCK = 1 << 16;

  private static final int FIXED_HEADER = 12;
  private static final int SIZE_FIELD = 6;
  private static final int SIZE_FIELD_TAG = 'B' | 'C' << 8 | 2 << 16;
  private static final int TRAILER = 8;

  private final StoredBytes stored;
  private final LibdeflateDecompressor decompressor;
  private final CRC32 crc = new CRC32();

  BgzfBlocks(StoredBytes stored, LibdeflateDecompressor decompressor) {
    this.stored = stored;
    this.decompressor = decompressor;
  }

  /** The stored size that a block header here states, or -1 if there is no such header. */
  static int sizeAt(StoredBytes stored, long position) throws IOException {
    if (position + FIXED_HEADER > stored.size()
        || stored.number(position, 4) != (GzipMember.MAGIC | GzipMember.HAS_EXTRA << 24)) {
      return -1;
    }
    int header = FIXED_HEADER + stored.number(position + 10, 2);
    long headerEnd = Math.min(position + header, stored.size());
    long field = position + FIXED_HEADER;
    for (; field + SIZE_FIELD <= headerEnd; field += 4 + stored.number(field + 2, 2)) {
      if (stored.number(field, 4) == SIZE_FIELD_TAG) {
        return stored.number(field + 4, 2) + 1;
      }
    }
    return -1;
  }

  /** Returns the length of the block's text, or -1 if the block is damaged. */
  int inflate(long position, int size, byte[] into, int offset) throws IOException {
    int index = stored.load(position, size);
    int header = FIXED_HEADER + stored.number(position + 10, 2);
    if (size <= header + TRAILER) {
      return -1;
    }
    int length = stored.number(position + size - 4, 4);
    if (length < 0 || length > MAX_BLOCK) {
      return -1;
    }
    int deflated = size - header - TRAILER;
    try {
      // libdeflate ignores spare input, which a damaged size may have filled with whole blocks.
      if (!decompressor
          .deflateDecompressEx(stored.array(), index + header, deflated, into, offset, length)
          .equals(new DecompressionResult(deflated, length))) {
        return -1;
      }
    } catch (LibdeflateException e) {
      return -1;
    }
    crc.reset();
    crc.update(into, offset, length);
    return (int) crc.getValue() == stored.number(position + size - TRAILER, 4) ? length : -1;
  }

  /**
   * Finds the first block that starts in [from, to), or returns {@code to}. Compressed data can
   * look like a header, and even hold whole blocks. So a candidate must begin a run of sound blocks
   * that is too long to lie inside another block, or that ends the file.
   */
  long find(long from, long to, byte[] scratch) throws IOException {
    long candidate = from;
    while (candidate < to && !startsSoundRun(candidate, scratch)) {
      candidate++;
    }
    return candidate;
  }

  private boolean startsSoundRun(long start, byte[] scratch) throws IOException {
    long position = start;
    while (position < Math.min(start + MAX_BLOCK, stored.size())) {
      int size = sizeAt(stored, position);
      if (size < 0 || position + size > stored.size() || inflate(position, size, scratch, 0) < 0) {
        return false;
      }
      position += size;
    }
    return true;
  }
}

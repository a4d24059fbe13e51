package roost.wire;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

/**
 * How file bytes lie in a block, on disk and on the wire: a run of frames, each a length, a
 * checksum and up to 64 KiB of data. Only an extent's last frame is short, so seeking is
 * arithmetic.
 *
 * <p>The writer computes the checksum and every later hop checks it. It covers the block and the
 * offset too, and no block id is used twice, so bytes from another place or history never pass.
 * Buffers must be big-endian.
 */
public final class Frames {
  public static final int HEADER_BYTES = 8;
  public static final int DATA_BYTES = 64 << 10;
  public static final int FULL_BYTES = HEADER_BYTES + DATA_BYTES;

  /** How many workers hold each block. */
  public static final int COPIES = 3;

  /** Group ids and block numbers lie below this. */
  public static final int ID_LIMIT = 2_000_000_000;

  private Frames() {}

  /** The placement group of a block, which never changes. Groups count from 1. */
  public static int group(long block) {
    return (int) (block >>> 32);
  }

  public static long blockId(int group, int number) {
    return (long) group << 32 | Integer.toUnsignedLong(number);
  }

  /** A block's number within its group. */
  public static int number(long block) {
    return (int) block;
  }

  public static String blockName(long block) {
    return group(block) + "." + Integer.toUnsignedString((int) block);
  }

  /** The bytes that an extent of this length takes in its block. */
  public static long storedLength(long length) {
    return length + HEADER_BYTES * Numbers.ceilDiv(length, DATA_BYTES);
  }

  /** It tells a file from all others, except that all empty ones have the same. */
  public static Extent firstExtent(FileData file) {
    return file.getExtentsCount() == 0 ? Extent.getDefaultInstance() : file.getExtents(0);
  }

  public static long storedEnd(Extent extent) {
    return extent.getOffset() + storedLength(extent.getLength());
  }

  /** Where in the block the frame starts that holds this byte of the extent. */
  public static long frameOffset(Extent extent, long position) {
    return extent.getOffset() + position / DATA_BYTES * FULL_BYTES;
  }

  /** Fills in the header at index {@code at}, for the {@code length} data bytes that follow it. */
  public static void seal(ByteBuffer buffer, int at, int length, long block, long offset) {
    buffer.putInt(at, length).putInt(at + 4, checksum(buffer, at, length, block, offset));
  }

  /**
   * Checks the frame at index {@code at}, which must end within the buffer's limit.
   *
   * @param offset where the frame lies in its block
   * @return the length of its data
   * @throws RoostException with CORRUPT if it is not what a writer put there
   */
  public static int verify(ByteBuffer buffer, int at, long block, long offset)
      throws RoostException {
    int room = buffer.limit() - at - HEADER_BYTES;
    int length = room > 0 ? buffer.getInt(at) : 0;
    if (length <= 0
        || length > Math.min(room, DATA_BYTES)
        || buffer.getInt(at + 4) != checksum(buffer, at, length, block, offset)) {
      throw new RoostException(
          ErrorCode.CORRUPT, "Bad checksum in block " + blockName(block) + " at byte " + offset);
    }
    return length;
  }

  /** Checks that the buffer's remaining bytes are whole, good frames from {@code offset} on. */
  public static void verifyAll(ByteBuffer buffer, long block, long offset) throws RoostException {
    for (int at = buffer.position(); at < buffer.limit(); ) {
      at += HEADER_BYTES + verify(buffer, at, block, offset + at - buffer.position());
    }
  }

  private static int checksum(ByteBuffer buffer, int at, int length, long block, long offset) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(16).putLong(block).putLong(offset).flip());
    crc.update(buffer.slice(at + HEADER_BYTES, length));
    return (int) crc.getValue();
  }
}

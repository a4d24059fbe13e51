package roost.wire;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.Checksum;

/** CRC-64/NVME, eight bytes at a time. The JDK lacks it, and Amazon's needs native code. */
public final class Crc64Nvme implements Checksum {
  public static final long POLYNOMIAL = 0x9A6C9329AC4BC9B5L;

  /** At {@code 256 * n + value}: the remainder of a byte that n zero bytes follow. */
  private static final long[] TABLE = new long[256 * Long.BYTES];

  static {
    for (int i = 0; i < TABLE.length; i++) {
      long remainder = i < 256 ? i : TABLE[i - 256];
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        remainder = (remainder >>> 1) ^ (-(remainder & 1) & POLYNOMIAL);
      }
      TABLE[i] = remainder;
    }
  }

  private long state = -1;

  @Override
  public void update(int value) {
    state = TABLE[(int) (state ^ value) & 0xff] ^ (state >>> Byte.SIZE);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    ByteBuffer rest = ByteBuffer.wrap(bytes, offset, length).order(ByteOrder.LITTLE_ENDIAN);
    long crc = state;
    while (rest.remaining() >= Long.BYTES) {
      long word = crc ^ rest.getLong();
      crc = 0;
      for (int i = 0; i < Long.BYTES; i++) {
        crc ^= TABLE[256 * (Long.BYTES - 1 - i) + ((int) (word >>> (Byte.SIZE * i)) & 0xff)];
      }
    }
    state = crc;
    while (rest.hasRemaining()) {
      update(rest.get());
    }
  }

  @Override
  public long getValue() {
    return ~state;
  }

  @Override
  public void reset() {
    state = -1;
  }
}

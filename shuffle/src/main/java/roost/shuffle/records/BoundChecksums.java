package roost.shuffle.records;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Checksums that sound bytes from another file, or from another place in it, don't pass. */
public final class BoundChecksums {
  private BoundChecksums() {}

  public static int of(long identity, long place, ByteBuffer bytes) {
    CRC32C crc = begin(identity, place);
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  static CRC32C begin(long identity, long place) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(identity).putLong(place).flip());
    return crc;
  }
}

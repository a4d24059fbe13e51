package roost.wire;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC32C of bytes that are all at hand. */
public final class Checksums {
  private Checksums() {}

  public static int of(byte[] array, int offset, int length) {
    return of(ByteBuffer.wrap(array, offset, length));
  }

  /** Of the remaining bytes, which it leaves unread. */
  public static int of(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.duplicate());
    return (int) crc.getValue();
  }

  public static int of(ByteString bytes) {
    CRC32C crc = new CRC32C();
    bytes.asReadOnlyByteBufferList().forEach(crc::update);
    return (int) crc.getValue();
  }
}

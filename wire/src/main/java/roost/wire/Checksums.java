package roost.wire;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;
import roost.wire.proto.FileData;

/** The CRC32C of bytes that are all at hand, and the checksums of whole files. */
public final class Checksums {
  private Checksums() {}

  public static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has MD5", e);
    }
  }

  /** Empty if nobody has made it yet. */
  public static ByteString knownMd5(FileData file) {
    return file.getMd5().isEmpty() ? file.getLaterMd5() : file.getMd5();
  }

  /** The CRC32C of two runs of bytes, one after the other. */
  public static int join(int first, int second, long secondBytes) {
    return (int)
        Crc.CASTAGNOLI.join(
            Integer.toUnsignedLong(first), Integer.toUnsignedLong(second), secondBytes);
  }

  /** Adds a piece to a file's end. */
  public static void append(FileData piece, FileData.Builder file) {
    extendCrc(file, file.getSize(), piece);
    file.setSize(file.getSize() + piece.getSize())
        .addAllExtents(piece.getExtentsList())
        .addAllStrays(piece.getStraysList());
  }

  /**
   * For a piece that follows a file's first {@code bytes}. It has a CRC32C if all its pieces do.
   */
  public static void extendCrc(FileData.Builder file, long bytes, FileData piece) {
    if (piece.hasCrc32C() && (file.hasCrc32C() || bytes == 0)) {
      file.setCrc32C(join(file.getCrc32C(), piece.getCrc32C(), piece.getSize()));
    } else if (piece.getSize() > 0) {
      file.clearCrc32C();
    }
  }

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

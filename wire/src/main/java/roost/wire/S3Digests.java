package roost.wire;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** S3's checksums by their names, for the endpoint and for imports. */
public final class S3Digests {
  public static final List<String> NAMES =
      List.of("CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256", "SHA512", "MD5");

  private S3Digests() {}

  public static MessageDigest start(String name) {
    try {
      return switch (name) {
        case "CRC32" -> new CrcDigest(new CRC32(), Integer.BYTES);
        case "CRC32C" -> new CrcDigest(new CRC32C(), Integer.BYTES);
        case "CRC64NVME" -> new CrcDigest(new Crc64Nvme(), Long.BYTES);
        default -> MessageDigest.getInstance(name);
      };
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalArgumentException(name + " is none of " + NAMES, e);
    }
  }

  public static byte[] bytesOf(long crc, int length) {
    byte[] all = ByteBuffer.allocate(Long.BYTES).putLong(crc).array();
    return Arrays.copyOfRange(all, Long.BYTES - length, Long.BYTES);
  }

  private static final class CrcDigest extends MessageDigest {
    private final Checksum crc;
    private final int length;

    CrcDigest(Checksum crc, int length) {
      super("CRC");
      this.crc = crc;
      this.length = length;
    }

    @Override
    protected void engineUpdate(byte value) {
      crc.update(value);
    }

    @Override
    protected void engineUpdate(byte[] bytes, int offset, int count) {
      crc.update(bytes, offset, count);
    }

    @Override
    protected byte[] engineDigest() {
      byte[] digest = bytesOf(crc.getValue(), length);
      crc.reset();
      return digest;
    }

    @Override
    protected void engineReset() {
      crc.reset();
    }
  }
}

package roost.formats;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes compressed test files. */
final class Compress {
  private Compress() {}

  static byte[] gzip(byte[] text) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(file)) {
      out.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file.toByteArray();
  }

  static byte[] bgzf(byte[] text, int textPerBlock) {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    for (int from = 0; from < text.length; from += textPerBlock) {
      byte[] part = Arrays.copyOfRange(text, from, Math.min(text.length, from + textPerBlock));
      file.writeBytes(block(part, Deflater.DEFAULT_COMPRESSION));
    }
    file.writeBytes(emptyBlock());
    return file.toByteArray();
  }

  static byte[] emptyBlock() {
    return block(new byte[0], Deflater.DEFAULT_COMPRESSION);
  }

  static byte[] block(byte[] text, int level) {
    ByteBuffer block = ByteBuffer.allocate(text.length + 200).order(ByteOrder.LITTLE_ENDIAN);
    block.put(HexFormat.of().parseHex("1f8b08040000000000ff0600424302000000"));
    try (Deflater deflater = new Deflater(level, true)) {
      deflater.setInput(text);
      deflater.finish();
      while (!deflater.finished()) {
        deflater.deflate(block);
      }
    }
    CRC32 crc = new CRC32();
    crc.update(text);
    block.putInt((int) crc.getValue()).putInt(text.length);
    block.putShort(16, (short) (block.position() - 1));
    return Arrays.copyOf(block.array(), block.position());
  }

  static byte[] join(byte[]... parts) {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(joined::writeBytes);
    return joined.toByteArray();
  }
}

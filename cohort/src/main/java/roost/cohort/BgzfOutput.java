package roost.cohort;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/** Compresses as bgzip does: gzip members that state their size, then an empty one. */
final class BgzfOutput extends OutputStream {
  private static final byte[] HEADER = HexFormat.of().parseHex("1f8b08040000000000ff060042430200");
  private static final int TEXT_BYTES = 0xff00;

  private final OutputStream out;
  private final Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
  private final ByteBuffer text = ByteBuffer.allocate(TEXT_BYTES);
  private final ByteBuffer block = ByteBuffer.allocate(1 << 16).order(ByteOrder.LITTLE_ENDIAN);

  BgzfOutput(OutputStream out) {
    this.out = out;
  }

  @Override
  public void write(int b) throws IOException {
    write(new byte[] {(byte) b}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int step = Math.min(length - done, text.remaining());
      text.put(bytes, offset + done, step);
      done += step;
      if (!text.hasRemaining()) {
        writeBlock();
      }
    }
  }

  private void writeBlock() throws IOException {
    int length = text.position();
    CRC32 crc = new CRC32();
    crc.update(text.array(), 0, length);
    deflater.reset();
    deflater.setInput(text.array(), 0, length);
    deflater.finish();
    deflater.deflate(block.clear().put(HEADER).putShort((short) 0));
    block.putInt((int) crc.getValue()).putInt(length);
    block.putShort(HEADER.length, (short) (block.position() - 1));
    out.write(block.array(), 0, block.position());
    text.clear();
  }

  @Override
  public void close() throws IOException {
    try (out;
        deflater) {
      if (text.position() > 0) {
        writeBlock();
      }
      writeBlock();
    }
  }
}

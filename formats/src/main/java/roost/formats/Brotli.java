package roost.formats;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.brotli.dec.BrotliInputStream;

/** Brotli has no signature, so only decoding shows it. */
final class Brotli {
  /** The headers of a stream and of its first block lie within these. */
  private static final int HEADER_BYTES = 5;

  private static final int ENOUGH_OUTPUT = 1 << 24;

  private Brotli() {}

  /**
   * @param whole whether the file ends with these bytes
   */
  static boolean starts(byte[] head, boolean whole) {
    if (head.length <= HEADER_BYTES || !decodes(head, whole)) {
      return false;
    }
    // Many starts announce a stored block by chance, and then any bytes would decode.
    byte[] spoilt = head.clone();
    for (int at = HEADER_BYTES; at < spoilt.length; at++) {
      spoilt[at] ^= (byte) (at * at);
    }
    return whole || !decodes(spoilt, false);
  }

  private static boolean decodes(byte[] head, boolean whole) {
    Head source = new Head(head);
    try (InputStream decoded = new BrotliInputStream(source)) {
      return decoded.skip(ENOUGH_OUTPUT) > 0;
    } catch (IOException | RuntimeException _) {
      return !whole && source.wantedMore;
    }
  }

  private static final class Head extends ByteArrayInputStream {
    private boolean wantedMore;

    Head(byte[] bytes) {
      super(bytes);
    }

    @Override
    public synchronized int read(byte[] into, int offset, int length) {
      wantedMore |= available() == 0;
      return super.read(into, offset, length);
    }
  }
}

package roost.scan.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import roost.api.Bytes;

/**
 * Sample ids and column names are matched byte for byte, whatever their encoding. So they are held
 * as "raw" strings of one char per byte, and read as UTF-8 only to be shown.
 */
public final class Names {
  private static final int SHOWN_CHARS = 80;

  private Names() {}

  public static String raw(byte[] text, int from, int to) {
    return new String(text, from, to - from, ISO_8859_1);
  }

  public static String raw(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }

  public static Bytes bytes(String raw) {
    return Bytes.of(raw.getBytes(ISO_8859_1));
  }

  /** For a message: decoded, and shortened if long. */
  public static String shown(String raw) {
    String text = new String(raw.getBytes(ISO_8859_1), UTF_8);
    return text.length() <= SHOWN_CHARS ? text : text.substring(0, SHOWN_CHARS) + "...";
  }

  public static String shown(byte[] text, int from, int to) {
    return shown(raw(text, from, Math.min(to, from + 4 * SHOWN_CHARS + 1)));
  }
}

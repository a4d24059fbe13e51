package roost.scan.vcf;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the ends of fields. The text must have a newline further on, and padding after that. */
final class Fields {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Fields() {}

  /** The index of the next tab or newline. */
  static int end(byte[] text, int from) {
    int at = from;
    while (true) {
      long hits = controlBytes((long) WORDS.get(text, at));
      if (hits == 0) {
        at += 8;
        continue;
      }
      at += Long.numberOfTrailingZeros(hits) >>> 3;
      if (text[at] >= '\t') {
        return at;
      }
      at++;
    }
  }

  /** A word whose lowest set bit is in the first byte that is a newline or less. */
  private static long controlBytes(long word) {
    return (word - 0x0B0B0B0B0B0B0B0BL) & ~word & 0x8080808080808080L;
  }

  /** Moves a field's end back over the CR of a CRLF. */
  static int withoutReturn(byte[] text, int start, int end) {
    return text[end] == '\n' && end > start && text[end - 1] == '\r' ? end - 1 : end;
  }

  /** The index of a separator within a short field, or the field's end. */
  static int partEnd(byte[] text, int from, int end, char separator) {
    int at = from;
    while (at < end && text[at] != separator) {
      at++;
    }
    return at;
  }

  static boolean startsWith(byte[] text, int from, int end, String prefix) {
    if (end - from < prefix.length()) {
      return false;
    }
    for (int i = 0; i < prefix.length(); i++) {
      if (text[from + i] != prefix.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  static boolean is(byte[] text, int from, int end, String word) {
    return end - from == word.length() && startsWith(text, from, end, word);
  }
}

package roost.scan.vcf;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the ends of fields. The text must have a newline further on, and padding after that. */
final class Fields {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long TOP_BITS = EACH_BYTE << 7;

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
    return (word - ('\n' + 1) * EACH_BYTE) & ~word & TOP_BITS;
  }

  /** Moves a field's end back over the CR of a CRLF. */
  static int withoutReturn(byte[] text, int start, int end) {
    return text[end] == '\n' && end > start && text[end - 1] == '\r' ? end - 1 : end;
  }

  /** The index of a separator within a field, or the field's end. */
  static int partEnd(byte[] text, int from, int end, char separator) {
    for (int at = from; at < end; at += 8) {
      long others = (long) WORDS.get(text, at) ^ (separator * EACH_BYTE);
      long hits = (others - EACH_BYTE) & ~others & TOP_BITS;
      if (hits != 0) {
        return Math.min(end, at + (Long.numberOfTrailingZeros(hits) >>> 3));
      }
    }
    return Math.max(from, end);
  }

  /** Where a sample's value for the key with this index starts, or the field's end. */
  static int valueStart(byte[] text, int from, int end, int key) {
    int at = key < 0 ? end : from;
    for (int i = 0; i < key; i++) {
      at = Math.min(partEnd(text, at, end, ':') + 1, end);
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

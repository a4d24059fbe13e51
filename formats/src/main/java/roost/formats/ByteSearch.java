package roost.formats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds a byte in an array, eight bytes a step. */
public final class ByteSearch {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EACH_BYTE = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7F * EACH_BYTE;

  private ByteSearch() {}

  /** The first index of an ASCII character in [from, to), or {@code to}. */
  public static int first(byte[] bytes, int from, int to, char wanted) {
    int at = from;
    for (; at + 8 <= to; at += 8) {
      long hits = matches(bytes, at, wanted);
      if (hits != 0) {
        return at + (Long.numberOfTrailingZeros(hits) >>> 3);
      }
    }
    while (at < to && bytes[at] != wanted) {
      at++;
    }
    return at;
  }

  /** The last index of an ASCII character in [from, to), or {@code from - 1}. */
  public static int last(byte[] bytes, int from, int to, char wanted) {
    int at = to;
    for (; at - 8 >= from; at -= 8) {
      long hits = matches(bytes, at - 8, wanted);
      if (hits != 0) {
        return at - 1 - (Long.numberOfLeadingZeros(hits) >>> 3);
      }
    }
    while (at > from && bytes[at - 1] != wanted) {
      at--;
    }
    return at - 1;
  }

  /** A word with the top bit set in each byte that matches. */
  private static long matches(byte[] bytes, int at, char wanted) {
    long difference = (long) WORDS.get(bytes, at) ^ (wanted * EACH_BYTE);
    return ~(((difference & LOW_BITS) + LOW_BITS) | difference | LOW_BITS);
  }
}

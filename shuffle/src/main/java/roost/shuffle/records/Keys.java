package roost.shuffle.records;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import roost.api.Bytes;

/** The order of keys: bytewise, unsigned. */
public final class Keys {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Keys() {}

  public static int compare(Bytes a, Bytes b) {
    return Arrays.compareUnsigned(
        a.array(),
        a.offset(),
        a.offset() + a.length(),
        b.array(),
        b.offset(),
        b.offset() + b.length());
  }

  static boolean equal(Bytes a, Bytes b) {
    return a.length() == b.length()
        && prefix(a) == prefix(b)
        && compareAfterEqualPrefixes(a, b) == 0;
  }

  static int compareAfterEqualPrefixes(Bytes a, Bytes b) {
    return a.length() <= Long.BYTES || b.length() <= Long.BYTES
        ? a.length() - b.length()
        : compare(a, b);
  }

  /** Copies a key into the target's own array, which is replaced if it is too small. */
  public static void copy(Bytes key, Bytes target) {
    byte[] array = target.array().length < key.length() ? new byte[key.length()] : target.array();
    System.arraycopy(key.array(), key.offset(), array, 0, key.length());
    target.set(array, 0, key.length());
  }

  /** The first eight bytes, padded with zeros. Keys with unequal prefixes sort as these numbers. */
  public static long prefix(Bytes key) {
    return prefix(key.array(), key.offset(), key.length());
  }

  static long prefix(byte[] array, int offset, int length) {
    long bytes = 0;
    if (offset <= array.length - Long.BYTES) {
      bytes = (long) LONGS.get(array, offset);
      bytes &= length >= Long.BYTES ? -1L : ~(-1L >>> (8 * length));
    } else {
      for (int i = 0; i < length; i++) {
        bytes |= (array[offset + i] & 0xffL) << (56 - 8 * i);
      }
    }
    return bytes ^ Long.MIN_VALUE;
  }
}

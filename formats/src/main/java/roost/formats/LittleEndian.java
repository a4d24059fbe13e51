package roost.formats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads numbers from an array that has eight bytes from each one's start. */
public final class LittleEndian {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private LittleEndian() {}

  public static long word(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  /** An unsigned number of up to seven bytes. */
  public static long number(byte[] bytes, int at, int size) {
    return word(bytes, at) & ~(-1L << (Byte.SIZE * size));
  }

  /** An unsigned number of up to 56 bits, which starts so many bits after an index. */
  public static long bits(byte[] bytes, int from, long bit, int width) {
    return word(bytes, from + (int) (bit >>> 3)) >>> (bit & 7) & ~(-1L << width);
  }
}

package roost.scan.casecontrol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import roost.scan.support.DoubleStore;

/**
 * A disease's spreads in a byte each. They are only bounds, so they are rounded up: to one of 16
 * steps in each doubling, and beyond 16 doublings to the largest. 0 stays. Immutable.
 */
final class CoarseSpreads {
  private static final int CODES = 256;

  /** The code of the largest. Another one plus the {@link #base} is the high bits of its spread. */
  static final int LAST = CODES - 1;

  /** Leaves the exponent of a float, and four more bits. */
  static final int SHIFT = 19;

  final int base;

  /** The bits of the largest spread. */
  final int top;

  private final float[] byCode = new float[CODES];
  private final DoubleStore.StoredBytes codes;

  /** Rounds them in the array too. None may be negative. */
  CoarseSpreads(float[] spreads, DoubleStore store) throws IOException {
    // Sizes sort as their bits do. Less one, 0 comes last.
    int least = Integer.MAX_VALUE;
    int most = 0;
    for (float spread : spreads) {
      int bits = Float.floatToRawIntBits(spread);
      least = Math.min(least, (bits - 1) & Integer.MAX_VALUE);
      most = Math.max(most, bits);
    }
    base = least >> SHIFT;
    top = most;
    for (int code = 1; code < CODES; code++) {
      byCode[code] = Float.intBitsToFloat((int) Math.min(most, (long) (base + code) << SHIFT));
    }
    byCode[CODES - 1] = Float.intBitsToFloat(most);
    byte[] all = new byte[spreads.length];
    for (int slot = 0; slot < all.length; slot++) {
      int step = ((Float.floatToRawIntBits(spreads[slot]) - 1) >> SHIFT) + 1;
      int code = Math.min(CODES - 1, Math.max(0, step - base));
      all[slot] = (byte) code;
      spreads[slot] = byCode[code];
    }
    codes = store.add(all);
  }

  /** Copies a range. */
  void read(int from, int count, float[] into, int at) {
    byte[] some = codes.read(from, count);
    for (int i = 0; i < count; i++) {
      into[at + i] = byCode[some[i] & (CODES - 1)];
    }
  }

  /** Copies a range of codes, four to a word and the first lowest, to places a stride apart. */
  void readWords(int from, int count, int[] into, int at, int stride) {
    byte[] some = codes.read(from, count);
    int words = Math.ceilDiv(count, Integer.BYTES);
    ByteBuffer whole =
        ByteBuffer.wrap(
                count % Integer.BYTES == 0 ? some : Arrays.copyOf(some, count + Integer.BYTES))
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int i = 0; i < words; i++) {
      into[at + i * stride] = whole.getInt(i * Integer.BYTES);
    }
  }
}

package roost.wire;

/**
 * Arithmetic on a reflected CRC that starts and ends inverted, as CRC32 and CRC32C do. A value is a
 * polynomial whose highest bit is the constant term.
 */
public final class Crc {
  public static final Crc CASTAGNOLI = new Crc(0x82F63B78L, Integer.SIZE);

  private final long polynomial;
  private final long one;

  /** What 1, 2, 4 and so on further bytes multiply a value by. */
  private final long[] shifts = new long[Long.SIZE - 1];

  public Crc(long reflectedPolynomial, int bits) {
    polynomial = reflectedPolynomial;
    one = 1L << (bits - 1);
    shifts[0] = one >>> Byte.SIZE;
    for (int i = 1; i < shifts.length; i++) {
      shifts[i] = multiply(shifts[i - 1], shifts[i - 1]);
    }
  }

  /** The CRC of two runs of bytes, one after the other, from theirs. Values are unsigned. */
  public long join(long first, long second, long secondBytes) {
    long shifted = first;
    for (long bits = secondBytes; bits > 0 && shifted != 0; bits &= bits - 1) {
      shifted = multiply(shifted, shifts[Long.numberOfTrailingZeros(bits)]);
    }
    return shifted ^ second;
  }

  private long multiply(long left, long right) {
    long product = 0;
    long power = right;
    for (long term = one; term != 0; term >>>= 1) {
      product ^= (left & term) == 0 ? 0 : power;
      power = (power >>> 1) ^ (-(power & 1) & polynomial);
    }
    return product;
  }
}

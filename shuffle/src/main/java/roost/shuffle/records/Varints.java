package roost.shuffle.records;

/** Unsigned numbers in groups of seven bits, straight in an array: this runs for each record. */
final class Varints {
  static final int MOST_BYTES = 5;

  private Varints() {}

  /** Returns the position after the number. Needs room for {@link #MOST_BYTES}. */
  static int write(byte[] array, int position, int value) {
    if (value < 1 << 14) {
      // No branch, as which of the two lengths it is can't be predicted.
      int more = (0x7f - value) >>> 31;
      array[position] = (byte) (value | more << 7);
      array[position + 1] = (byte) (value >>> 7);
      return position + 1 + more;
    }
    for (; value >= 0x80; value >>>= 7) {
      array[position++] = (byte) (value | 0x80);
    }
    array[position] = (byte) value;
    return position + 1;
  }

  static int read(byte[] array, int position) {
    int value = array[position];
    if (value >= 0) {
      return value;
    }
    value &= 0x7f;
    for (int shift = 7; ; shift += 7) {
      int next = array[++position];
      value |= (next & 0x7f) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  static int length(int value) {
    return value < 0x80 ? 1 : (38 - Integer.numberOfLeadingZeros(value)) / 7;
  }
}
